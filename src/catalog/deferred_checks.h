// The checks that a transaction has put off, and what SET CONSTRAINTS has said of them.
//
// Invariant: they run before the commit, with the shapes that they were queued under. The writer
// holds the tables' locks, and its own schema changes are refused while a table has checks queued.
// A rollback to a savepoint forgets later checks, and queues again the earlier ones that have run
// since, because it gives up the locks that they took.
#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/key_queue.h"
#include "catalog/row_expression.h"
#include "types/context.h"

namespace baton::catalog {

class Catalog;
class ChildForecast;
class Session;
struct WriteContext;

class DeferredChecks {
 public:
  enum class Kind : std::uint8_t { kHasParent, kHasNoChild, kUnique };
  struct Subject {
    bool operator==(const Subject&) const = default;

    Kind kind;
    Oid table;  // That has the constraint.
    Oid constraint;
    Oid changed_table;
  };
  struct Modes {
    std::optional<bool> all;
    std::map<Oid, bool> named;
  };
  struct Mark {
    Modes modes;
    std::vector<KeyQueue::Place> queues;
  };

  MakeOverflow make_overflow;  // For every queue of the session. Set it before any is used.
  std::vector<ChildForecast*> forecasts;  // Each lists itself, to be told of new children.

  bool defers(Oid constraint, Timing timing) const {
    return timing != Timing::kNotDeferrable && is_deferred(constraint, timing);
  }
  void set_all(bool deferred) { modes_ = {deferred}; }
  void set(Oid constraint, bool deferred) { modes_.named[constraint] = deferred; }

  // Gives a changed row its turn. All that waits for a statement's end, or for the commit, runs in
  // the order of turns. The next number is left for the triggers that follow the row's keys.
  std::uint64_t new_turn() { return last_turn_ += 2; }

  // To append to, in whatever form the check reads. Valid until the next call.
  KeyQueue& queue(const Subject& subject);
  bool empty() const { return queues_.empty(); }
  bool awaits(Oid changed_table) const;
  bool has_due(std::uint64_t last_turn);

  enum class Which : bool { kImmediate, kAll };
  void run(Which which, std::uint64_t last_turn, Session& session, ExpressionCompiler& compiler,
           const types::Context& printing);

  Mark mark();
  void rollback_to(const Mark& mark);
  void clear() {
    modes_.all.reset();
    modes_.named.clear();
    queues_.clear();
  }

 private:
  struct Queue {
    Subject subject;
    KeyQueue keys;
    std::uint64_t marked = 0;                         // A savepoint may need this much again.
    std::shared_ptr<const Catalog> forecast_catalog;  // Whose shapes the forecast points into.
    std::shared_ptr<ChildForecast> forecast;
  };

  bool is_deferred(Oid constraint, Timing timing) const;
  bool run(Which which, std::uint64_t last_turn, Queue& queue, const Catalog& catalog,
           const WriteContext& context, ExpressionCompiler& compiler) const;

  Modes modes_;
  std::vector<Queue> queues_;
  std::uint64_t last_turn_ = 0;
};

}  // namespace baton::catalog
