#include "cli/dump/layouts.h"

#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

// By how each is written, the type that a domain is over.
using DomainBases = std::map<std::string, std::string>;

std::string beneath_domains(std::string type, const DomainBases& bases) {
  constexpr std::string_view kArray = "[]";
  std::string arrays;
  while (true) {
    if (const auto base = bases.find(type); base != bases.end()) {
      type = base->second;
    } else if (type.ends_with(kArray)) {
      type.resize(type.size() - kArray.size());
      arrays += kArray;
    } else {
      return type + arrays;
    }
  }
}

}  // namespace

std::vector<TableLayout> read_layouts(Connection& connection,
                                      const std::vector<TableToDump>& tables,
                                      const std::vector<Part>& parts) {
  DomainBases bases;
  for (const Row& row : connection.query(
           "SELECT pg_catalog.format_type(oid, NULL), pg_catalog.format_type(typbasetype, "
           "typtypmod) FROM pg_catalog.pg_type WHERE typtype = 'd'")) {
    bases[row[0]] = row[1];
  }
  std::map<Object, const Part*> samples;
  for (const Part& part : parts) {
    samples[part.object] = &part;
  }
  std::vector<TableLayout> layouts;
  for (const TableToDump& table : tables) {
    if (const auto sample = samples.find(table.object); sample != samples.end()) {
      TableLayout& layout = layouts.emplace_back(table.object);
      const SqlText names(sample->second->all_columns());
      for (std::size_t at = 0; at < names.size(); at += 2) {
        const std::string name(names[at].text);
        const std::string& type = table.types.at(quote_identifier(name));
        layout.columns.push_back({name, type, beneath_domains(type, bases)});
      }
    }
  }
  return layouts;
}

}  // namespace baton::cli
