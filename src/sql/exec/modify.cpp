#include "sql/exec/modify.h"

#include "runtime/task.h"
#include "sql/exec/policy_check.h"
#include "sql/exec/table_access.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kWritesBetweenYields = 32;
constexpr std::size_t kKeptWriters = 512;

std::vector<catalog::ColumnPosition> assigned(std::span<const bound::Assignment> assignments) {
  std::vector<catalog::ColumnPosition> positions(assignments.size());
  std::ranges::transform(assignments, positions.begin(), &bound::Assignment::column);
  return positions;
}

}  // namespace

Assignments::Assignments(std::span<const bound::Assignment> assignments, const Scope& scope)
    : positions_(assigned(assignments)), columns_(assignments.size()), values_(assignments.size()) {
  evaluators_.reserve(assignments.size());
  for (const bound::Assignment& assignment : assignments) {
    evaluators_.push_back(make_evaluator(assignment.value, scope));
  }
}

void Assignments::evaluate(const Rows& rows, Arena& arena) {
  for (std::size_t i = 0; i < evaluators_.size(); ++i) {
    columns_[i] = evaluators_[i]->evaluate(rows, arena);
  }
}

std::span<const Value> Assignments::values(std::size_t row) {
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    values_[i] = columns_[i][row];
  }
  return values_;
}

void Assignments::apply(std::size_t row, std::span<Value> target) const {
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    target[positions_[i]] = columns_[i][row];
  }
}

void Assignments::apply(std::span<Argument> target) const {
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    target[positions_[i]] = columns_[i];
  }
}

Modify::Modify(const plan::Modify& step, const plan::Node& node, State& state,
               std::span<const bound::Assignment> updated)
    : Operator(node, state),
      step_(step),
      table_(*step.change->table),
      compiler_(*state.plan->catalog, state.functions, ShapeCompiler::RunAs::kCaller),
      writer_(*state.plan->catalog, table_, compiler_, assigned(updated), state.plan->writes),
      table_row_(table_.columns.size()),
      inserted_check_(make_policy_check(*step.change, step.change->inserted_check, state)),
      updated_check_(make_policy_check(*step.change, step.change->updated_check, state)),
      output_(layout().size()),
      uses_(Usage::uses_of(state.context->usage, {table_.oid, catalog::kNoOid},
                           *state.plan->catalog)) {
  for (const ColumnId id : layout()) {
    if (std::ranges::count(step.change->result, id) != 0) {
      returned_.push_back(position_of(step.change->result, id));
    } else {
      passed_.push_back(position_of(input().layout(), id));
    }
  }
  add_writer(writer_);
}

void Modify::add_writer(catalog::TableWriter& writer) { state_.writers.push_back(&writer); }

void Modify::turn_to_row(catalog::TableWriter& writer, Value row) {
  if (table_.partitioning) {
    writer.turn_to(next_write(), holder_of(row, table_, *state_.plan));
  }
}

void Modify::begin_changes() {
  const bound::Modify& change = *step_.change;
  writer_.begin(next_write(), change.kind == bound::ModifyKind::kInsert   ? catalog::kInsertChange
                              : change.kind == bound::ModifyKind::kUpdate ? catalog::kUpdateChange
                                                                          : catalog::kDeleteChange);
  if (change.on_conflict && !change.on_conflict->assignments.empty()) {
    writer_.begin(next_write(), catalog::kUpdateChange);
  }
}

Batch Modify::produce(std::size_t wanted) {
  // As in PostgreSQL, a WITH goes only as far as it is read, until the main statement has ended.
  // And RETURNING may want each row before the next is changed.
  const std::size_t rows = step_.returns_rows ? wanted : kBatchRows;
  if (!table_.triggers.empty() &&
      std::exchange(begun_in_run_, state_.run_number) != state_.run_number) {
    begin_changes();
  }
  count_ = 0;
  while (count_ == 0) {
    const Batch batch = input().next(rows);
    if (!batch) {
      end_changes();
      return {};
    }
    arena_.reset();
    output_.reserve(batch.rows);
    change(batch);
    if (!table_.triggers.empty() || table_.partitioning) {
      state_.functions = state_.context->functions;  // A trigger may have changed a setting.
    }
  }
  return output_.batch(count_);
}

void Modify::changed(std::span<const Value> table_row, const Batch& source,
                     std::size_t source_row) {
  if (writer_.was_skipped()) {
    return;
  }
  state_.rows_changed += step_.counts_rows ? 1 : 0;
  // An upsert that updates gives the row that it met, and not its own.
  const bound::ModifyKind kind = step_.change->kind;
  const bool is_new = kind == bound::ModifyKind::kInsert && table_row.data() == table_row_.data();
  uses_->add(is_new                               ? Usage::kInserted
             : kind == bound::ModifyKind::kDelete ? Usage::kDeleted
                                                  : Usage::kUpdated);
  if (!step_.returns_rows) {
    return;
  }
  std::size_t column = 0;
  for (const std::size_t position : passed_) {
    output_[column++][count_] = source.columns[position][source_row].copy_to(arena_);
  }
  for (const catalog::ColumnPosition position : returned_) {
    if (position == table_.columns.size()) {
      output_[column++][count_] = Value::of_int(
          is_new ? 0 : std::max(1U, static_cast<std::uint32_t>(state_.transaction().id())));
      continue;
    }
    const Value* written = writer_.written_value(position);
    output_[column++][count_] =
        (written != nullptr ? *written : table_row[position]).copy_to(arena_);
  }
  ++count_;
}

void Modify::count_inserted(std::size_t rows) {
  state_.rows_changed += rows;
  uses_->add(Usage::kInserted, rows);
}

catalog::WriteContext Modify::next_write(catalog::RowAdmission* admission) {
  if (++writes_ % kWritesBetweenYields == 0) {
    runtime::yield_point();
  }
  scratch_.reset();
  return {state_.context->session,
          state_.view(),
          scratch_,
          state_.functions,
          state_.context->keeps_generated,
          state_.context->as_stored,
          admission};
}

bool Modify::release() {
  writes_ = 0;
  scratch_.reset();
  return writer_.partitions_met() <= kKeptWriters;
}

OperatorPtr make_step(const plan::Modify& step, const plan::Node& node, State& state) {
  if (step.change->kind == bound::ModifyKind::kMerge) {
    return make_merge(step, node, state);
  }
  return step.change->kind == bound::ModifyKind::kInsert ? make_insert(step, node, state)
                                                         : make_update_or_delete(step, node, state);
}

}  // namespace baton::sql::exec
