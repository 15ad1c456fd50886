#include "sql/copy/options.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "sql/copy/transcoder.h"
#include "txn/types.h"
#include "types/scan.h"

namespace baton::sql::copy {
namespace {

constexpr std::string_view kKnownOptions[] = {
    "format",     "freeze",   "delimiter", "null",           "header",
    "quote",      "escape",   "encoding",  "force_quote",    "force_not_null",
    "force_null", "key_from", "key_below", "keep_generated", "split_rows"};

void require(bool condition, SqlState state, std::string_view message) {
  if (!condition) {
    throw SqlError(state, "{}", message);
  }
}

void allow(bool condition, std::string_view message) {
  require(condition, sqlstate::kFeatureNotSupported, message);
}

class OptionReader {
 public:
  explicit OptionReader(const ast::Copy& copy)
      : loading_(copy.from), of_query_(copy.query != nullptr) {
    for (const ast::Option& option : copy.options) {
      if (std::ranges::count(kKnownOptions, option.name) == 0) {
        throw SqlError(sqlstate::kSyntaxError, "option \"{}\" not recognized", option.name)
            .at(option.offset);
      }
      if (!given_.emplace(option.name, &option).second) {
        throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options")
            .at(option.offset);
      }
    }
  }

  Options read() {
    read_format();
    read_header();
    read_characters();
    check_characters();
    options_.force_quote = columns("force_quote", "force quote", !loading_);
    options_.force_not_null = columns("force_not_null", "force not null", loading_);
    options_.force_null = columns("force_null", "force null", loading_);
    options_.key_from = key("key_from");
    options_.key_below = key("key_below");
    options_.keep_generated = flag("keep_generated");
    options_.split_rows = flag("split_rows");
    allow(!options_.split_rows ||
              (!loading_ && options_.format == Format::kText && find("encoding") == nullptr),
          "COPY SPLIT_ROWS available only for text output in UTF-8");
    if (const auto encoding = text("encoding")) {
      options_.charset = charset_of(*encoding);
    }
    // Rows never need freezing, so this is only checked.
    flag("freeze");
    return options_;
  }

 private:
  const ast::Option* find(std::string_view name) const {
    const auto found = given_.find(name);
    return found == given_.end() ? nullptr : found->second;
  }

  std::optional<std::string> text(std::string_view name) const {
    const ast::Option* option = find(name);
    if (option != nullptr && !option->value) {
      throw SqlError(sqlstate::kSyntaxError, "{} requires a parameter", name);
    }
    return option != nullptr ? option->value : std::nullopt;
  }

  bool flag(std::string_view name) const {
    return find(name) != nullptr && find(name)->as_boolean();
  }

  char character(std::string_view name, char usual) const {
    const std::string value = text(name).value_or(std::string(1, usual));
    allow(value.size() == 1, fmt::format("COPY {} must be a single one-byte character", name));
    return value[0];
  }

  std::optional<std::string> key(std::string_view name) const {
    const std::optional<std::string> hex = text(name);
    if (!hex) {
      return std::nullopt;
    }
    allow(!loading_ && !of_query_, fmt::format("COPY {} available only from a table", name));
    require(hex->size() % 2 == 0 && hex->size() <= 2 * txn::kMaxKeyBytes &&
                std::ranges::all_of(*hex, absl::ascii_isxdigit),
            sqlstate::kInvalidParameterValue, fmt::format("COPY {} must be a key in hex", name));
    return absl::HexStringToBytes(*hex);
  }

  bool csv() const { return options_.format == Format::kCsv; }

  void read_format() {
    const std::string name = text("format").value_or("text");
    require(name == "text" || name == "csv" || name == "binary", sqlstate::kInvalidParameterValue,
            fmt::format("COPY format \"{}\" not recognized", name));
    options_.format =
        name == "text" ? Format::kText : (name == "csv" ? Format::kCsv : Format::kBinary);
    for (const std::string_view option : {"delimiter", "null"}) {
      require(name != "binary" || find(option) == nullptr, sqlstate::kSyntaxError,
              fmt::format("cannot specify {} in BINARY mode", types::to_upper(option)));
    }
    for (const std::string_view option : {"quote", "escape"}) {
      allow(csv() || find(option) == nullptr,
            fmt::format("COPY {} available only in CSV mode", option));
    }
  }

  void read_header() {
    const ast::Option* header = find("header");
    if (header != nullptr && types::equals_ignoring_case(header->value.value_or(""), "match")) {
      allow(loading_, "cannot use \"match\" with HEADER in COPY TO");
      options_.header = Header::kMustMatch;
    } else if (header != nullptr && header->as_boolean()) {
      options_.header = Header::kPresent;
    }
    allow(options_.format != Format::kBinary || options_.header == Header::kNone,
          "cannot specify HEADER in BINARY mode");
  }

  void read_characters() {
    options_.delimiter = character("delimiter", csv() ? ',' : '\t');
    options_.quote = character("quote", '"');
    options_.escape = character("escape", options_.quote);
    options_.null = text("null").value_or(csv() ? "" : "\\N");
  }

  void check_characters() const {
    const auto valid = [](bool condition, std::string_view message) {
      require(condition, sqlstate::kInvalidParameterValue, message);
    };
    const auto in_null = [&](char c) { return options_.null.find(c) != std::string::npos; };
    const char delimiter = options_.delimiter;
    valid(delimiter != '\r' && delimiter != '\n',
          "COPY delimiter cannot be newline or carriage return");
    valid(!in_null('\r') && !in_null('\n'),
          "COPY null representation cannot use newline or carriage return");
    // After a backslash these would mean something else.
    valid(csv() || !(delimiter == '\\' || delimiter == '.' || absl::ascii_islower(delimiter) ||
                     types::is_digit(delimiter)),
          fmt::format("COPY delimiter cannot be \"{}\"", delimiter));
    valid(!csv() || delimiter != options_.quote, "COPY delimiter and quote must be different");
    allow(!in_null(delimiter), "COPY delimiter must not appear in the NULL specification");
    allow(!csv() || !in_null(options_.quote),
          "CSV quote character must not appear in the NULL specification");
  }

  ColumnChoice columns(std::string_view name, std::string_view title, bool right_direction) const {
    const ast::Option* option = find(name);
    if (option == nullptr) {
      return {};
    }
    require(option->value == "*" || !option->list.empty(), sqlstate::kInvalidParameterValue,
            fmt::format("argument to option \"{}\" must be a list of column names", name));
    allow(csv(), fmt::format("COPY {} available only in CSV mode", title));
    allow(right_direction,
          fmt::format("COPY {} only available using COPY {}", title, loading_ ? "TO" : "FROM"));
    return {option->value == "*", option->list};
  }

  bool loading_;
  bool of_query_;
  std::map<std::string_view, const ast::Option*> given_;
  Options options_;
};

}  // namespace

Options read_options(const ast::Copy& copy) { return OptionReader(copy).read(); }

std::vector<bool> chosen_columns(const ColumnChoice& choice, std::span<const Column> columns,
                                 std::string_view option) {
  std::vector<bool> chosen(columns.size(), choice.all);
  for (const std::string& name : choice.names) {
    const auto found = std::ranges::find(columns, name, &Column::name);
    if (found == columns.end()) {
      throw SqlError(sqlstate::kInvalidColumnReference, "{} column \"{}\" not referenced by COPY",
                     option, name);
    }
    chosen[found - columns.begin()] = true;
  }
  return chosen;
}

}  // namespace baton::sql::copy
