#include "cli/dump/rounds.h"

#include <algorithm>
#include <list>
#include <utility>

#include "cli/dump/step_names.h"

namespace baton::cli {
namespace {

bool is_replaceable(const Step& step) {
  return step.sql.starts_with("CREATE VIEW ") || makes_routine(step);
}

// A view whose columns the dump does not give can at least be named.
Step stand_in_for(const Step& step) {
  return {makes_routine(step) ? RoutineText(step).without_defaults
                              : SqlText(step.sql).text({0, 5}) + " AS SELECT " + step.columns,
          step.needs};
}

class Rounds {
 public:
  explicit Rounds(StepAttempt attempt) : attempt_(attempt) {}

  void add(const Step& step, bool is_bare) {
    waiting_.push_back({&step, is_bare});
    if (makes_routine(step) && !is_bare) {
      unmade_routines_.insert(name_made_by(step));
    }
  }

  std::vector<RefusedStep> run() && {
    while (!waiting_.empty() && (run_round() || make_stand_ins() || run_one_early())) {
    }
    std::vector<RefusedStep> refused;
    for (const Waiting& each : waiting_) {
      refused.push_back(
          {*each.step, each.is_bare,
           each.error.value_or(ClientError("42703", "an earlier column is refused"))});
    }
    return refused;
  }

 private:
  struct Waiting {
    const Step* step;
    bool is_bare = false;
    bool awaits_overload = false;
    std::optional<ClientError> error;
  };

  bool awaits_overload(const Waiting& each) const {
    if (unmade_routines_.empty()) {
      return false;
    }
    const Step& step = *each.step;
    const Object own = makes_routine(step) && !each.is_bare ? name_made_by(step) : Object();
    return std::ranges::any_of(routines_called_in(step.sql), [&](const Object& name) {
      return unmade_routines_.count(name) > (name == own ? 1U : 0U);
    });
  }

  void note_made(const Waiting& each) {
    if (makes_routine(*each.step) && !each.is_bare) {
      unmade_routines_.erase(unmade_routines_.find(name_made_by(*each.step)));
    }
  }

  bool passes(Waiting& each) {
    each.error = attempt_(each.is_bare ? replacing(*each.step) : *each.step);
    if (!each.error) {
      note_made(each);
    }
    return !each.error;
  }

  bool run_round() {
    std::set<Object> lacking_a_column;
    return waiting_.remove_if([&](Waiting& each) {
      const bool is_of_table = makes_table(*each.step);
      each.awaits_overload = false;
      if (is_of_table && !lacking_a_column.empty() &&
          lacking_a_column.contains(name_made_by(*each.step))) {
        return false;
      }
      each.awaits_overload = awaits_overload(each);
      const bool is_done = !each.awaits_overload && passes(each);
      if (!is_done && is_of_table) {
        lacking_a_column.insert(name_made_by(*each.step));
      }
      return is_done;
    }) > 0;
  }

  bool make_stand_ins() {
    std::vector<const Step*> steps;
    std::set<Object> only_named;
    for (const Waiting& each : waiting_) {
      steps.push_back(each.step);
      only_named.merge(objects_in_literals(*each.step));
    }
    const StepGraph graph(steps);
    bool has_moved = false;
    for (Waiting& each : waiting_) {
      if (!each.is_bare && is_replaceable(*each.step) &&
          (only_named.contains(name_made_by(*each.step)) ||
           graph.reached_from({each.step}).contains(each.step)) &&
          !attempt_(stand_in_for(*each.step))) {
        note_made(each);
        each.is_bare = has_moved = true;
      }
    }
    return has_moved;
  }

  // The overloads that it waits for may need it. If it can, it is bound again once they are there.
  bool run_one_early() {
    for (auto each = waiting_.begin(); each != waiting_.end(); ++each) {
      if (each->awaits_overload && passes(*each)) {
        if (!is_replaceable(*each->step) || std::exchange(each->is_bare, true)) {
          waiting_.erase(each);
        }
        return true;
      }
    }
    return false;
  }

  const StepAttempt attempt_;
  std::list<Waiting> waiting_;
  std::multiset<Object> unmade_routines_;
};

}  // namespace

std::vector<RefusedStep> run_in_rounds(const Steps& steps, StepAttempt attempt) {
  Rounds rounds(attempt);
  for (const Step& step : steps) {
    rounds.add(step, false);
  }
  return std::move(rounds).run();
}

std::vector<RefusedStep> run_in_rounds(const std::vector<RefusedStep>& refused,
                                       StepAttempt attempt) {
  Rounds rounds(attempt);
  for (const RefusedStep& each : refused) {
    rounds.add(each.step, each.is_bare);
  }
  return std::move(rounds).run();
}

Step replacing(Step step) {
  step.sql.insert(std::string_view("CREATE ").size(), "OR REPLACE ");
  return step;
}

}  // namespace baton::cli
