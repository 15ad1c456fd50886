// FOR UPDATE and its kin. It locks only as many rows as its reader asks for, so that a LIMIT above
// it leaves the rest to others.
#include <algorithm>
#include <optional>
#include <utility>

#include "base/error.h"
#include "catalog/row_reader.h"
#include "sql/exec/operator.h"
#include "sql/exec/recheck.h"
#include "sql/exec/table_access.h"

namespace baton::sql::exec {
namespace {

// Whether a row's recheck gives all that running the query again would. Under a sort it does not.
bool is_plain_scan(const plan::Node& input, const plan::Plan& plan) {
  const auto* scan = input.as<plan::TableScan>();
  return scan != nullptr && !plan.statement.calls_volatile_routine &&
         !(scan->filter && bound::usage_of(*scan->filter).is_volatile);
}

// Whether each row that its scans give either comes out of it, or waits for its turn to.
bool passes_every_row(const plan::Node& node) {
  return node.as<plan::TableScan>() != nullptr ||
         ((node.as<plan::MergeAppend>() != nullptr || node.as<plan::Append>() != nullptr ||
           node.as<plan::Project>() != nullptr) &&
          std::ranges::all_of(node.inputs,
                              [](const auto& input) { return passes_every_row(*input); }));
}

class Lock final : public Operator {
 public:
  Lock(const plan::Lock& step, const plan::Node& node, State& state)
      : Operator(node, state),
        step_(step),
        passed_(positions_of(input().layout(), layout())),
        takes_newer_rows_(is_plain_scan(node.input(), *state.plan)),
        output_(layout().size()) {
    for (const bound::LockTarget& target : step.targets) {
      locked_.push_back({position_of(input().layout(), target.row)});
      if (target.policy == txn::WaitPolicy::kSkipLocked) {
        state.skipping_rows.push_back(target.row);
        if (passes_every_row(node.input())) {
          state.rows_in_turn.push_back(target.row);
        }
      }
    }
  }

 private:
  struct Locked {
    std::size_t position;  // Of its row column.
    std::string key;
    std::string newest;
    bool changed = false;
  };

  Batch produce(std::size_t wanted) override {
    count_ = 0;
    while (count_ == 0) {
      const Batch batch = input().next(wanted);
      if (!batch) {
        return {};
      }
      arena_.reset();
      output_.reserve(batch.rows);
      for (std::size_t row = 0; row < batch.rows; ++row) {
        lock_row(batch, row);
      }
    }
    return output_.batch(count_);
  }

  void lock_row(const Batch& batch, std::size_t row) {
    for (std::size_t target = 0; target < locked_.size(); ++target) {
      if (!lock(target, batch.columns[locked_[target].position][row])) {
        return;
      }
    }
    if (std::ranges::none_of(locked_, &Locked::changed)) {
      give(batch, row);
      return;
    }
    if (!recheck_) {
      recheck_.emplace(step_.recheck, state_, input().layout());
    }
    recheck_->load(batch, row);
    for (std::size_t target = 0; target < locked_.size(); ++target) {
      if (const Value seen = batch.columns[locked_[target].position][row]; !seen.is_null()) {
        read_again(target, holder(target, seen), unpack_entry(seen));
      }
    }
    if (recheck_->passes(arena_)) {
      give(recheck_->batch(), 0);
    } else if (state_.transaction().validates_reads()) {
      throw txn::concurrent_change("update");
    }
  }

  const catalog::Table& holder(std::size_t target, Value row) const {
    return holder_of(row, *step_.recheck.tables[target]->table, *state_.plan);
  }

  void read_again(std::size_t target, const catalog::Table& table, const txn::Entry& seen) {
    Locked& locked = locked_[target];
    const auto read_newest = [&](catalog::LargeValueSource source) {
      recheck_->replace(target, table, {arena_.copy(locked.key), arena_.copy(locked.newest)},
                        source, arena_);
    };
    if (!locked.changed) {
      recheck_->replace(target, table, seen, state_.view(), arena_);
    } else if (step_.targets[target].mode == txn::LockMode::kKeyShare) {
      read_newest(catalog::read_key_shared(state_.transaction(), table, locked.key, locked.newest));
    } else {
      read_newest(state_.transaction());
    }
  }

  // Returns false if the row is to be skipped.
  bool lock(std::size_t target, Value row) {
    auto& [position, key, newest, changed] = locked_[target];
    changed = false;
    if (row.is_null()) {
      return true;
    }
    const catalog::Table& table = holder(target, row);
    if (&table != step_.recheck.tables[target]->table) {
      state_.context->session.require_same_partition(*state_.plan->catalog, table);
    }
    const auto [column, mode, policy] = step_.targets[target];
    key = unpack_entry(row).key;
    std::optional<txn::Transaction::Recheck> recheck;
    if (state_.transaction().validates_reads() && takes_newer_rows_) [[unlikely]] {
      recheck.emplace(state_.transaction(), table.tree, unpack_entry(row).key);
    }
    txn::Outcome outcome = state_.transaction().lock(state_.view(), table.tree, key, mode, policy,
                                                     txn::Basis::kView, newest);
    if (outcome == txn::Outcome::kChanged && mode == txn::LockMode::kKeyShare) {
      if (!state_.view().of(table.tree).misses_key_change(key)) {
        return true;
      }
      if (state_.transaction().isolation() == txn::Isolation::kRepeatableRead) {
        throw txn::concurrent_change("update");
      }
    }
    changed = outcome != txn::Outcome::kDone;
    outcome = follow_row(state_, table.tree, outcome, mode, policy, key, newest);
    if (outcome == txn::Outcome::kBusy && policy == txn::WaitPolicy::kNoWait) {
      throw SqlError(sqlstate::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                     table.name);
    }
    return outcome == txn::Outcome::kDone;
  }

  void give(const Batch& batch, std::size_t row) {
    for (std::size_t column = 0; column < passed_.size(); ++column) {
      output_[column][count_] = batch.columns[passed_[column]][row];
    }
    ++count_;
  }

  const plan::Lock& step_;
  const std::vector<std::size_t> passed_;
  const bool takes_newer_rows_;  // For a serializable writer.
  std::vector<Locked> locked_;
  std::optional<RowRecheck> recheck_;
  Columns output_;
  std::size_t count_ = 0;
};

}  // namespace

OperatorPtr make_step(const plan::Lock& step, const plan::Node& node, State& state) {
  return std::make_unique<Lock>(step, node, state);
}

}  // namespace baton::sql::exec
