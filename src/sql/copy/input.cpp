#include "sql/copy/input.h"

#include "base/check.h"
#include "base/error.h"
#include "types/io.h"
#include "types/utf8.h"

namespace baton::sql::copy {
namespace {

// Stands in the buffer for input that could not be converted, so that the error gets its line.
constexpr char kUnconvertible = '\xFF';

}  // namespace

Input::Input(const Options& options, ChunkSource source)
    : source_(std::move(source)),
      is_text_(options.format != Format::kBinary),
      charset_(options.charset) {
  if (is_text_ && !charset_.empty()) {
    transcoder_.emplace(charset_, "UTF-8");
  }
}

void Input::fill(std::size_t bytes) {
  if (ended_ || unused().size() >= bytes) {
    return;
  }
  buffer_.erase(0, used_);
  valid_ -= std::exchange(used_, 0);
  while (!ended_ && buffer_.size() < bytes) {
    const std::string_view chunk = source_();
    ended_ = chunk.empty();
    if (transcoder_) {
      transcode(chunk);
    } else {
      buffer_.append(chunk);
    }
  }
  const std::string_view unchecked = std::string_view(buffer_).substr(valid_);
  valid_ += is_text_ ? types::utf8::valid_prefix(unchecked) : unchecked.size();
  if (std::exchange(at_start_, false) && is_text_ && buffer_.starts_with(kByteOrderMark)) {
    consume(kByteOrderMark.size());
  }
}

void Input::transcode(std::string_view chunk) {
  std::string_view rest = unconverted_.append(chunk);
  const bool converted = transcoder_->convert(rest, buffer_);
  unconverted_.erase(0, unconverted_.size() - rest.size());
  if (!converted || (ended_ && !unconverted_.empty())) {
    buffer_.push_back(kUnconvertible);
    ended_ = true;
  }
}

void Input::throw_invalid_text() const {
  if (transcoder_ && buffer_[valid_] == kUnconvertible) {
    throw SqlError(sqlstate::kUntranslatableCharacter,
                   "character with byte sequence 0x{:02x} in encoding \"{}\" has no equivalent in "
                   "encoding \"UTF8\"",
                   static_cast<std::uint8_t>(unconverted_[0]), charset_);
  }
  try {
    types::check_utf8(std::string_view(buffer_).substr(valid_));
  } catch (SqlError& error) {
    error.hint = buffer_.starts_with("\xFF\xFE") || buffer_.starts_with("\xFE\xFF")
                     ? "The data is in UTF-16. Save it as UTF-8."
                     : "If the data is not in UTF-8, name its encoding with the ENCODING option.";
    throw;
  }
  FATAL("COPY consumed bytes that it had not checked");
}

}  // namespace baton::sql::copy
