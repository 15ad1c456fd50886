#include "cli/old_releases/wide_rows.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/client/connection.h"
#include "cli/dump/part_file.h"
#include "cli/dump/sql_text.h"
#include "types/numeric.h"
#include "types/storage.h"

namespace baton::cli {
namespace {

// A longer value can leave its row, and with fewer columns than this every row fits.
constexpr std::size_t kMostFieldBytes = 12;
constexpr std::size_t kAlwaysFittingColumns = 560;
constexpr std::size_t kMostDefaultBytes = 8192;
constexpr absl::string_view kNull = "\\N";

// How the room that a value takes in its row follows from its text.
enum class Form : std::uint8_t { kFixed, kString, kHex, kNumeric, kArray, kLong };

Form form_of(const SqlText& sql, SqlText::Span element) {
  constexpr int kMostFixedDigits = 18;
  const std::size_t type = element.from + 1;
  const std::size_t end = std::min(sql.find(element, "default"), sql.find(element, "generated"));
  for (std::size_t at = type; at < end; ++at) {
    if (sql[at].is_symbol('[')) {
      return Form::kArray;
    }
  }
  if (sql[type].is_word("numeric")) {
    return sql[type + 1].is_symbol('(') && std::stoi(sql[type + 2].text) <= kMostFixedDigits
               ? Form::kFixed
               : Form::kNumeric;
  }
  static const std::map<std::string, Form> kForms{
      {"text", Form::kString}, {"character", Form::kString}, {"bpchar", Form::kString},
      {"name", Form::kString}, {"json", Form::kString},      {"jsonb", Form::kString},
      {"bytea", Form::kHex},   {"uuid", Form::kLong},        {"interval", Form::kLong}};
  const auto found = kForms.find(sql[type].text);
  return found == kForms.end() || sql[type + 1].is_symbol('.') ? Form::kFixed : found->second;
}

std::string unescaped(absl::string_view field) {
  return absl::StrReplaceAll(field, {{"\\\\", "\\"},
                                     {"\\b", "\b"},
                                     {"\\f", "\f"},
                                     {"\\n", "\n"},
                                     {"\\r", "\r"},
                                     {"\\t", "\t"},
                                     {"\\v", "\v"}});
}

// Beyond what the column takes in every row.
std::size_t width_of(absl::string_view field, Form form) {
  if (form == Form::kFixed || field == kNull) {
    return 0;
  }
  std::size_t bytes = kMostFieldBytes;
  if (form == Form::kString) {
    bytes = field.find('\\') == field.npos ? field.size() : unescaped(field).size();
  } else if (form == Form::kHex) {
    bytes = (field.size() - std::size(R"(\x)")) / 2;
  } else if (form == Form::kNumeric) {
    Arena arena;
    const types::Value number = types::numeric::parse({field.data(), field.size()}, arena);
    bytes = types::Storage(types::TypeId::kNumeric).encode(number, arena).size();
  } else if (form == Form::kArray) {
    bytes = field.size() + 2;  // Roughly.
  }
  return std::min(bytes, kMostFieldBytes);
}

// One that is too long for a default gives way to another of the same width.
std::string literal_of(absl::string_view field, Form form) {
  if (field.size() > kMostDefaultBytes) {
    return form == Form::kArray ? "'[0:7]={NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL}'"
                                : quote_literal(std::string(4 * kMostFieldBytes, '1'));
  }
  return field == kNull ? "NULL" : quote_literal(unescaped(field));
}

// For each column, the value of the row that is widest up to there. If any row has no room for the
// column then that one has none, and all such rows hold the value that the table's shape gave them.
class WidestValues {
 public:
  WidestValues(const SqlText& sql, const TableText& table, const Part& part) {
    std::map<std::string, std::size_t> fields;
    const SqlText names(part.all_columns());
    for (std::size_t at = 0; at < names.size(); at += 2) {
      fields[names[at].text] = at / 2;
    }
    for (const SqlText::Span element : table.elements) {
      const auto field = fields.find(sql[element.from].text);
      if (field != fields.end() && !sql[element.from].is_keyword("constraint")) {
        columns_.push_back({field->first, field->second, form_of(sql, element)});
      }
    }
  }

  void add(const std::string& line) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
    std::size_t bytes = 1;
    for (Column& column : columns_) {
      const absl::string_view field = fields.at(column.field);
      bytes += width_of(field, column.form);
      if (bytes > column.most_bytes) {
        column.most_bytes = bytes;
        literals_[column.name] = literal_of(field, column.form);
      }
    }
  }

  // By column. Empty if there was no row.
  const std::map<std::string, std::string>& literals() const { return literals_; }

 private:
  struct Column {
    std::string name;
    std::size_t field;
    Form form;
    std::size_t most_bytes = 0;
  };

  std::vector<Column> columns_;
  std::map<std::string, std::string> literals_;
};

void read_rows(const DumpFolder& folder, const std::vector<Part>& parts, WidestValues& widest) {
  Progress progress("measuring", parts.size());
  for (const Part& part : parts) {
    PartReader reader(folder, part, progress);
    std::string line;
    for (std::string_view chunk; !(chunk = reader.next()).empty(); line += chunk) {
      for (std::size_t end = 0; (end = chunk.find('\n')) != chunk.npos; line.clear()) {
        line += chunk.substr(0, end);
        chunk.remove_prefix(end + 1);
        widest.add(line);
      }
    }
    progress.finish_part();
  }
}

void replace_defaults(Step& step, const SqlText& sql, const TableText& table,
                      const std::map<std::string, std::string>& values, Steps& later) {
  std::vector<std::string> elements;
  std::vector<std::string> actions;
  for (const SqlText::Span element : table.elements) {
    const auto value = values.find(sql[element.from].text);
    // A value that names a relation cannot be read before that exists.
    if (value == values.end() || sql[element.from].is_keyword("constraint") ||
        sql.find(element, "generated") != element.to ||
        sql[element.from + 1].text.starts_with("reg")) {
      elements.push_back(sql.text(element));
      continue;
    }
    const std::size_t from = sql.find(element, "default");
    const std::size_t to = from == element.to ? from : sql.after_group(from + 1);
    elements.push_back(fmt::format("{} DEFAULT ({}) {}", sql.text({element.from, from}),
                                   value->second, sql.text({to, element.to})));
    actions.push_back(fmt::format("ALTER {} {}", sql.text({element.from, element.from + 1}),
                                  from == to ? "DROP DEFAULT" : "SET " + sql.text({from, to})));
  }
  if (!actions.empty()) {
    step.sql = table.with(elements);
    later.emplace_back(fmt::format("ALTER TABLE ONLY {} {}", table.name, fmt::join(actions, ", ")),
                       step.needs);
  }
}

}  // namespace

void make_room_for_wide_rows(const DumpFolder& folder, Manifest& manifest) {
  for (Step& step : manifest.definitions.before_rows) {
    if (!step.sql.starts_with("CREATE TABLE ")) {
      continue;
    }
    const SqlText sql(step.sql);
    const TableText table(sql);
    if (table.elements.size() > kAlwaysFittingColumns) {
      std::vector<Part> parts = manifest.parts;
      std::erase_if(parts, [&](const Part& part) { return part.table != table.name; });
      if (!parts.empty()) {
        WidestValues widest(sql, table, parts.front());
        read_rows(folder, parts, widest);
        replace_defaults(step, sql, table, widest.literals(), manifest.definitions.after_views);
      }
    }
  }
}

}  // namespace baton::cli
