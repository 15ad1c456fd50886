// Converts between UTF-8 and the encoding that a COPY names.
#pragma once

#include <iconv.h>

#include <string>
#include <string_view>

namespace baton::sql::copy {

// iconv's name for one of PostgreSQL's encodings, or empty for UTF-8. Throws 22023 if it is
// unknown.
std::string charset_of(std::string_view encoding);

class Transcoder {
 public:
  Transcoder(const std::string& from, const std::string& to);
  Transcoder(const Transcoder&) = delete;
  Transcoder& operator=(const Transcoder&) = delete;
  ~Transcoder();

  // Appends to `out` and leaves the rest in `input`: nothing, or the start of a character that
  // is cut short, or, when the result is false, everything from a character that has no equivalent.
  bool convert(std::string_view& input, std::string& out);

  // For UTF-8 that is yet to be escaped and converted. Where Shift JIS has an ASCII byte for
  // another character, it gives that byte, in `room`. Throws 22P05 for any other character that
  // would vanish, turn into ASCII or fall into parts.
  std::string_view respell(std::string_view text, std::string& room);
  // For the first character of the text.
  [[noreturn]] void throw_no_equivalent(std::string_view text) const;

 private:
  bool convert_at_once(std::string_view& input, std::string& out);

  const std::string from_;
  const std::string to_;
  iconv_t converter_ = nullptr;
};

}  // namespace baton::sql::copy
