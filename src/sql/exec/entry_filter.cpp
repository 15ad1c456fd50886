#include "sql/exec/entry_filter.h"

#include <algorithm>

#include "sql/plan/conditions.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kMostSteps = 32;

bool only_tests_for_null(const Expr& condition) {
  if (condition.as<bound::Not>() != nullptr) {
    return only_tests_for_null(*condition.args[0]);
  }
  return condition.as<bound::IsNull>() != nullptr &&
         condition.args[0]->as<bound::ColumnRef>() != nullptr;
}

}  // namespace

EntryFilter::Test::Test(const plan::TableScan& scan, const ExprPtr& tested, State& state)
    : expression(tested),
      decoder(scan, table_columns(*scan.table, free_columns(*tested)), state),
      columns(decoder.layout().size()),
      condition(make_evaluator(tested, {state, decoder.layout()})) {
  if (only_tests_for_null(*tested)) {
    decoder.skip_side_tree();
  }
}

EntryFilter::EntryFilter(const plan::TableScan& scan, State& state)
    : scan_(scan), state_(state), whole_(scan, scan.filter, state) {}

void EntryFilter::add_steps() {
  plan::Conditions parts;
  plan::add_conditions(scan_.filter, parts);
  const auto variable_columns = [&](const ExprPtr& part) {
    bound::ColumnSet columns;
    for (const ColumnId id : table_columns(*scan_.table, free_columns(*part))) {
      if (types::Storage(state_.plan->statement.type_of(id)).width() == 0 &&
          !only_tests_for_null(*part)) {
        columns.add(id);
      }
    }
    return columns;
  };
  // A step goes on to the last condition that reads one of its columns, so that none is read twice.
  for (std::size_t first = 0, end = 1; first < parts.size(); first = end++) {
    bound::ColumnSet read = variable_columns(parts[first]);
    for (std::size_t next = end; next < parts.size(); ++next) {
      for (const bool shares = variable_columns(parts[next]).overlaps(read);
           shares && end <= next;) {
        read.add(variable_columns(parts[end++]));
      }
    }
    const ExprPtr step = plan::conjunction({parts.begin() + first, parts.begin() + end});
    steps_.push_back(std::make_unique<Test>(scan_, step, state_));
    if (is_following_) {
      steps_.back()->decoder.follow(state_.view(), {});
    }
  }
}

EntryFilter::Entries EntryFilter::apply(Test& test, Entries entries, std::size_t scanned,
                                        Arena& arena) {
  test.columns.reserve(entries.size());
  test.decoder.decode(entries, scanned, state_.view(), arena, test.columns.starts());
  const std::span<const RowIndex> rows =
      test.condition->select(test.columns.batch(entries.size()), arena);
  if (rows.size() == entries.size()) {
    return entries;
  }
  txn::Entry* passed = test.passed.reserve(rows.size());
  std::ranges::transform(rows, passed, [&](RowIndex row) { return entries[row]; });
  return {passed, rows.size()};
}

EntryFilter::Entries EntryFilter::apply(Entries entries, Arena& arena) {
  const std::size_t scanned = entries.size();
  capacity_ = std::max(capacity_, scanned);
  if (!steps_.empty()) {
    for (const std::unique_ptr<Test>& step : steps_) {
      entries = entries.empty() ? entries : apply(*step, entries, scanned, arena);
    }
    return entries;
  }
  entries = apply(whole_, entries, scanned, arena);
  if (whole_.decoder.has_read_side_tree() && scan_.filter->as<bound::And>() != nullptr &&
      scan_.filter->args.size() <= kMostSteps) {
    add_steps();
  }
  return entries;
}

std::span<const RowIndex> EntryFilter::select(tree::ColumnRun& run, std::size_t rows,
                                              Arena& arena) {
  capacity_ = std::max(capacity_, rows);
  whole_.columns.reserve(rows);
  whole_.decoder.decode(run, rows, {}, whole_.columns.starts());
  return whole_.condition->select(whole_.columns.batch(rows), arena);
}

void EntryFilter::follow(const txn::KeyRange& range) {
  is_following_ = true;
  whole_.decoder.follow(state_.view(), range);
  for (const std::unique_ptr<Test>& step : steps_) {
    step->decoder.follow(state_.view(), range);
  }
}

void EntryFilter::stop_following() {
  is_following_ = false;
  whole_.decoder.stop_following();
  for (const std::unique_ptr<Test>& step : steps_) {
    step->decoder.stop_following();
  }
}

}  // namespace baton::sql::exec
