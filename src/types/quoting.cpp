#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "types/io.h"
#include "types/scan.h"

namespace baton::types {
namespace {

// The keywords of PostgreSQL 15's grammar that cannot stand for a name everywhere.
constexpr std::string_view kKeywords =
    "all analyse analyze and any array as asc asymmetric authorization between bigint binary "
    "bit boolean both case cast char character check coalesce collate collation column "
    "concurrently constraint create cross current_catalog current_date current_role "
    "current_schema current_time current_timestamp current_user dec decimal default deferrable "
    "desc distinct do else end except exists extract false fetch float for foreign freeze from "
    "full grant greatest group grouping having ilike in initially inner inout int integer "
    "intersect interval into is isnull join lateral leading least left like limit localtime "
    "localtimestamp national natural nchar none normalize not notnull null nullif numeric "
    "offset on only or order out outer overlaps overlay placing position precision primary "
    "real references returning right row select session_user setof similar smallint some "
    "substring symmetric table tablesample then time timestamp to trailing treat trim true "
    "union unique user using values varchar variadic verbose when where window with "
    "xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi "
    "xmlroot xmlserialize xmltable";

bool needs_quotes(std::string_view name) {
  static const auto keywords = [] {
    const auto words = split(kKeywords, ' ');
    return absl::flat_hash_set<std::string_view>(words.begin(), words.end());
  }();
  const auto plain = [](char c) { return absl::ascii_islower(c) || is_digit(c) || c == '_'; };
  return name.empty() || is_digit(name[0]) || !std::ranges::all_of(name, plain) ||
         keywords.contains(name);
}

std::string quote(std::string_view text, char mark, std::string_view doubled) {
  std::string quoted(1, mark);
  for (const char c : text) {
    quoted.append(doubled.find(c) == std::string_view::npos ? 1 : 2, c);
  }
  return quoted += mark;
}

}  // namespace

std::string quote_identifier(std::string_view name) {
  return needs_quotes(name) ? quote(name, '"', "\"") : std::string(name);
}

std::string quote_literal(std::string_view text) {
  return (text.find('\\') == std::string_view::npos ? "" : "E") + quote(text, '\'', "'\\");
}

}  // namespace baton::types
