// Finds the rows that a window function sees from each row of a partition.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "sql/exec/evaluator.h"
#include "sql/exec/row_store.h"
#include "sql/plan/node.h"
#include "types/ordering.h"

namespace baton::sql::exec {

struct RowRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Where the current row stands. The partition's rows have the input's columns, then the number of
// their group of peers.
struct WindowPosition {
  RowStore& partition;
  std::size_t group_column;
  std::size_t row = 0;
  std::int64_t group = 0;
  RowRange peers;
};

// Rows must be visited in order, since each edge only moves forward.
class WindowFrame {
 public:
  WindowFrame(const bound::Frame& frame, const plan::Window& window, const Scope& scope);

  // Evaluates the offsets.
  void start(Arena& arena);
  void start_partition();

  // In order, and none of them empty. They last until the next call.
  std::span<const RowRange> ranges(const WindowPosition& position);

 private:
  class Edge {
   public:
    Edge(const bound::Frame& frame, bool is_end, const plan::Window& window, const Scope& scope);

    void start(Arena& arena);
    void rewind() { row_ = 0; }
    // The first row inside the frame, or for its end the first one past it.
    std::size_t find(const WindowPosition& position);

   private:
    std::size_t find_by_value(const WindowPosition& position);
    template <typename Order>
    std::size_t advance(const WindowPosition& position, std::size_t column, const Order& order);
    [[noreturn]] void throw_null_offset() const;

    const bound::FrameUnit unit_;
    const bound::FrameEdge edge_;
    const bool is_end_;
    EvaluatorPtr offset_source_;
    std::int64_t offset_ = 0;  // Negative for PRECEDING.
    // For RANGE with an offset.
    bound::SortKey order_{};
    const types::Ordering* ordering_ = nullptr;
    types::TypeId key_type_{};
    std::size_t key_column_ = 0;
    std::size_t target_column_ = 0;

    std::size_t row_ = 0;
    RowStore::Reader current_;
    RowStore::Reader reader_;
  };

  const bound::FrameExclusion exclusion_;
  Edge start_;
  Edge end_;
  std::array<RowRange, 3> ranges_;
};

}  // namespace baton::sql::exec
