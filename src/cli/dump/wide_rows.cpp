#include "cli/dump/wide_rows.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/client/connection.h"
#include "cli/dump/part_file.h"
#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

// A longer value can leave its row, and with fewer columns than this every row fits.
constexpr std::size_t kMostFieldBytes = 12;
constexpr std::size_t kAlwaysFittingColumns = 280;
constexpr std::size_t kMostDefaultBytes = 8192;
constexpr absl::string_view kNull = "\\N";

std::size_t width_of(const std::string& line) {
  std::size_t bytes = 0;
  for (const absl::string_view field : absl::StrSplit(line, '\t')) {
    bytes += field == kNull ? 0 : std::min(field.size(), kMostFieldBytes);
  }
  return bytes;
}

std::string literal_of(absl::string_view field) {
  return field == kNull || field.size() > kMostDefaultBytes
             ? "NULL"
             : quote_literal(absl::StrReplaceAll(field, {{"\\\\", "\\"},
                                                         {"\\b", "\b"},
                                                         {"\\f", "\f"},
                                                         {"\\n", "\n"},
                                                         {"\\r", "\r"},
                                                         {"\\t", "\t"},
                                                         {"\\v", "\v"}}));
}

// Its values as literals, by column. Empty if the table has no rows.
std::map<std::string, std::string> widest_row(const std::filesystem::path& folder,
                                              const std::vector<Part>& parts) {
  Progress progress("measuring", parts.size());
  std::string widest;
  std::size_t most_bytes = 0;
  for (const Part& part : parts) {
    PartReader reader(folder, part, progress);
    std::string line;
    for (std::string_view chunk; !(chunk = reader.next()).empty(); line += chunk) {
      for (std::size_t end = 0; (end = chunk.find('\n')) != chunk.npos; line.clear()) {
        line += chunk.substr(0, end);
        chunk.remove_prefix(end + 1);
        if (const std::size_t bytes = width_of(line); bytes > most_bytes) {
          most_bytes = bytes;
          widest = line;
        }
      }
    }
    progress.finish_part();
  }
  std::map<std::string, std::string> values;
  if (!widest.empty()) {
    const SqlText columns(parts.front().all_columns());
    for (std::size_t at = 0; const absl::string_view field : absl::StrSplit(widest, '\t')) {
      values[columns[std::exchange(at, at + 2)].text] = literal_of(field);
    }
  }
  return values;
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
    later.emplace_back(fmt::format("ALTER TABLE {} {}", table.name, fmt::join(actions, ", ")),
                       step.needs);
  }
}

}  // namespace

void make_room_for_wide_rows(const std::filesystem::path& folder, Manifest& manifest) {
  for (Step& step : manifest.definitions.before_rows) {
    if (!step.sql.starts_with("CREATE TABLE ")) {
      continue;
    }
    const SqlText sql(step.sql);
    const TableText table(sql);
    if (table.elements.size() > kAlwaysFittingColumns) {
      std::vector<Part> parts = manifest.parts;
      std::erase_if(parts, [&](const Part& part) { return part.table != table.name; });
      replace_defaults(step, sql, table, widest_row(folder, parts),
                       manifest.definitions.after_views);
    }
  }
}

}  // namespace baton::cli
