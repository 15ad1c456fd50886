// The part of a node's memory for queries that the trees of long statements hold. Loaders send many
// such statements at once, so one that does not fit waits for others to end. Thread-safe.
#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/sync.h"
#include "sql/exec/workspace.h"

namespace baton::sql {

class TextMemory {
 public:
  // Pays for one text. It belongs to the task that made it.
  class Holder : public boost::intrusive::list_base_hook<> {
   public:
    explicit Holder(TextMemory& all) : all_(all), memory_(all.workspace_) {}
    ~Holder();

    bool try_take(std::size_t bytes);
    // After that has failed, waits while other sessions' recent texts hold enough, and otherwise
    // throws 53200. An older one may be prepared, or be waiting for this session's locks.
    void await();
    bool is_callers() const { return session_ == &runtime::Task::current(); }

   private:
    bool try_join() REQUIRES_LOCK(all_.mutex_);

    TextMemory& all_;
    const runtime::Task* const session_ = &runtime::Task::current();
    exec::Reservation memory_;
    std::size_t bytes_ = 0;
    Deadline recent_until_;
  };

  explicit TextMemory(exec::Workspace& workspace) : workspace_(workspace) {}

  bool is_held_by_caller();

 private:
  exec::Workspace& workspace_;
  runtime::Mutex mutex_;  // Guards the list, and the fields of every holder.
  runtime::ConditionVariable freed_;
  boost::intrusive::list<Holder> holders_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::sql
