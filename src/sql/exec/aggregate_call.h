#pragma once

#include <span>
#include <vector>

#include "sql/exec/state.h"
#include "types/function.h"

namespace baton::sql::exec {

// An aggregate function with the types that it is called with.
class AggregateFunction {
 public:
  AggregateFunction(State& state, const types::Function& function, std::span<const ColumnId> args,
                    ColumnId result)
      : state_(state), aggregate_(function.aggregate), result_type_(state.type_of(result)) {
    for (const ColumnId id : args) {
      args_.push_back(types::Argument::column(nullptr, state.type_of(id)));
    }
  }

  // A multiple of eight.
  std::size_t state_bytes() const { return (aggregate_.state_size + 7) / 8 * 8; }

  // A state that cannot merge grows with its input.
  bool merges() const { return aggregate_.merge != nullptr; }
  bool merges_exactly() const { return merges() && !aggregate_.merging_rounds; }

  // `args` starts with one column for each argument.
  void update(const Batch& args, const types::States& states, Arena& scratch) {
    aggregate_.update(call_with(args, scratch), states);
  }
  void preview(const Batch& args, const types::States& states, Arena& scratch) {
    if (aggregate_.preview != nullptr) {
      aggregate_.preview(call_with(args, scratch), states);
    }
  }

  Value save(const char* state, Arena& arena) const {
    return aggregate_.save({state_.functions_in(arena), args_, result_type_}, state);
  }
  void merge(std::span<const Value> saved, const types::States& states, Arena& scratch) const {
    aggregate_.merge({state_.functions_in(scratch), args_, result_type_, saved.size()},
                     saved.data(), states);
  }

  // The result may point into the state's arena.
  Value finish(const char* state, Arena& arena) const {
    return aggregate_.finish({state_.functions_in(arena), args_, result_type_}, state);
  }

  // As finish(), for the state at that offset of each group.
  void finish_each(std::span<char* const> groups, std::size_t offset, Arena& arena,
                   Value* out) const {
    const types::Call call{state_.functions_in(arena), args_, result_type_};
    const auto finish_one = aggregate_.finish;
    for (const char* group : groups) {
      *out++ = finish_one(call, group + offset);
    }
  }

 private:
  types::Call call_with(const Batch& args, Arena& scratch) {
    for (std::size_t i = 0; i < args_.size(); ++i) {
      args_[i].values = args.columns[i];
    }
    return {state_.functions_in(scratch), args_, result_type_, args.rows};
  }

  State& state_;
  const types::Aggregate& aggregate_;
  types::Type result_type_;
  std::vector<types::Argument> args_;
};

// The rows of a batch for which a boolean column is true.
inline std::span<const RowIndex> true_rows(const Value* tests, std::size_t rows,
                                           Buffer<RowIndex>& buffer) {
  RowIndex* out = buffer.reserve(rows);
  std::size_t count = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    out[count] = row;
    count += tests[row].is_true() ? 1 : 0;
  }
  return {out, count};
}

}  // namespace baton::sql::exec
