// Takes the exclusive locks of one step of a schema change, which is mostly its whole statement.
//
// The step does not wait long for one table while it holds another. It is undone, outwaits that
// table's writers with no lock, and runs again. So an idle writer of one table does not stop those
// of another, and writers that take the tables in a different order are not deadlocked. Where slow
// writers keep coming it grows as patient as they need. Each wait has the whole lock_timeout,
// less the time lost in deadlocks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "sql/ddl/ddl.h"

namespace baton::sql::ddl {

class CourteousLocker {
 public:
  // What it does when writers keep taking its tables in every order: throw 40P01, or try on.
  enum class IfNoOrderWorks : bool { kFail, kPersist };
  CourteousLocker(const Context& context, IfNoOrderWorks last_resort);

  // Only the transaction's own state, and a SessionMark's, is undone between two calls of `step`.
  void run(absl::FunctionRef<void()> step);
  // For the step to call.
  void lock(catalog::Oid table);

  // Says that the step has done what cannot be undone here, as calling a routine also has. From
  // then on it keeps its locks.
  void keep_work() { keeps_work_ = true; }
  bool can_repeat() const {
    return !keeps_work_ && calls_made() == calls_before_ && session_.can_restore();
  }

 private:
  struct GaveWay {
    catalog::Oid table;
    bool was_deadlocked;
  };

  std::uint64_t calls_made() const {
    return context_.calls_made != nullptr ? *context_.calls_made : 0;
  }
  Deadline lock_deadline() const;
  std::optional<GaveWay> try_step(absl::FunctionRef<void()> step);
  void lock_or_give_way(catalog::Oid table);
  void outwait_writers(catalog::Oid table);

  const Context& context_;
  txn::Transaction& transaction_;
  const IfNoOrderWorks last_resort_;
  const std::uint64_t calls_before_ = calls_made();
  const SessionMark session_ = context_.mark_session();
  bool keeps_work_ = false;

  std::vector<catalog::Oid> first_;  // In the order that deadlocks have shown writers to use.
  int deadlocks_ = 0;
  absl::flat_hash_map<catalog::Oid, Duration> patience_;  // For the tables that it has outwaited.
  Duration waited_in_vain_{};

  // Of the current try.
  std::optional<Deadline> holding_since_;
  Duration waited_{};
};

}  // namespace baton::sql::ddl
