// Between COPY text and CSV with a header, so that only a part's file knows which it holds. In the
// CSV, NULL is an empty field and an empty text is "". Input may be cut anywhere.
#pragma once

#include <string>
#include <string_view>

namespace baton::cli {

// `columns` is as in Part.
std::string csv_header(const std::string& columns);

class CsvWriter {
 public:
  void append(std::string_view copy_text, std::string& csv);

 private:
  std::string field_;
  bool is_null_ = false;
  bool after_backslash_ = false;
};

class CsvReader {
 public:
  // Valid until the next call.
  std::string_view to_copy_text(std::string_view csv);

 private:
  std::string text_;
  bool in_header_ = true;
  bool in_quotes_ = false;
  bool in_field_ = false;
};

}  // namespace baton::cli
