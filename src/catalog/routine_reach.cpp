#include "catalog/routine_reach.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "catalog/domains.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "runtime/task.h"

namespace baton::catalog {
namespace {

bool has_word(std::string_view text, std::string_view word) {
  const auto is_boundary = [&](std::size_t at) {
    return at >= text.size() || (!absl::ascii_isalnum(text[at]) && text[at] != '_');
  };
  for (std::size_t at = text.find(word); at != std::string_view::npos;
       at = text.find(word, at + 1)) {
    if (is_boundary(at - 1) && is_boundary(at + word.size())) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::vector<const Routine*> callers_of(const Catalog& catalog, Oid changed) {
  std::vector<const Routine*> found{catalog.find_routine(changed)};
  std::vector<std::pair<const Routine*, std::string>> others;
  for (const Routine& routine : catalog.routines()) {
    if (routine.oid != changed) {
      others.emplace_back(&routine, absl::AsciiStrToLower(routine.body));
    }
  }
  for (std::size_t next = 0; next < found.size(); ++next, runtime::yield_point()) {
    const std::string name = absl::AsciiStrToLower(found[next]->name);
    const Oid oid = found[next]->oid;
    std::erase_if(others, [&](const auto& other) {
      const bool calls = has_word(other.second, name) ||
                         std::ranges::count(objects_used_by(*other.first), oid) != 0;
      if (calls) {
        found.push_back(other.first);
      }
      return calls;
    });
  }
  return found;
}

std::vector<const Routine*> routines_reached(const Catalog& catalog, std::vector<Oid> objects) {
  std::vector<const Routine*> found;
  for (std::size_t next = 0; next < objects.size(); ++next, runtime::yield_point()) {
    const Routine* caller = catalog.find_routine(objects[next]);
    if (caller == nullptr) {
      continue;
    }
    found.push_back(caller);
    const std::string body = absl::AsciiStrToLower(caller->body);
    const std::vector<Oid> used = objects_used_by(*caller);
    for (const Routine& other : catalog.routines()) {
      if (std::ranges::count(objects, other.oid) == 0 &&
          (has_word(body, absl::AsciiStrToLower(other.name)) ||
           std::ranges::count(used, other.oid) != 0)) {
        objects.push_back(other.oid);
      }
    }
  }
  return found;
}

std::vector<Oid> relations_reached(const Catalog& catalog, const Routine& routine) {
  const std::string body = absl::AsciiStrToLower(routine.body);
  std::vector<Oid> found;
  for (const TablePtr& table : catalog.tables()) {
    if (has_word(body, absl::AsciiStrToLower(table->name))) {
      found.push_back(table->oid);
    }
  }
  return found;
}

std::vector<Oid> objects_reached(const Catalog& catalog, std::vector<Oid> objects) {
  std::set<Oid> found;
  for (std::size_t next = 0; next < objects.size(); ++next) {
    const Table* type = catalog.find_table(objects[next]);
    if (found.insert(objects[next]).second && type != nullptr &&
        (type->kind == TableKind::kDomain || type->kind == TableKind::kComposite)) {
      std::ranges::copy(objects_used_by(*type), std::back_inserter(objects));
    }
  }
  for (const Routine* routine : routines_reached(catalog, {found.begin(), found.end()})) {
    found.insert(routine->oid);
  }
  return {found.begin(), found.end()};
}

bool runs_same_routines(const Table& table, const Catalog& seen, const Catalog& newest) {
  std::vector<Oid> used;
  for (const Table* member : family_of(seen, table)) {
    std::ranges::copy(objects_used_by(*member), std::back_inserter(used));
  }
  used = objects_reached(newest, objects_reached(seen, std::move(used)));
  const auto runs_alike = [&](Oid oid) {
    const Routine* was = seen.find_routine(oid);
    const Routine* now = newest.find_routine(oid);
    return was == nullptr || now == nullptr ||
           (was->volatility == now->volatility && was->security_definer == now->security_definer);
  };
  const auto keeps_rules = [&](Oid oid) {
    const Table* was = seen.find_table(oid);
    const Table* now = newest.find_table(oid);
    return was == nullptr || now == nullptr || was->kind != TableKind::kDomain ||
           has_same_rules(*was, *now);
  };
  return std::ranges::all_of(used, keeps_rules) &&
         hash_of_routines(seen, used) == hash_of_routines(newest, used) &&
         std::ranges::all_of(used, runs_alike);
}

std::size_t hash_of_routines(const Catalog& catalog, std::vector<Oid> objects) {
  std::size_t hash = 0;
  for (const Routine* each : routines_reached(catalog, std::move(objects))) {
    hash += absl::HashOf(each->oid, each->body, each->settings, each->strict);
    for (const RoutineParameter& parameter : each->parameters) {
      hash += absl::HashOf(each->oid, &parameter - each->parameters.data(), parameter.default_sql);
    }
  }
  return hash;
}

}  // namespace baton::catalog
