#include "cli/dump/csv_text.h"

#include <utility>

#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

constexpr std::string_view kEscapeLetters = "btnvfr\\";
constexpr std::string_view kEscapedBytes = "\b\t\n\v\f\r\\";

void append_csv_field(std::string_view value, std::string& csv) {
  if (value.empty() || value == "\\." || value.find_first_of("\",\n\r") != value.npos) {
    csv.push_back('"');
    for (const char c : value) {
      csv.append(c == '"' ? 2 : 1, c);
    }
    csv.push_back('"');
  } else {
    csv.append(value);
  }
}

}  // namespace

std::string csv_header(const std::string& columns) {
  const SqlText names(columns);
  std::string header;
  for (std::size_t at = 0; at < names.size(); at += 2) {
    append_csv_field(names[at].text, header.append(at == 0 ? "" : ","));
  }
  return header + "\n";
}

void CsvWriter::append(std::string_view copy_text, std::string& csv) {
  for (const char c : copy_text) {
    if (std::exchange(after_backslash_, false)) {
      const std::size_t letter = kEscapeLetters.find(c);
      is_null_ = c == 'N';
      field_.push_back(letter == kEscapeLetters.npos ? c : kEscapedBytes[letter]);
    } else if (c == '\\') {
      after_backslash_ = true;
    } else if (c == '\t' || c == '\n') {
      if (!std::exchange(is_null_, false)) {
        append_csv_field(field_, csv);
      }
      field_.clear();
      csv.push_back(c == '\t' ? ',' : c);
    } else {
      field_.push_back(c);
    }
  }
}

std::string_view CsvReader::to_copy_text(std::string_view csv) {
  text_.clear();
  for (const char c : csv) {
    if (!in_quotes_ && (c == ',' || c == '\n')) {
      text_.append(std::exchange(in_field_, false) ? "" : "\\N").push_back(c == ',' ? '\t' : c);
      if (c == '\n' && std::exchange(in_header_, false)) {
        text_.clear();
      }
      continue;
    }
    if (c == '"') {
      text_.append(in_field_ && !in_quotes_ ? "\"" : "");  // The second of a pair.
      in_quotes_ = !in_quotes_;
    } else if (c == '\\' || (c >= '\b' && c <= '\r')) {
      text_.append("\\").push_back(kEscapeLetters[kEscapedBytes.find(c)]);
    } else {
      text_.push_back(c);
    }
    in_field_ = true;
  }
  return in_header_ ? std::string_view() : text_;
}

}  // namespace baton::cli
