// The checks that a transaction has put off, and what SET CONSTRAINTS has said of them.
//
// Invariant: they run before the commit, with the shapes that they were queued under. The writer
// holds the tables' locks, and its own schema changes are refused while a table has checks queued.
// A rollback to a savepoint forgets later checks, and queues again the earlier ones that have run
// since, because it gives up the locks that they took.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/row_expression.h"
#include "types/context.h"

namespace baton::catalog {

class Catalog;
class Session;
struct WriteContext;

// Throws 54000 if too much is waiting to be checked for one constraint.
void check_pending_size(std::string_view constraint, std::size_t bytes);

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
    struct Place {
      std::size_t done;
      std::size_t end;
    };
    Modes modes;
    std::vector<Place> queues;
  };

  bool defers(Oid constraint, Timing timing) const {
    return timing != Timing::kNotDeferrable && is_deferred(constraint, timing);
  }
  void set_all(bool deferred) { modes_ = {deferred}; }
  void set(Oid constraint, bool deferred) { modes_.named[constraint] = deferred; }

  // To append to, in whatever form the check reads. Valid until the next call.
  std::string& queue(const Subject& subject);
  bool empty() const { return queues_.empty(); }
  bool awaits(Oid changed_table) const;

  enum class Which : bool { kImmediate, kAll };
  void run(Which which, Session& session, ExpressionCompiler& compiler,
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
    std::string items;
    std::size_t done = 0;
    std::size_t marked = 0;  // A savepoint may need this much again.
  };

  bool is_deferred(Oid constraint, Timing timing) const;
  bool run(Which which, const Queue& queue, const Catalog& catalog, const WriteContext& context,
           ExpressionCompiler& compiler) const;

  Modes modes_;
  std::vector<Queue> queues_;
};

}  // namespace baton::catalog
