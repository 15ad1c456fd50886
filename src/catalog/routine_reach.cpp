#include "catalog/routine_reach.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "catalog/body_text.h"
#include "catalog/domains.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "runtime/task.h"

namespace baton::catalog {
namespace {

// Only a name that comes after FROM or TABLE can be a view's, unless it is kept for EXECUTE.
bool may_name_view(std::string_view body, std::string_view name) {
  const std::size_t start = std::min({body.find("from"), body.find("table"), body.size()});
  return may_name(body, name) && (may_name(body.substr(start), name) || has_word(body, "execute"));
}

// Whether some EXECUTE has more to it than one string. The body is in lower case.
bool computes_statements(const Routine& routine, std::string_view body) {
  if (routine.language != Routine::Language::kPlpgsql || !has_word(body, "execute")) {
    return false;
  }
  for (bool is_in_command = false; !body.empty();) {
    const std::string_view piece = take_piece(body);
    const bool is_constant = piece.ends_with('\'') || piece.ends_with('$') ||
                             piece.starts_with("--") || piece.starts_with("/*") ||
                             absl::ascii_isspace(piece[0]);
    if (is_constant) {
      continue;
    }
    if (is_in_command && piece != ";" && piece != "into" && piece != "using" && piece != "loop") {
      return true;
    }
    is_in_command = piece == "execute";
  }
  return false;
}

std::size_t hash_of(const Routine& routine) {
  std::size_t hash = absl::HashOf(routine.oid, routine.body, routine.settings, routine.strict);
  for (const RoutineParameter& parameter : routine.parameters) {
    hash = absl::HashOf(hash, parameter.default_sql);
  }
  return hash;
}

const Table* find_view(const Catalog& catalog, Oid oid) {
  const Table* table = catalog.find_table(oid);
  return table != nullptr && table->kind == TableKind::kView ? table : nullptr;
}

}  // namespace

std::vector<const Routine*> routines_reached(const Catalog& catalog, std::vector<Oid> objects,
                                             Reach reach) {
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
    if (reach == Reach::kPossible && computes_statements(*caller, body)) {
      reached.clear();
      for (const Routine& any : catalog.routines()) {
        reached.push_back(&any);
      }
      break;
    }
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

Callers::Callers(CatalogPtr catalog) : catalog_(std::move(catalog)) {
  for (const Routine& routine : catalog_->routines()) {
    std::string text = absl::AsciiStrToLower(routine.body);
    const bool may_name_anything = computes_statements(routine, text);
    bodies_.push_back({routine.oid, std::move(text), may_name_anything});
  }
}

std::vector<Oid> Callers::of(std::vector<Meaning> changed, Reach reach) const {
  std::set<Oid> seen;
  const auto take = [&](Oid oid) {
    const Routine* routine = catalog_->find_routine(oid);
    const Table* view = find_view(*catalog_, oid);
    if ((routine != nullptr || view != nullptr) && seen.insert(oid).second) {
      changed.push_back({oid, routine != nullptr ? routine->name : view->name, routine != nullptr});
    }
  };
  std::vector<Oid> found;
  for (std::size_t next = 0; next < changed.size(); ++next, runtime::yield_point()) {
    const auto [object, written, is_named_anywhere] = Meaning(changed[next]);
    const std::string name = absl::AsciiStrToLower(written);
    if (catalog_->find_routine(object) != nullptr) {
      found.push_back(object);
    }
    for (const Body& body : bodies_) {
      if (!seen.contains(body.routine) &&
          ((body.may_name_anything && reach == Reach::kPossible) ||
           (is_named_anywhere ? may_name(body.text, name) : may_name_view(body.text, name)))) {
        take(body.routine);
      }
    }
    std::ranges::for_each(catalog_->users_of(object), take);
    std::ranges::for_each(catalog_->dependents_of(object), take, &Table::oid);
  }
  return found;
}

bool mentions(const Routine& routine, std::string_view word) {
  const auto has_it = [wanted = absl::AsciiStrToLower(std::string(word))](const std::string& text) {
    return has_word(absl::AsciiStrToLower(text), wanted);
  };
  return has_it(routine.body) || std::ranges::any_of(routine.settings, has_it);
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

bool runs_same_routines(const Table& table, const Catalog& seen, const Catalog& newest,
                        DomainRules rules) {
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
    return rules == DomainRules::kMayDiffer || was == nullptr || now == nullptr ||
           was->kind != TableKind::kDomain || has_same_rules(*was, *now);
  };
  // A computed name could find any routine, but none whose name is new.
  const auto is_unchanged = [&](const Routine* was) {
    const auto same_named = newest.routines_named(was->name);
    const auto is_same = [](const Routine* a, const Routine* b) {
      return a == b || hash_of(*a) == hash_of(*b);
    };
    return std::ranges::equal(seen.routines_named(was->name), same_named, is_same) &&
           runs_alike(was->oid);
  };
  const auto possible = routines_reached(seen, used, Reach::kPossible);
  const auto is_outdated = [&](const Routine* each) {
    return !std::ranges::binary_search(used, each->oid) && !is_temporary(each->oid) &&
           !is_unchanged(each);
  };
  return std::ranges::none_of(possible, is_outdated) && std::ranges::all_of(used, keeps_rules) &&
         hash_of_routines(seen, used, Reach::kNamed) ==
             hash_of_routines(newest, used, Reach::kNamed) &&
         std::ranges::all_of(used, runs_alike);
}

std::size_t hash_of_routines(const Catalog& catalog, std::vector<Oid> objects, Reach reach) {
  std::size_t hash = 0;
  for (const Routine* each : routines_reached(catalog, std::move(objects), reach)) {
    hash += hash_of(*each);
  }
  return hash;
}

}  // namespace baton::catalog
