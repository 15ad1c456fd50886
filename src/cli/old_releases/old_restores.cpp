#include "cli/old_releases/old_restores.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <map>

#include "cli/dump/part_file.h"
#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

// Of rows in COPY text, whatever their order.
struct RowsChecksum {
  void add(std::string_view text) {
    for (std::size_t end = 0; (end = text.find('\n')) != text.npos; line.clear()) {
      line += text.substr(0, end);
      text.remove_prefix(end + 1);
      sum += XXH3_64bits(line.data(), line.size());
    }
    line += text;
  }

  std::uint64_t sum = 0;
  std::string line;
};

}  // namespace

bool has_loaded_from(Connection& connection, const DumpFolder& folder, const Manifest& manifest,
                     const std::set<std::string>& done) {
  const auto is_done = [&](const Part& part) { return done.contains(part.file); };
  Progress progress("comparing", std::ranges::count_if(manifest.parts, is_done));
  std::map<std::string, RowsChecksum> by_query;
  std::uint64_t rows = 0;
  for (const Part& part : manifest.parts) {
    RowsChecksum& dumped = by_query[fmt::format("COPY (SELECT {} FROM ONLY {}) TO STDOUT",
                                                part.all_columns(), part.table)];
    if (is_done(part)) {
      PartReader reader(folder, part, progress);
      for (std::string_view text; !(text = reader.next()).empty();) {
        dumped.add(text);
      }
      rows += part.digest.rows;
      progress.finish_part();
    }
  }
  try {
    return rows > 0 && std::ranges::all_of(by_query, [&](const auto& table) {
             RowsChecksum loaded;
             connection.copy_out(table.first, [&](std::string_view text) { loaded.add(text); });
             return loaded.sum == table.second.sum;
           });
  } catch (const ClientError& error) {
    if (error.blames_node()) {
      throw;
    }
    return false;
  }
}

bool was_made_before(const Step& step, const ClientError& error) {
  static const std::set<std::string> kDuplicates{"42701", "42710", "42723", "42P06", "42P07"};
  const SqlText sql(step.sql);
  return kDuplicates.contains(error.sqlstate) ||
         (error.sqlstate == "42P16" && sql[8].is_keyword("primary")) ||
         (error.sqlstate == "42809" && sql[5].is_keyword("attach"));
}

}  // namespace baton::cli
