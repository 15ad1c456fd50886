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

bool makes_statements(const Routine& routine, std::string_view lower_body) {
  return routine.language == Routine::Language::kPlpgsql && has_word(lower_body, "execute");
}

const Table* find_view(const Catalog& catalog, Oid oid) {
  const Table* table = catalog.find_table(oid);
  return table != nullptr && table->kind == TableKind::kView ? table : nullptr;
}

struct NamedReach {
  std::vector<const Routine*> routines;
  bool makes_statements = false;
};

NamedReach reach_by_names(const Catalog& catalog, std::vector<Oid> objects) {
  NamedReach reach;
  std::set<Oid> seen;
  for (std::size_t next = 0; next < objects.size(); ++next, runtime::yield_point()) {
    if (!seen.insert(objects[next]).second) {
      continue;
    }
    if (const Table* view = find_view(catalog, objects[next])) {
      std::ranges::copy(objects_in(view->view_sql), std::back_inserter(objects));
      std::ranges::transform(view->view_uses, std::back_inserter(objects), &Dependency::relation);
    }
    const Routine* caller = catalog.find_routine(objects[next]);
    if (caller == nullptr) {
      continue;
    }
    const std::string body = absl::AsciiStrToLower(caller->body);
    reach.routines.push_back(caller);
    reach.makes_statements |= makes_statements(*caller, body);
    std::ranges::copy(objects_used_by(*caller), std::back_inserter(objects));
    for (const Routine& other : catalog.routines()) {
      if (has_word(body, absl::AsciiStrToLower(other.name))) {
        objects.push_back(other.oid);
      }
    }
    for (const TablePtr& table : catalog.tables()) {
      if (table->kind == TableKind::kView && has_word(body, absl::AsciiStrToLower(table->name))) {
        objects.push_back(table->oid);
      }
    }
  }
  return reach;
}

}  // namespace

std::vector<const Routine*> callers_of(const Catalog& catalog, std::vector<Oid> changed) {
  std::vector<std::pair<const Routine*, std::string>> others;
  for (const Routine& routine : catalog.routines()) {
    others.emplace_back(&routine, absl::AsciiStrToLower(routine.body));
  }
  std::vector<const Routine*> found;
  const auto take = [&](auto calls) {
    std::erase_if(others, [&](const auto& other) {
      const bool is_caller = calls(*other.first, other.second);
      if (is_caller) {
        changed.push_back(found.emplace_back(other.first)->oid);
      }
      return is_caller;
    });
  };
  std::set<Oid> views;
  const auto take_view = [&](Oid oid) {
    if (find_view(catalog, oid) != nullptr && views.insert(oid).second) {
      changed.push_back(oid);
    }
  };
  const bool is_lasting = !std::ranges::all_of(changed, [](Oid oid) { return is_temporary(oid); });
  const auto follow_names = [&] {
    for (; !changed.empty(); runtime::yield_point()) {
      const Oid oid = changed.back();
      changed.pop_back();
      const Routine* routine = catalog.find_routine(oid);
      const std::string name =
          absl::AsciiStrToLower(routine != nullptr ? routine->name : catalog.table(oid).name);
      take([&](const Routine& other, const std::string& body) {
        return has_word(body, name) || std::ranges::count(objects_used_by(other), oid) != 0;
      });
      for (const Oid user : catalog.users_of(oid)) {
        take_view(user);
      }
      for (const Table& reader : catalog.dependents_of(oid)) {
        take_view(reader.oid);
      }
    }
  };
  follow_names();
  if (const std::size_t by_name = found.size(); is_lasting) {
    take(makes_statements);
    follow_names();
    found.erase(std::remove_if(found.begin() + by_name, found.end(),
                               [](const Routine* each) { return each->volatility != 'i'; }),
                found.end());
  }
  return found;
}

std::vector<const Routine*> routines_reached(const Catalog& catalog, std::vector<Oid> objects) {
  NamedReach reach = reach_by_names(catalog, std::move(objects));
  std::vector<Oid> immutable;
  for (const Routine* routine : reach.routines) {
    if (reach.makes_statements && routine->volatility == 'i') {
      immutable.push_back(routine->oid);
    }
  }
  if (reach_by_names(catalog, std::move(immutable)).makes_statements) {
    std::erase_if(reach.routines, [](const Routine* each) { return !is_temporary(each->oid); });
    for (const Routine& routine : catalog.routines()) {
      if (!is_temporary(routine.oid)) {
        reach.routines.push_back(&routine);
      }
    }
  }
  return std::move(reach.routines);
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
