#pragma once

#include <optional>
#include <vector>

#include "sql/exec/window_aggregate.h"
#include "sql/exec/window_frame.h"

namespace baton::sql::exec {

// One window function, evaluated for each row of a partition in turn.
class WindowCall {
 public:
  WindowCall(const bound::WindowCall& call, const plan::Window& window, const Scope& scope);

  void start(Arena& arena) { frame_.start(arena); }
  void start_partition();

  // The result's bytes are in the arena.
  Value evaluate(const WindowPosition& position, Arena& arena);

 private:
  Value argument(const WindowPosition& position, std::size_t index);
  Value value_at(const WindowPosition& position, std::size_t row);
  Value bucket(const WindowPosition& position);
  Value neighbour(const WindowPosition& position, int direction);
  Value nth_in_frame(const WindowPosition& position);

  const bound::WindowFunction function_;
  std::vector<std::size_t> args_;
  WindowFrame frame_;
  RowStore::Reader current_;
  RowStore::Reader reader_;
  Value buckets_;
  std::optional<WindowAggregate> aggregate_;
};

}  // namespace baton::sql::exec
