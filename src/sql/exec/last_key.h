#pragma once

#include <vector>

#include "sql/exec/state.h"
#include "types/ordering.h"

namespace baton::sql::exec {

// Finds where runs of equal keys begin in sorted rows. NULL equals NULL.
class LastKey {
 public:
  LastKey(const State& state, Layout layout, std::span<const ColumnId> key) {
    for (const ColumnId id : key) {
      parts_.push_back({position_of(layout, id), &types::ordering_of(state.type_of(id).id), {}});
    }
  }

  // False if there is no key yet.
  bool matches(const Batch& batch, std::size_t row) const {
    return is_set_ && std::ranges::all_of(parts_, [&](const Part& part) {
             const Value value = batch.columns[part.position][row];
             return value.identical(part.value) || (!value.is_null() && !part.value.is_null() &&
                                                    part.ordering->compare(value, part.value) == 0);
           });
  }

  void set(const Batch& batch, std::size_t row) {
    arena_.reset();
    for (Part& part : parts_) {
      part.value = batch.columns[part.position][row].copy_to(arena_);
    }
    is_set_ = true;
  }

  // Returns whether the row begins a new run.
  bool advance(const Batch& batch, std::size_t row) {
    const bool differs = !matches(batch, row);
    if (differs) {
      set(batch, row);
    }
    return differs;
  }

  void clear() { is_set_ = false; }

 private:
  struct Part {
    std::size_t position;
    const types::Ordering* ordering;
    Value value;
  };

  std::vector<Part> parts_;
  Arena arena_;
  bool is_set_ = false;
};

}  // namespace baton::sql::exec
