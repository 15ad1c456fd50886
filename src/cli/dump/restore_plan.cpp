#include "cli/dump/restore_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/client/connection.h"
#include "cli/dump/login_settings.h"
#include "cli/dump/refresh_order.h"
#include "cli/dump/step_names.h"

namespace baton::cli {
namespace {

bool calls_routines(const std::string& sql) { return !routines_called_in(sql).empty(); }

bool uses_objects(const SqlText& sql, SqlText::Span span) {
  return has_object_literal(sql, span) || calls_routines(sql.text(span));
}

// The name that an ALTER TABLE gives to a constraint of this kind, or nothing.
std::string constraint_added_by(const Step& step, std::string_view kind) {
  const SqlText sql(step.sql);
  return sql[1].is_word("table") && sql[8].is_keyword(kind) ? sql[7].text : "";
}

// Another step for the same object, which is skipped if that one is.
Step beside(Step step, std::string sql) {
  step.sql = std::move(sql);
  return step;
}

class RestorePlanner {
 public:
  explicit RestorePlanner(RestorePlan& plan) : plan_(plan) {}

  void add(const Definitions& definitions) {
    for (const Steps* steps : {&definitions.before_rows, &definitions.views}) {
      std::ranges::for_each(*steps, [&](const Step& step) { add_object(step); });
    }
    for (const Step& step : definitions.after_indexes) {
      if (step.sql.starts_with("ALTER TABLE ONLY ")) {  // An unfinished key, which a view may need.
        plan_.attachments.push_back(step);
        continue;
      }
      (constraint_added_by(step, "foreign").empty() ? plan_.checks : plan_.foreign_keys)
          .push_back(step);
    }
    std::ranges::for_each(definitions.after_views, [&](const Step& step) { add_later(step); });
    forget_inherited_checks();
    hold_back_what_runs_functions();
    hold_back_own_keys_of_partitions();
    lend_immutability();
    advance_indexes();
    postpone_computed_indexes();
    close_routines();
    withhold_initial_rights();
    advance_settings();
    plan_.refreshes = refreshes_needed_by(plan_.refreshes, plan_.refreshes, plan_.objects,
                                          plan_.defaults_and_policies);
  }

 private:
  void add_object(const Step& step) {
    if (step.sql.starts_with("CREATE TABLE ")) {
      add_table(step);
    } else if (step.sql.starts_with("CREATE DOMAIN ")) {
      add_domain(step);
    } else if (step.sql.starts_with("ALTER TABLE ") &&
               !step.sql.starts_with("ALTER TABLE ONLY ")) {  // Storage is set before the rows.
      plan_.attachments.push_back(step);
      parents_[step.needs.at(0)] = step.needs.at(1);
    } else if (step.sql.starts_with("CREATE INDEX ") || step.sql.starts_with("CREATE UNIQUE ")) {
      plan_.indexes.push_back({step});
    } else {
      plan_.objects.push_back(step);
    }
  }

  void add_later(const Step& step) {
    const auto sets_row_security = [&](const std::string& how) {
      return step.sql.ends_with(how + " ROW LEVEL SECURITY");
    };
    if (step.sql.starts_with(kRefresh)) {
      plan_.refreshes.push_back(step);
    } else if (step.sql.starts_with("CREATE EVENT ") || step.sql.starts_with("ALTER EVENT ")) {
      plan_.event_triggers.push_back(step);
    } else if (step.sql.starts_with("ALTER DOMAIN ")) {
      plan_.checks.push_back(step);
    } else if (sets_row_security("ENABLE")) {  // pg_read_all_data needs no grant.
      plan_.closings.push_back(step);
    } else if (step.sql.starts_with("CREATE POLICY ")) {
      plan_.defaults_and_policies.push_back(step);
    } else if (sets_row_security("FORCE")) {
      plan_.closings_by_superuser.push_back(step);
      plan_.defaults_and_policies.push_back(step);
    } else {
      plan_.last.push_back(step);
    }
  }

  // A default, a check or a generated column can name what depends on its own table. Columns keep
  // their order, so all that follow such a generated one are added later too.
  void add_table(const Step& step) {
    const SqlText sql(step.sql);
    const TableText table(sql);
    std::vector<std::string> kept;
    Steps added;
    for (const SqlText::Span element : table.elements) {
      std::string text = sql.text(element);
      const auto addition = [&] {
        return Step(fmt::format("ALTER TABLE {} ADD {}", table.name, text), step.needs);
      };
      if (sql.find(element, "check") != element.to && uses_objects(sql, element)) {
        plan_.checks.push_back(addition());
        continue;
      }
      if (const SqlText::Span clause = default_in(sql, element); uses_objects(sql, clause)) {
        text = without_default(sql, element);
        plan_.defaults_and_policies.emplace_back(
            fmt::format("ALTER TABLE ONLY {} ALTER COLUMN {} SET {}", table.name,
                        sql.text({element.from, element.from + 1}), sql.text(clause)),
            step.needs);
      }
      const bool is_generated = sql.find(element, "stored") != element.to;
      if (is_generated) {
        must_be_immutable_.merge(routines_called_in(text));
      }
      if (added.empty() && !(is_generated && has_object_literal(sql, element))) {
        kept.push_back(text);
      } else {
        added.push_back(addition());
      }
    }
    plan_.objects.emplace_back(table.with(kept), step.needs);
    plan_.objects.insert(plan_.objects.end(), added.begin(), added.end());
    if (calls_routines(table.options)) {
      must_be_immutable_.merge(routines_called_in(table.options));
      with_computed_keys_.push_back(step);
    }
  }

  void add_domain(Step step) {
    const SqlText sql(step.sql);
    if (const std::size_t word = sql.find({0, sql.size()}, "default"); word != sql.size()) {
      const std::size_t end = sql.size() - (step.sql.ends_with(" NOT NULL") ? 2 : 0);
      step.sql = fmt::format("ALTER {} SET {}", sql.text({1, 5}), sql.text({word, end}));
      plan_.defaults_and_policies.push_back(step);
      step.sql = sql.text({0, word}) + " " + sql.text({end, sql.size()});
    }
    plan_.objects.push_back(std::move(step));
  }

  // By the time that a check is added, its table has partitions, and they get it too. One may be
  // valid in a partition though it is not in the whole table.
  void forget_inherited_checks() {
    const auto is_valid = [](const Step& step) { return !step.sql.ends_with(" NOT VALID"); };
    std::map<std::pair<Object, std::string>, bool> checks;
    for (const Step& step : plan_.checks) {
      if (std::string name = constraint_added_by(step, "check");
          !name.empty() && !step.needs.empty()) {
        checks[{step.needs[0], std::move(name)}] = is_valid(step);
      }
    }
    Steps validations;
    std::erase_if(plan_.checks, [&](const Step& step) {
      const std::string name = constraint_added_by(step, "check");
      for (auto parent = step.needs.empty() ? parents_.end() : parents_.find(step.needs[0]);
           parent != parents_.end(); parent = parents_.find(parent->second)) {
        if (const auto above = checks.find({parent->second, name}); above != checks.end()) {
          if (is_valid(step) && !above->second) {
            validations.emplace_back(
                fmt::format("{} VALIDATE CONSTRAINT {}", SqlText(step.sql).text({0, 5}),
                            quote_identifier(name)),
                step.needs);
            plan_.held_back.insert(validations.back().sql);
          }
          return true;
        }
      }
      return false;
    });
    plan_.checks.insert(plan_.checks.end(), validations.begin(), validations.end());
  }

  Object root_of(Object table) const {
    while (parents_.contains(table)) {
      table = parents_.at(table);
    }
    return table;
  }

  int depth_of(const Object& table) const {
    return parents_.contains(table) ? 1 + depth_of(parents_.at(table)) : 0;
  }

  // A table's foreign key would adopt an equal one that its partition has already.
  void hold_back_own_keys_of_partitions() {
    const auto depth = [&](const Step& key) {
      return key.needs.empty() ? 0 : depth_of(key.needs[0]);
    };
    std::ranges::stable_sort(plan_.foreign_keys, {}, depth);
    std::map<std::pair<Object, Object>, int> highest;
    for (const Step& key : plan_.foreign_keys) {
      if (key.needs.size() > 1 &&
          highest.try_emplace({root_of(key.needs[0]), key.needs[1]}, depth(key)).first->second <
              depth(key)) {
        plan_.held_back.insert(key.sql);
      }
    }
  }

  // A partition is attached once it has its indexes, and its table's constraints follow that.
  void hold_back_what_runs_functions() {
    for (const Steps& indexes : plan_.indexes) {
      for (const Step& step : indexes) {
        if (calls_routines(step.sql)) {
          must_be_immutable_.merge(routines_called_in(step.sql));
          with_computed_keys_.push_back(step);
          plan_.held_back.insert(step.sql);
        }
      }
    }
    plan_.refreshes_for_indexes = refreshes_needed_by(with_computed_keys_, plan_.refreshes,
                                                      plan_.objects, plan_.defaults_and_policies);
    std::set<Object> roots;
    for (const auto& [partition, parent] : parents_) {
      roots.insert(root_of(parent));
    }
    std::set<Object> late;
    for (const Step& step : with_computed_keys_) {
      if (!step.needs.empty() && roots.contains(root_of(step.needs[0]))) {
        late.insert(root_of(step.needs[0]));
      }
    }
    // A partition's copy of a foreign key must not take the name of a check that is yet to come.
    std::set<std::string> late_checks;
    for (const Steps* steps : {&plan_.attachments, &plan_.checks, &plan_.foreign_keys}) {
      for (const Step& step : *steps) {
        const auto is_late = [&](const Object& table) { return late.contains(root_of(table)); };
        if (calls_routines(step.sql) || std::ranges::any_of(step.needs, is_late) ||
            (steps == &plan_.foreign_keys &&
             late_checks.contains(constraint_added_by(step, "foreign")))) {
          plan_.held_back.insert(step.sql);
          late_checks.insert(constraint_added_by(step, "check"));
        }
      }
    }
  }

  // A function can stop being IMMUTABLE while an index or a generated column uses it.
  void lend_immutability() {
    Steps loans;
    for (const Step& step : plan_.objects) {
      if (!step.sql.starts_with("CREATE FUNCTION ") ||
          !must_be_immutable_.contains(name_made_by(step))) {
        continue;
      }
      if (const RoutineText routine(step); !routine.has_option("immutable")) {
        const std::string alter = "ALTER FUNCTION " + routine.signature;
        loans.push_back(beside(step, alter + " IMMUTABLE"));
        plan_.last.push_back(
            beside(step, alter + (routine.has_option("stable") ? " STABLE" : " VOLATILE")));
      }
    }
    plan_.objects.insert(plan_.objects.end(), loans.begin(), loans.end());
  }

  // Whether two indexes of a table may be twins, which must keep their order (index_order.h).
  bool must_precede(const Step& first, const Step& second) const {
    const auto has_it = [&](const auto& link) {
      return link.first == first.needs[0] || link.second == first.needs[0];
    };
    return !first.needs.empty() && std::ranges::any_of(parents_, has_it) &&
           routines_called_in(first.sql) == routines_called_in(second.sql);
  }

  // No column can be added once the rows are there, so the indexes that those name come first too.
  void advance_indexes() {
    std::vector<const Step*> all;
    std::vector<const Step*> tables;
    for (const Step& step : plan_.objects) {
      (makes_table(step) ? tables : all).push_back(&step);
    }
    for (const Steps& indexes : plan_.indexes) {
      std::ranges::transform(indexes, std::back_inserter(all), [](auto& step) { return &step; });
    }
    const std::set<const Step*> needed = StepGraph(all).reached_from(tables);
    for (Steps& indexes : plan_.indexes) {
      Steps others;
      for (auto step = indexes.begin(); step != indexes.end(); ++step) {
        const bool is_early = std::any_of(step, indexes.end(), [&](const Step& later) {
          return needed.contains(&later) && (&later == &*step || must_precede(*step, later));
        });
        if (is_early && !step->needs.empty()) {
          with_advanced_indexes_.insert(step->needs[0]);
        }
        (is_early ? plan_.objects : others).push_back(*step);
      }
      indexes = std::move(others);
    }
  }

  // A function may read any partitioned table, so its indexes follow all attachments. A table's own
  // then adopts those of its partitions. But one that is there already needs them as they attach.
  void postpone_computed_indexes() {
    std::map<Object, std::vector<Object>> partitions;
    std::set<Object> adopting;
    for (const auto& [partition, parent] : parents_) {
      partitions[parent].push_back(partition);
      if (with_advanced_indexes_.contains(parent)) {
        adopting.insert(root_of(parent));
      }
    }
    std::multimap<int, Step> by_height;
    for (Steps& indexes : plan_.indexes) {
      std::erase_if(indexes, [&](Step step) {
        const Object table = step.needs.empty() ? Object() : step.needs[0];
        if (!calls_routines(step.sql) || adopting.contains(root_of(table))) {
          return false;
        }
        const SqlText sql(step.sql);
        if (const std::size_t on = sql.find({0, sql.size()}, "on");
            sql[on + 1].is_keyword("only")) {
          step.sql = sql.text({0, on + 1}) + " " + sql.text({on + 2, sql.size()});
        }
        std::ranges::copy(partitions[table], std::back_inserter(step.needs));
        by_height.emplace(-depth_of(table), std::move(step));
        return true;
      });
    }
    for (auto& [height, step] : by_height) {
      plan_.computed_indexes.push_back(std::move(step));
    }
  }

  // An object starts with all rights for its owner, and the target's database and public schema
  // are open. Each of the dump's REVOKEs is followed by the grants that give some of that back.
  void withhold_initial_rights() {
    Steps& closings = plan_.closings_by_superuser;
    std::string to_owner;
    for (const Step& step : plan_.privileges) {
      if (step.sql.starts_with("REVOKE ALL ON ")) {
        const SqlText sql(step.sql);
        to_owner = fmt::format(" {} TO {}", sql.text({2, sql.find({0, sql.size()}, "from")}),
                               sql.text({sql.size() - 1, sql.size()}));
        closings.push_back(step);
      } else if (!to_owner.empty() && step.sql.starts_with("GRANT ") &&
                 (step.sql.ends_with(to_owner) ||
                  step.sql.starts_with(R"(GRANT USAGE ON SCHEMA "public" )"))) {
        closings.back().sql += "; " + step.sql;
      }
    }
    std::ranges::copy_if(
        plan_.database_privileges, std::back_inserter(closings), [](const Step& step) {
          return !step.sql.starts_with("GRANT CREATE ") && !setting_stored_by(step.sql);
        });
  }

  void advance_settings() {
    std::erase_if(plan_.database_privileges, [&](const Step& step) {
      const std::optional<std::string> name = setting_stored_by(step.sql);
      const bool is_early = name && name != "role" && !name->starts_with("default_transaction_");
      if (is_early) {
        plan_.settings.push_back(step);
      }
      return is_early;
    });
  }

  // Anyone may call a new routine. One with its owner's rights would reach the unguarded tables.
  void close_routines() {
    for (const Step& step : plan_.privileges) {
      if (step.sql.starts_with("REVOKE ALL ON ROUTINE ")) {
        const SqlText sql(step.sql);
        plan_.closings.push_back(
            beside(step, sql.text({0, sql.find({0, sql.size()}, "from")}) + " FROM PUBLIC"));
      }
    }
    Steps openings;
    for (const Step& step : plan_.objects) {
      if (!makes_routine(step)) {
        continue;
      }
      if (const RoutineText routine(step); routine.has_option("definer")) {
        plan_.closings.push_back(beside(
            step, fmt::format("REVOKE EXECUTE ON ROUTINE {} FROM PUBLIC", routine.signature)));
        openings.push_back(
            beside(step, fmt::format("GRANT ALL ON ROUTINE {} TO PUBLIC", routine.signature)));
      }
    }
    plan_.privileges.insert(plan_.privileges.begin(), openings.begin(), openings.end());
  }

  RestorePlan& plan_;
  std::map<Object, Object> parents_;
  Steps with_computed_keys_;  // The indexes and partitioned tables whose keys call a routine.
  std::set<Object> with_advanced_indexes_;
  std::set<Object> must_be_immutable_;
};

}  // namespace

RestorePlan::RestorePlan(const Definitions& definitions)
    : roles(definitions.roles),
      sequence_states(definitions.sequence_states),
      indexes(definitions.indexes),
      privileges(definitions.privileges),
      database_privileges(definitions.database_privileges) {
  RestorePlanner(*this).add(definitions);
}

bool gives_owner(const Step& privilege) {
  return privilege.sql.starts_with("ALTER ") && !privilege.sql.starts_with("ALTER DEFAULT ");
}

}  // namespace baton::cli
