#include "sql/ddl/changed_meanings.h"

#include <algorithm>

#include "catalog/named_objects.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/source_changes.h"

namespace baton::sql::ddl {
namespace {

bool any_key(const Table& table, absl::FunctionRef<bool(const Index&)> condition) {
  return (table.partitioning && condition(table.partitioning->key)) ||
         std::ranges::any_of(table.indexes, condition);
}

bool has_computed_keys(const catalog::Catalog& catalog) {
  return std::ranges::any_of(catalog.routines(), [&](const catalog::Routine& routine) {
    return std::ranges::any_of(catalog.users_of(routine.oid), [&](Oid user) {
      const Table* table = catalog.find_table(user);
      return table != nullptr && any_key(*table, catalog::calls_routines);
    });
  });
}

// A superuser can use any schema, so for one only what is open to all counts.
bool is_open_to_owner(Oid schema, const Table& table, const catalog::Catalog& catalog) {
  const catalog::Rights& rights = catalog.rights();
  const catalog::Authority* owner = rights.find(rights.access(table.oid).owner);
  const catalog::Authority& role =
      owner == nullptr || owner->is_superuser() ? rights.everyone() : *owner;
  return schema == table.schema ||
         (role.held(schema, catalog::Securable::kSchema) & catalog::kUsage) != 0;
}

// False, with the step undone, if a body names something that is gone. A migration may be about to
// make that again, which is another change.
bool unless_broken(Edit& edit, const KeySettings& settings, absl::FunctionRef<void()> step) {
  const txn::Savepoint before = edit.transaction().savepoint();
  try {
    run_under(edit, settings, step);
    return true;
  } catch (const SqlError& error) {
    const bool is_broken =
        error.state == sqlstate::kUndefinedFunction || error.state == sqlstate::kUndefinedTable ||
        error.state == sqlstate::kUndefinedColumn || error.state == sqlstate::kUndefinedObject ||
        error.state == sqlstate::kInvalidSchemaName;
    if (!is_broken || error.is_raised) {
      throw;
    }
  }
  edit.transaction().rollback_to(before, txn::Rollback::kUser);
  edit.context().session.rolled_back_to_savepoint();
  return false;
}

SqlError unknown_settings(const Index& index, std::string_view names) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  "cannot tell under which settings to rebuild index \"{}\"", index.name)
      .with_detail("This changes its keys, and its functions depend on the session.")
      .with_hint(fmt::format("As the table's owner, first SET {} as its writers do.", names));
}

}  // namespace

ChangedMeanings::ChangedMeanings(Edit& edit) : edit_(edit), before_(edit.catalog()) {
  if (has_computed_keys(*before_)) {
    callers_.emplace(before_);
  }
}

// Whether its keys could find a changed routine by a name that they compute. What a role does in a
// schema that is closed to the table's owner must not hold up the table's writers.
bool ChangedMeanings::may_compute_a_name(const Table& table) const {
  const CatalogPtr newest = edit_.catalog();
  return std::ranges::any_of(schemas_, [&](Oid schema) {
    return edit_.authority(*newest).owns(table.oid) || is_open_to_owner(schema, table, *newest);
  });
}

// Locking a routine waits for any index on it that is being made.
void ChangedMeanings::for_each_key(const catalog::Callers& callers,
                                   const std::vector<catalog::Meaning>& changed,
                                   KeyVisitor of_index, KeyVisitor of_partitions) {
  const std::vector<Oid> named = callers.of(changed, catalog::Reach::kNamed);
  const std::vector<Oid> possible =
      schemas_.empty() ? named : callers.of(changed, catalog::Reach::kPossible);
  const CatalogPtr before = edit_.catalog();
  for (const Oid oid : named) {
    if (const catalog::Routine* routine = before->find_routine(oid);
        routine != nullptr && (routine->volatility == 'i' || !before->users_of(oid).empty()) &&
        (!edit_.is_temporary() || catalog::is_temporary(oid))) {
      lock_routine(edit_, oid);
    }
  }
  const auto is_reached = [&](const Table& table, const Index& index) {
    const std::vector<Oid> uses = catalog::objects_used_by(index);
    return std::ranges::find_first_of(uses, may_compute_a_name(table) ? possible : named) !=
           uses.end();
  };
  std::set<Oid> tables;
  const CatalogPtr newest = edit_.catalog();
  for (const Oid routine : possible) {
    for (const Oid user : newest->users_of(routine)) {
      const Table* table = newest->find_table(user);
      if (table != nullptr && (!edit_.is_temporary() || table->is_temporary()) &&
          any_key(*table, std::bind_front(is_reached, std::cref(*table)))) {
        tables.insert(user);
      }
    }
  }
  for (const Oid oid : tables) {
    const Table table = edit_.lock(oid).value_or(Table());
    for (const Index& index : table.indexes) {
      if (is_reached(table, index)) {
        of_index(table, index);
      }
    }
    if (table.partitioning && is_reached(table, table.partitioning->key)) {
      of_partitions(table, table.partitioning->key);
    }
  }
}

void ChangedMeanings::expect(const catalog::Meaning& meaning) {
  meanings_.push_back(meaning);
  if (!callers_) {
    return;
  }
  const auto try_index = [&](const Table& table, const Index& index) {
    if (!trials_.contains(index.oid)) {
      require_build_ended(index);
      trials_[index.oid] = KeyTrials(edit_, table, index).best();
    }
  };
  const auto try_partitions = [&](const Table& table, const Index& key) {
    const std::vector<KeySettings> candidates = KeyTrials(edit_, table, key).candidates();
    for (const KeySettings& each : candidates) {
      if (!partitioning_settings_.contains(table.oid) && candidates.size() > 1 &&
          works_under(edit_, each, [&] { validate_partitions(edit_, table); })) {
        partitioning_settings_[table.oid] = each;
      }
    }
  };
  for_each_key(*callers_, {meaning}, try_index, try_partitions);
}

void ChangedMeanings::expect(const catalog::Routine& routine) {
  schemas_.insert(routine.schema);
  expect(catalog::Meaning{routine.oid, routine.name, true});
}

void ChangedMeanings::follow() {
  for_each_key(catalog::Callers(edit_.catalog()), meanings_,
               std::bind_front(&ChangedMeanings::follow_in_index, this),
               std::bind_front(&ChangedMeanings::follow_in_partitions, this));
  if (!schemas_.empty()) {
    log_changed_formulas(edit_, *before_);
  }
}

// Whether a routine was saved that the key calls by name, in a schema where it is likely to look.
// Then the statement fails if the keys cannot be worked out.
bool ChangedMeanings::is_surely_reached(const Table& table, const Index& key) const {
  const CatalogPtr newest = edit_.catalog();
  const std::vector<Oid> direct = catalog::objects_used_by(key);
  const std::vector<const catalog::Routine*> reached = catalog::routines_reached(*newest, direct);
  return std::ranges::any_of(reached, [&](const catalog::Routine* saved) {
    const auto looks_there = [&](const catalog::Routine* caller) {
      return (caller->schema == saved->schema && std::ranges::count(direct, caller->oid) != 0) ||
             (caller != saved && catalog::mentions(*caller, newest->schema_name(saved->schema)));
    };
    const bool may_be_in_use =
        saved->revision > 1 && is_open_to_owner(saved->schema, table, *newest);
    return std::ranges::count(meanings_, saved->oid, &catalog::Meaning::object) != 0 &&
           (may_be_in_use || saved->schema == catalog::kPublicSchema ||
            saved->schema == table.schema || std::ranges::any_of(reached, looks_there));
  });
}

void ChangedMeanings::follow_in_index(const Table& table, const Index& index) {
  require_build_ended(index);
  const auto build = [&] { rebuild_index(edit_, table.oid, index.oid); };
  const auto keep = [&] {  // Writers that wait for the table must still take the new functions.
    Table shape = edit_.lock(table.oid).value();
    edit_.save(shape);
  };
  KeyTrials trials(edit_, table, index);
  const std::vector<KeyTrial>& before = trials_[index.oid];
  const bool was_exact = !before.empty() && before.front().is_exact;
  std::vector<KeyTrial> after;
  for (const KeyTrial& old : before) {
    if (std::optional<KeyTrial> trial = trials.run(old.settings)) {
      after.push_back(*std::move(trial));
    }
  }
  const bool is_borne_out = was_exact && !after.empty();
  const auto all_give = [&](std::uint64_t digest) {
    return std::ranges::count(after, digest, &KeyTrial::digest) == std::ssize(after);
  };
  // A snapshot may have other rows, and a temporary index is known to be right by its tree.
  if (!after.empty() && all_give(before.front().digest) && !table.is_temporary() &&
      !(was_exact && edit_.has_fixed_snapshot())) {
    hold_routines_of(edit_, index);
    return keep();
  }
  after = is_borne_out ? after : trials.best();
  if (after.empty()) {
    const KeySettings settings = was_exact ? before.front().settings : trials.candidates().front();
    if (is_surely_reached(table, index)) {
      run_under(edit_, settings, build);
    } else if (before.empty() || !unless_broken(edit_, settings, build)) {
      keep();
    }
    return;
  }
  const KeyTrial& chosen = after.front();
  const exec::UpkeepHost& host = edit_.context().functions.host_as<exec::UpkeepHost>();
  const KeySettings own = host.session_settings();
  KeySettings settings = chosen.settings;
  for (const KeyTrial& other : after) {
    const bool by_path = other.settings.search_path != settings.search_path;
    const char* name = by_path ? "search_path" : "TimeZone";
    const bool differs_in_one = !by_path || other.settings.time_zone == settings.time_zone;
    if (other.digest != chosen.digest && differs_in_one && !table.is_temporary() &&
        (settings != own || !host.has_set(name))) {
      throw unknown_settings(index, name);
    }
  }
  if (!is_borne_out && !(before.empty() && chosen.is_exact) && trials.depends_on_dates(chosen)) {
    if (!table.is_temporary() && (!(host.has_set("TimeZone") || host.has_set("DateStyle")) ||
                                  !edit_.authority(*edit_.catalog()).owns(table.oid))) {
      throw unknown_settings(index, "TimeZone and DateStyle");
    }
    settings = {settings.search_path, own.time_zone, own.date_style};
  }
  run_under(edit_, settings, build);
}

void ChangedMeanings::follow_in_partitions(const Table& table, const Index& key) {
  const auto validate = [&] { validate_partitions(edit_, table); };
  std::vector<KeySettings> candidates = KeyTrials(edit_, table, key).candidates();
  if (const auto known = partitioning_settings_.find(table.oid);
      known != partitioning_settings_.end()) {
    candidates.insert(candidates.begin(), known->second);
  }
  if (std::ranges::none_of(
          candidates,
          [&](const KeySettings& each) { return unless_broken(edit_, each, validate); }) &&
      is_surely_reached(table, key)) {
    run_under(edit_, candidates.front(), validate);
  }
}

}  // namespace baton::sql::ddl
