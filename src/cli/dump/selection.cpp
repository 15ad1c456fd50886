#include "cli/dump/selection.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>
#include <stdexcept>

#include "cli/client/connection.h"
#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

bool fits(const std::string& pattern, const std::string& text) {
  return pattern == text || ::fnmatch(pattern.c_str(), text.c_str(), 0) == 0;
}

bool names_schema(const std::string& pattern, const Object& object) {
  return fits(pattern, object.schema);
}

bool names_table(const std::string& pattern, const Object& object) {
  const bool is_qualified = pattern.find('.') != std::string::npos;
  return !object.name.empty() && fits(pattern, is_qualified ? object.text() : object.name);
}

// What is chosen needs the enums that it names, but leaves one that exists as it is.
void add_used_types(Definitions& all, const Steps& types) {
  std::set<Object> named;
  for (const Steps* steps : types.empty() ? std::vector<Steps*>() : lists_of(all)) {
    for (const Step& step : *steps) {
      std::ranges::copy(qualified_names(step.sql), std::inserter(named, named.end()));
    }
  }
  for (Step type : types) {
    if (const Object name = qualified_names(type.sql).at(0); named.contains(name)) {
      type.unless_type = quote_identifier(name.schema) + "." + quote_identifier(name.name);
      all.before_rows.insert(all.before_rows.begin(), type);
    }
  }
}

}  // namespace

std::vector<Steps*> lists_of(Definitions& all) {
  std::vector<Steps*> lists = {
      &all.before_rows, &all.sequence_states, &all.after_indexes,      &all.views,
      &all.after_views, &all.privileges,      &all.database_privileges};
  for (Steps& indexes : all.indexes) {
    lists.push_back(&indexes);
  }
  return lists;
}

bool Selection::has(const Object& object) const {
  if (object == kWholeDatabase) {
    return !is_narrow();
  }
  const auto any = [&](const Patterns& patterns, const auto& names) {
    return std::ranges::any_of(patterns, [&](const auto& each) { return names(each, object); });
  };
  return !any(excluded_schemas, names_schema) && !any(excluded_tables, names_table) &&
         (!is_narrow() || any(schemas, names_schema) || any(tables, names_table));
}

void Selection::require_matches(const std::vector<Object>& objects) const {
  for (const Patterns* patterns : {&tables, &excluded_tables, &schemas, &excluded_schemas}) {
    const bool of_tables = patterns == &tables || patterns == &excluded_tables;
    for (const std::string& pattern : *patterns) {
      if (std::ranges::none_of(objects, [&](const Object& object) {
            return (of_tables ? names_table : names_schema)(pattern, object);
          })) {
        throw std::runtime_error(
            fmt::format("no {} matches \"{}\"", of_tables ? "table" : "schema", pattern));
      }
    }
  }
}

bool Selection::keeps(const Step& step) const {
  if (step.needs.empty()) {
    return !is_narrow();
  }
  const auto missing =
      std::ranges::find_if(step.needs, [&](const auto& each) { return !has(each); });
  if (missing != step.needs.end() && missing != step.needs.begin()) {
    fmt::print(stderr, "left out with {}: {}\n",
               *missing == kWholeDatabase ? "the rest" : missing->text(), step.sql);
  }
  return missing == step.needs.end();
}

void Selection::apply(Manifest& manifest) const {
  Definitions& all = manifest.definitions;
  Steps types;  // That are not chosen.
  std::ranges::copy_if(all.before_rows, std::back_inserter(types), [&](const Step& step) {
    return step.sql.starts_with("CREATE TYPE ") && !keeps(step);
  });
  for (Steps* steps : lists_of(all)) {
    std::erase_if(*steps, [&](const Step& step) { return !keeps(step); });
  }
  add_used_types(all, types);
  std::erase(all.indexes, Steps());
  std::erase_if(manifest.parts, [&](const Part& part) { return !has(part.object); });

  // A table that was chosen alone needs its schema, but leaves one that exists as it is.
  std::set<Object> homes;
  for (const Steps* steps : {&all.before_rows, &all.views}) {
    for (const Step& step : *steps) {
      if (const Object home{step.needs.empty() ? "public" : step.needs.front().schema};
          home.schema != "public" && !has(home)) {
        homes.insert(home);
      }
    }
  }
  for (const Object& home : homes) {
    all.before_rows.insert(
        all.before_rows.begin(),
        {"CREATE SCHEMA IF NOT EXISTS " + quote_identifier(home.schema), {home}});
  }
}

}  // namespace baton::cli
