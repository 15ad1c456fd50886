// Turns batches into the data of a COPY TO. Each row is one CopyData message, as drivers expect,
// unless the client has allowed otherwise.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "sql/copy/options.h"
#include "sql/copy/special_bytes.h"
#include "sql/copy/transcoder.h"
#include "sql/exec/batch.h"
#include "types/io.h"

namespace baton::sql::copy {

class Dumper {
 public:
  using Sink = std::function<void(std::string_view)>;

  // It starts with the header, if there is one. The context must outlive it. With
  // Options::split_rows, `sink` takes the messages so far in the middle of a row.
  Dumper(const std::vector<Column>& columns, const Options& options, const types::Context& context,
         Sink sink = {});

  void add_row(const exec::Batch& batch, std::size_t row);
  void add_end();

  std::size_t pending_bytes() const { return used_; }
  // The messages added since the last call. Valid until more are added.
  std::string_view take_messages() { return {buffer_.data(), std::exchange(used_, 0)}; }

 private:
  struct Source {
    types::Writer write;
    types::ShortWriter write_short;  // Null unless its text can need neither quotes nor escapes.
    bool is_string;
    bool is_plain_string;  // Only its special bytes can need attention.
    bool always_quoted;
    // How its values go out in slices, if they may.
    enum class Slices : std::uint8_t { kNever, kText, kHex, kElements } slices = Slices::kNever;
    types::TypeId type = types::TypeId::kInvalid;
  };

  // A load skips a byte-order mark at its start, so a value that begins with one is protected.
  bool passes_for_mark(std::string_view text) const {
    return in_first_line_ && text.starts_with(kByteOrderMark);
  }

  void add_line(const exec::Batch& batch, std::size_t row);
  void add_binary_row(const exec::Batch& batch, std::size_t row);
  void add_field(const Source& source, types::Value value);
  // These two take and return where the unfinished message starts.
  std::size_t add_in_slices(const Source& source, std::string_view bytes, std::size_t start);
  std::size_t add_slice(std::string_view text, std::size_t start);
  void add_protected(std::string_view text, bool always_quoted);
  void add_escaped(std::string_view text);
  void add_quoted(std::string_view text);
  void add_bytes(std::string_view bytes);

  // Returns where the message's data starts, which the other two take.
  std::size_t begin_message();
  void end_line(std::size_t start);
  void end_message(std::size_t start);

  // Write up to `bytes` at the result, then give the end of them to commit().
  char* reserve(std::size_t bytes) {
    if (used_ + bytes > buffer_.size()) [[unlikely]] {
      buffer_.resize(2 * used_ + bytes);
    }
    return buffer_.data() + used_;
  }
  // NOLINTNEXTLINE(clang-analyzer-core.NullPointerArithm): reserve() never gives null.
  void commit(const char* end) { used_ = end - buffer_.data(); }

  Options options_;
  const types::Context& context_;
  Sink sink_;
  SpecialBytes special_;
  std::vector<Source> sources_;
  std::optional<Transcoder> transcoder_;
  std::string preamble_;  // Of the binary format. It goes out with the first row.
  bool in_first_line_ = true;
  std::string scratch_;
  std::string respelt_;
  std::string buffer_;
  std::size_t used_ = 0;
};

}  // namespace baton::sql::copy
