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

 private:
  iconv_t converter_ = nullptr;
};

}  // namespace baton::sql::copy
