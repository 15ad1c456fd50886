// Which tables and schemas a dump or a restore takes.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cli/dump/manifest.h"

namespace baton::cli {

// Every list of steps that a manifest stores.
std::vector<Steps*> lists_of(Definitions& all);

// Patterns are the shell's. One for tables matches a name, or a schema, a dot and a name. Views and
// sequences count as tables, but a column's own sequence goes with its table.
struct Selection {
  using Patterns = std::vector<std::string>;

  Patterns tables;
  Patterns excluded_tables;
  Patterns schemas;
  Patterns excluded_schemas;

  bool has(const Object& object) const;
  bool excludes(const Object& object) const;
  // Throws if a pattern matches none of the objects, since it is then probably misspelt.
  void require_matches(const std::vector<Object>& objects) const;
  // Takes out what is not chosen, and says what else that costs. `unchosen` are the relations that
  // the manifest already lacks for that reason.
  void apply(Manifest& manifest, const std::set<Object>& unchosen = {}) const;
  bool is_everything() const {
    return !is_narrow() && excluded_tables.empty() && excluded_schemas.empty();
  }

 private:
  bool is_narrow() const { return !tables.empty() || !schemas.empty(); }
  bool keeps(const Step& step) const;
  void part_from_parents(Definitions& all) const;
  void drop_stranded_routines(Definitions& all, std::set<Object> gone) const;
  void keep_chosen_and_their_types(Definitions& all) const;
};

}  // namespace baton::cli
