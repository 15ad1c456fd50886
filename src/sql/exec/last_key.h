#pragma once

#include <span>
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

  // For each row, whether its key differs from the one before. They last until the next call.
  const bool* advance(const Batch& batch) {
    bool* begins = begins_.reserve(batch.rows);
    std::fill_n(begins, batch.rows, false);
    begins[0] = !is_set_;
    for (const Part& part : parts_) {
      const Value* column = batch.columns[part.position];
      for (std::size_t row = 0; row < batch.rows; ++row) {
        begins[row] =
            begins[row] || part.differ(column[row], row == 0 ? part.value : column[row - 1]);
      }
    }
    set(batch, batch.rows - 1);
    return begins;
  }

  void set(const Batch& batch, std::size_t row) {
    arena_.reset();
    for (Part& part : parts_) {
      part.value = batch.columns[part.position][row].copy_to(arena_);
    }
    is_set_ = true;
  }

  void clear() { is_set_ = false; }

 private:
  struct Part {
    bool differ(Value one, Value other) const {
      if (one.is_null() || other.is_null()) {
        return one.is_null() != other.is_null();
      }
      return ordering->kind == types::OrderKind::kInteger
                 ? one.as_int() != other.as_int()
                 : !one.identical(other) && ordering->compare(one, other) != 0;
    }

    std::size_t position;
    const types::Ordering* ordering;
    Value value;
  };

  std::vector<Part> parts_;
  Arena arena_;
  Buffer<bool> begins_;
  bool is_set_ = false;
};

}  // namespace baton::sql::exec
