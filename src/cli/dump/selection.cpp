#include "cli/dump/selection.h"

#include <fmt/core.h>
#include <fnmatch.h>

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <utility>

#include "cli/client/connection.h"
#include "cli/dump/step_names.h"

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

bool is_named_by(const Selection::Patterns& schemas, const Selection::Patterns& tables,
                 const Object& object) {
  return std::ranges::any_of(schemas,
                             [&](const auto& each) { return names_schema(each, object); }) ||
         std::ranges::any_of(tables, [&](const auto& each) { return names_table(each, object); });
}

// The sequence that a step makes, sets, or gives an owner, a grant or a comment. Or nothing.
Object sequence_defined_by(const Step& step, std::set<Object>& sequences) {
  const bool sets_value = step.sql.starts_with("SELECT pg_catalog.setval(");
  const std::vector<Object> names =
      qualified_names(sets_value ? SqlText(step.sql)[5].text : step.sql);
  if (step.sql.starts_with("CREATE SEQUENCE ")) {
    sequences.insert(names.at(0));
  }
  return names.size() == 1 && sequences.contains(names[0]) ? names[0] : Object();
}

// The type that a step helps to make, or nothing. A domain's checks run as its owner.
Object type_defined_by(const Step& step, std::set<Object>& domains) {
  const auto starts = [&](const char* words) { return step.sql.starts_with(words); };
  if (!starts("CREATE TYPE ") && !starts("CREATE DOMAIN ") && !starts("ALTER DOMAIN ") &&
      !starts("ALTER TYPE ")) {
    return {};
  }
  const Object name = qualified_names(step.sql).at(0);
  if (starts("CREATE DOMAIN ")) {
    domains.insert(name);
  }
  return starts("CREATE ") || domains.contains(name) ? name : Object();
}

// The routine that a step makes, or gives an owner, a grant or a comment. Or nothing.
Object routine_defined_by(const Step& step) {
  const SqlText sql(step.sql);
  for (std::size_t at = 0; at < sql.size() && !sql[at].is_symbol('.'); ++at) {
    if (sql[at].is_keyword("routine") && sql[at + 2].is_symbol('.')) {
      return {sql[at + 1].text, sql[at + 3].text};
    }
  }
  return makes_routine(step) ? name_made_by(step) : Object();
}

bool makes_trigger(const Step& step) {
  return step.sql.starts_with("CREATE TRIGGER ") ||
         step.sql.starts_with("CREATE CONSTRAINT TRIGGER ");
}

// Without one of these, its table would allow more than it did.
void refuse_to_lose_guard(const Step& step) {
  const SqlText sql(step.sql);
  if (makes_trigger(step) || (sql[1].is_keyword("policy") && sql[8].is_word("restrictive"))) {
    throw std::runtime_error(
        "this guards a chosen table, but needs one that is not chosen. Choose both or neither: " +
        step.sql);
  }
}

std::string quoted_name(const Object& object) {
  return quote_identifier(object.schema) + "." + quote_identifier(object.name);
}

// The first name with the list after it, however they are quoted. Empty if there is no list.
std::string signature_in(const Step& step) {
  const SqlText sql(step.sql);
  std::size_t at = 0;
  while (at < sql.size() && !sql[at + 1].is_symbol('.')) {
    ++at;
  }
  std::string signature;
  for (const std::size_t end = sql[at + 3].is_symbol('(') ? sql.after_group(at + 3) : at; at < end;
       ++at) {
    signature += quote_identifier(sql[at].text);
  }
  return signature;
}

bool attaches(const Step& view_step) { return view_step.sql.starts_with("ALTER TABLE "); }

// The same for a partition, if it is a step that only its table has in a dump. Otherwise empty.
std::string handed_down(const Step& step, const Object& partition) {
  const SqlText sql(step.sql);
  const SqlText::Span whole{0, sql.size()};
  const bool is_row_trigger = sql[0].is_word("create") && sql.find({0, 3}, "trigger") < 3 &&
                              sql[sql.find(whole, "for") + 2].is_word("row");
  if (!is_row_trigger && !(sql[5].is_keyword("add") && sql[6].is_keyword("constraint"))) {
    return "";
  }
  const std::size_t name = is_row_trigger ? sql.find(whole, "on") + 1 : 2;
  return fmt::format("{} {} {}", sql.text({0, name}), quoted_name(partition),
                     sql.text({name + 3, sql.size()}));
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
  if (object.schema == "baton_restore") {  // The record of an unfinished restore.
    return false;
  }
  return !excludes(object) && (!is_narrow() || is_named_by(schemas, tables, object));
}

bool Selection::excludes(const Object& object) const {
  return is_named_by(excluded_schemas, excluded_tables, object);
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
    if (is_narrow() && !step.sql.starts_with("DO ")) {
      fmt::print(stderr, "left out with the rest: {}\n", step.sql);
    }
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

// A partition that comes without its table keeps the keys and triggers that it had from there.
void Selection::part_from_parents(Definitions& all) const {
  std::map<Object, Object> parents;
  for (const Step& step : all.views) {
    if (attaches(step)) {
      parents[step.needs.at(0)] = step.needs.at(1);
    }
  }
  for (const auto& [partition, parent] : parents) {
    if (!has(partition) && has(parent)) {
      fmt::print(stderr, "left out a partition of {}, with its rows: {}\n", parent.text(),
                 partition.text());
    }
    if (!has(partition) || has(parent)) {
      continue;
    }
    std::set<Object> above;
    for (auto each = parents.find(partition); each != parents.end();
         each = parents.find(each->second)) {
      above.insert(each->second);
    }
    for (Steps* steps : {&all.after_indexes, &all.after_views}) {
      Steps copies;
      for (Step step : *steps) {
        if (!step.needs.empty() && above.contains(std::exchange(step.needs[0], partition))) {
          step.sql = handed_down(step, partition);
          if (!step.sql.empty() && std::ranges::count(copies, step) == 0) {
            copies.push_back(step);
          }
        }
      }
      steps->insert(steps->begin(), copies.begin(), copies.end());
    }
  }
}

// No pattern names a routine, so one goes with the relation whose rows it takes or gives. So does
// all else but a table that needs the routine.
void Selection::drop_stranded_routines(Definitions& all, std::set<Object> gone) const {
  for (const Steps* steps : {&all.before_rows, &all.views}) {
    for (const Step& step : *steps) {
      if (!step.needs.empty() && !step.needs[0].name.empty() && !has(step.needs[0])) {
        gone.insert(name_made_by(step));
      }
    }
  }
  gone.erase(Object());
  std::set<Object> stranded;
  std::set<std::string> signatures;
  const auto goes = [&](const Step& step) {
    if (step.needs.empty() || !has(step.needs[0]) || makes_table(step)) {
      return false;
    }
    const bool is_unnamable = step.needs[0].name.empty() && step.sql.starts_with("CREATE ");
    std::set<Object> used = names_used_by(step);
    if (const std::vector<Object> names = qualified_names(step.sql);
        !names.empty() && !makes_routine(step)) {
      used.insert(names[0]);
    }
    return signatures.contains(signature_in(step)) ||
           std::ranges::any_of(used, [&](const Object& name) {
             return stranded.contains(name) || (is_unnamable && gone.contains(name));
           });
  };
  for (bool has_moved = !gone.empty(); std::exchange(has_moved, false);) {
    std::set<Object> unmade;
    for (Steps* steps : lists_of(all)) {
      has_moved |= std::erase_if(*steps, [&](const Step& step) {
                     if (!goes(step)) {
                       return false;
                     }
                     refuse_to_lose_guard(step);
                     fmt::print(stderr, "left out with what it needs: {}\n",
                                step.sql.substr(0, step.sql.find('\n')));
                     unmade.insert(name_made_by(step));
                     if (makes_routine(step)) {
                       signatures.insert(signature_in(RoutineText(step).without_defaults));
                     }
                     return true;
                   }) > 0;
    }
    for (const Steps* steps : {&all.before_rows, &all.views}) {  // An overload may be left.
      std::ranges::for_each(*steps, [&](const Step& step) { unmade.erase(name_made_by(step)); });
    }
    stranded.merge(unmade);
  }
}

// What is chosen needs the types that it names, and its triggers and types need their routines.
// A domain needs its default's sequence. One that exists is left as it is.
void Selection::keep_chosen_and_their_types(Definitions& all) const {
  std::set<Object> domains;
  std::multimap<Object, Step*> unchosen_types;
  std::multimap<Object, Step*> unchosen_routines;
  std::set<Object> sequences;
  std::multimap<Object, Step*> unchosen_sequences;
  std::set<const Step*> kept;
  for (Steps* steps : lists_of(all)) {
    for (Step& step : *steps) {
      if (keeps(step)) {
        kept.insert(&step);
      } else if (const Object type = type_defined_by(step, domains); type != Object()) {
        unchosen_types.emplace(type, &step);
      } else if (const Object routine = routine_defined_by(step); routine != Object()) {
        unchosen_routines.emplace(routine, &step);
      } else if (const Object sequence = sequence_defined_by(step, sequences);
                 sequence != Object() && !excludes(sequence)) {
        unchosen_sequences.emplace(sequence, &step);
      }
    }
  }
  for (std::vector users(kept.begin(), kept.end()); !users.empty();) {
    const std::set<Object> used = names_used_by(*users.back());
    const bool brings_routines = makes_trigger(*users.back()) || !users.back()->unless_type.empty();
    const bool brings_sequences = users.back()->sql.starts_with("CREATE DOMAIN ");
    users.pop_back();
    for (const Object& name : used) {
      const auto bring = [&](std::multimap<Object, Step*>& unchosen, const char* suffix) {
        while (const auto step = unchosen.extract(name)) {
          step.mapped()->unless_type = quoted_name(name) + suffix;
          kept.insert(users.emplace_back(step.mapped()));
        }
      };
      bring(unchosen_types, "");
      if (brings_routines) {
        bring(unchosen_routines, "()");
      }
      if (brings_sequences) {
        bring(unchosen_sequences, "");
      }
    }
  }
  for (Steps* steps : lists_of(all)) {
    Steps left;
    std::ranges::copy_if(*steps, std::back_inserter(left),
                         [&](const Step& step) { return kept.contains(&step); });
    *steps = std::move(left);
  }
}

void Selection::apply(Manifest& manifest, const std::set<Object>& unchosen) const {
  Definitions& all = manifest.definitions;
  part_from_parents(all);
  drop_stranded_routines(all, unchosen);
  keep_chosen_and_their_types(all);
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
