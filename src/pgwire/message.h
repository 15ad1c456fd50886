// Reading and writing the protocol's messages, whose integers are big-endian.
#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::pgwire {

template <std::integral T>
T swap_bytes(T value) {
  static_assert(sizeof(T) == 2 || sizeof(T) == 4);
  return static_cast<T>(sizeof(T) == 2 ? __builtin_bswap16(value) : __builtin_bswap32(value));
}

// The body of one message. Whatever does not fit its layout throws 08P01.
class MessageReader {
 public:
  // With `missing`, there is no body, and reading throws that.
  explicit MessageReader(std::string_view body, const SqlError* missing = nullptr)
      : rest_(body), missing_(missing) {}

  char byte() { return bytes(1).front(); }
  std::uint16_t int16() { return swap_bytes(load<std::uint16_t>(bytes(2).data())); }
  std::int32_t int32() { return swap_bytes(load<std::int32_t>(bytes(4).data())); }

  std::string_view bytes(std::size_t count) {
    if (count > rest_.size()) [[unlikely]] {
      fail("insufficient data left in message");
    }
    const std::string_view taken(rest_.data(), count);
    rest_.remove_prefix(count);
    return taken;
  }
  std::string_view string() {
    const std::size_t end = rest_.find('\0');
    if (end == std::string_view::npos) [[unlikely]] {
      fail("invalid string in message");
    }
    return bytes(end + 1).substr(0, end);
  }
  std::string_view rest() { return bytes(missing_ == nullptr ? rest_.size() : 1); }

  void expect_end() const {
    if (!rest_.empty() || missing_ != nullptr) [[unlikely]] {
      fail("invalid message format");
    }
  }

 private:
  [[noreturn]] void fail(std::string_view problem) const {
    throw missing_ != nullptr ? *missing_ : SqlError(sqlstate::kProtocolViolation, "{}", problem);
  }

  std::string_view rest_;
  const SqlError* missing_;
};

// Appends one message to a buffer. One that is not finished, as after an exception, is taken back.
class MessageWriter {
 public:
  MessageWriter(std::string& out, char type) : out_(out), start_(out.size()) {
    const char header[] = {type, 0, 0, 0, 0};
    out_.append(header, sizeof header);
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;
  ~MessageWriter() {
    if (!finished_) [[unlikely]] {
      out_.resize(start_);
    }
  }

  MessageWriter& byte(char value) {
    out_.push_back(value);
    return *this;
  }
  MessageWriter& int16(std::uint16_t value) { return fixed(swap_bytes(value)); }
  MessageWriter& int32(std::uint32_t value) { return fixed(swap_bytes(value)); }
  MessageWriter& bytes(std::string_view data) {
    out_.append(data);
    return *this;
  }
  // Ends at any zero byte inside, which would otherwise break the layout.
  MessageWriter& string(std::string_view text) {
    return bytes(text.substr(0, text.find('\0'))).byte('\0');
  }
  // The length of whatever `append` adds to the buffer, then that.
  template <std::invocable<std::string&> Append>
  MessageWriter& sized(Append append) {
    int32(0);
    const std::size_t begin = out_.size();
    append(out_);
    patch_length(begin - 4, out_.size() - begin);
    return *this;
  }

  void finish() {
    patch_length(start_ + 1, out_.size() - start_ - 1);
    finished_ = true;
  }

 private:
  static constexpr std::size_t kMaxLength = std::size_t{1} << 30;

  template <typename T>
  MessageWriter& fixed(T value) {
    ByteWriter(out_).fixed(value);
    return *this;
  }
  void patch_length(std::size_t at, std::size_t length) {
    if (out_.size() - start_ > kMaxLength) [[unlikely]] {
      throw SqlError(sqlstate::kProgramLimitExceeded, "a row cannot be sent if it exceeds 1 GB");
    }
    store(out_.data() + at, swap_bytes(static_cast<std::uint32_t>(length)));
  }

  std::string& out_;
  std::size_t start_;
  bool finished_ = false;
};

}  // namespace baton::pgwire
