// COPY's options, checked against each other as PostgreSQL checks them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/ast/statement.h"
#include "types/type.h"

namespace baton::sql::copy {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

enum class Format : std::uint8_t { kText, kCsv, kBinary };
enum class Header : std::uint8_t { kNone, kPresent, kMustMatch };

struct ColumnChoice {
  bool all = false;
  std::vector<std::string> names;
};

struct Options {
  Format format = Format::kText;
  Header header = Header::kNone;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null = "\\N";
  std::string charset;  // As iconv names it. Empty for UTF-8.
  ColumnChoice force_quote;
  ColumnChoice force_not_null;
  ColumnChoice force_null;
  // Only the rows between these stored keys (session/functions/table_ranges.h).
  std::optional<std::string> key_from;
  std::optional<std::string> key_below;
  bool keep_generated = false;  // Generated columns are copied like any others.
  bool for_subscriber = false;  // It may name the generated columns that a change stream sends.
  bool split_rows = false;      // A row with a large value takes several messages.
};

Options read_options(const ast::Copy& copy);

struct Column {
  std::string name;
  types::Type type;
};

// Whether each column is chosen. Throws 42P10 if `option` names one that is not being copied.
std::vector<bool> chosen_columns(const ColumnChoice& choice, std::span<const Column> columns,
                                 std::string_view option);

}  // namespace baton::sql::copy
