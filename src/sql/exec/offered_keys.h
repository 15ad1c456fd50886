// A hash join offers its table's keys to the scan that its other side comes from, so that rows with
// no partner are never decoded. The scan may leave them out, and need not.
#pragma once

#include <optional>
#include <vector>

#include "sql/exec/key_filter.h"
#include "sql/exec/state.h"
#include "sql/exec/workspace.h"

namespace baton::sql::exec {

struct OfferedKeys {
  // Which of the node's inputs may take the offer in its place. Then `column` becomes that one's.
  std::optional<std::size_t> pass_through(const plan::Node& node);
  static bool suit(const plan::Node& scan);

  ColumnId column;
  const std::optional<KeyFilter>* filter;  // It changes only while no row is being read.
  bool is_lasting;                         // It never comes to hold other keys.
};

// One join's filters, for those of its keys that a long scan gives as integers.
class JoinFilters {
 public:
  JoinFilters(const plan::Node& join, const State& state, bool is_lasting);

  // For the join's first input.
  std::span<const OfferedKeys> offers() const { return offers_; }

  // Until finish(), they let every row through.
  void clear();
  // The rows of the join's second input.
  void add(const Batch& batch);
  void finish();

 private:
  struct Key {
    std::size_t position;
    double most_values;  // With more, a filter would cost more than it could save.
    std::vector<std::int64_t> values;
    bool is_given_up = false;
    std::optional<KeyFilter> filter;
  };

  std::vector<Key> keys_;
  std::vector<OfferedKeys> offers_;
  Reservation memory_;
};

}  // namespace baton::sql::exec
