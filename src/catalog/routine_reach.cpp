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

bool is_boundary(std::string_view text, std::size_t at) {
  return at >= text.size() || (!absl::ascii_isalnum(text[at]) && text[at] != '_');
}

bool has_word(std::string_view text, std::string_view word) {
  for (std::size_t at = text.find(word); at != std::string_view::npos;
       at = text.find(word, at + 1)) {
    if (is_boundary(text, at - 1) && is_boundary(text, at + word.size())) {
      return true;
    }
  }
  return false;
}

// For EXECUTE, the start of a name will do, as in 'rule_' || n or format('rule_%s', n).
bool may_name(std::string_view body, std::string_view name) {
  if (has_word(body, name)) {
    return true;
  }
  constexpr std::size_t kShortestStem = 3;
  const std::string_view stem = name.substr(0, kShortestStem);
  for (std::size_t at = body.find(stem, 1); at != std::string_view::npos;
       at = body.find(stem, at + 1)) {
    const std::string_view rest = body.substr(at);
    const auto end = std::ranges::mismatch(rest, name).in1;
    if (is_boundary(body, at - 1) && end != rest.end() && (*end == '\'' || *end == '%')) {
      return has_word(body, "execute");
    }
  }
  return false;
}

// Only a name that comes after FROM or TABLE can be a view's, unless it is kept for EXECUTE.
bool may_name_view(std::string_view body, std::string_view name) {
  const std::size_t start = std::min({body.find("from"), body.find("table"), body.size()});
  return may_name(body, name) && (may_name(body.substr(start), name) || has_word(body, "execute"));
}

const Table* find_view(const Catalog& catalog, Oid oid) {
  const Table* table = catalog.find_table(oid);
  return table != nullptr && table->kind == TableKind::kView ? table : nullptr;
}

}  // namespace

std::vector<const Routine*> routines_reached(const Catalog& catalog, std::vector<Oid> objects) {
  std::vector<const Routine*> reached;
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
    reached.push_back(caller);
    std::ranges::copy(objects_used_by(*caller), std::back_inserter(objects));
    for (const Routine& other : catalog.routines()) {
      if (may_name(body, absl::AsciiStrToLower(other.name))) {
        objects.push_back(other.oid);
      }
    }
    for (const TablePtr& table : catalog.tables()) {
      if (table->kind == TableKind::kView &&
          may_name_view(body, absl::AsciiStrToLower(table->name))) {
        objects.push_back(table->oid);
      }
    }
  }
  return reached;
}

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
  for (; !changed.empty(); runtime::yield_point()) {
    const Oid oid = changed.back();
    changed.pop_back();
    const Routine* routine = catalog.find_routine(oid);
    const std::string name =
        absl::AsciiStrToLower(routine != nullptr ? routine->name : catalog.table(oid).name);
    take([&](const Routine& other, const std::string& body) {
      return (routine != nullptr ? may_name(body, name) : may_name_view(body, name)) ||
             std::ranges::count(objects_used_by(other), oid) != 0;
    });
    for (const Oid user : catalog.users_of(oid)) {
      take_view(user);
    }
    for (const Table& reader : catalog.dependents_of(oid)) {
      take_view(reader.oid);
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
