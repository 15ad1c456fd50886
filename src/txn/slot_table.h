// Where each consumer of changes has got to, and the log that is kept for it. Thread-safe.
//
// A slot changes by a log record, and a checkpoint holds them all. So every node knows every slot
// and keeps its log, and whichever becomes the primary can serve it with no gap. A temporary slot
// is known to its own node only, so a lasting one may come to have the same name.
//
// Invariant: log is let go only once the record that allows it is saved.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/ids.h"
#include "log/log.h"
#include "runtime/sync.h"

namespace baton::txn {

struct Slot {
  void encode(ByteWriter& out) const;
  static Slot decode(ByteReader& in);

  using Key = std::pair<std::string, bool>;
  Key key() const { return {name, temporary}; }

  std::string name;
  Lsn id{};           // Where it was made, which tells it from an earlier slot of the same name.
  Lsn restart{};      // Decoding starts here.
  Lsn confirmed{};    // The consumer has every commit up to here. Zero until the slot is ready.
  bool lost = false;  // It passed the limit, and keeps no log any more.
  bool temporary = false;
  bool lent = false;  // Its last user was on another node, and may outlive the primary.
  Lsn delivered{};    // A commit that the consumer was sent and has confirmed, or zero.
  Lsn cleared{};      // Up to here, no loss of commits took any that the consumer has.
};

class SlotTable {
 public:
  // `encoded` is from a checkpoint.
  SlotTable(log::Log& log, std::string_view encoded);

  std::vector<Slot> list();
  std::optional<Slot> find(std::string_view name, bool temporary = false);

  // These are for the primary, unless the slot is temporary. A new slot starts at its own record,
  // so that no node can have released that log before it learns of the slot.
  Slot add(const std::string& name);
  Slot add_temporary(const std::string& name, Lsn restart);
  void put(const Slot& slot);
  void erase(const Slot& slot);

  // Whether every change so far was saved in time. Releases the log that they no longer need.
  bool await_saved(Deadline deadline);
  void release_log();

  void replay(const log::Record& record);
  // For a checkpoint. No slot changes while it lives.
  struct Frozen {
    std::unique_lock<runtime::Mutex> lock;
    std::string encoded;
  };
  Frozen freeze() WITHOUT_LOCK_CHECKS;

 private:
  void log_change(const Slot& slot, bool erased) REQUIRES_LOCK(mutex_);
  void apply(Slot slot, bool erased, Lsn position) REQUIRES_LOCK(mutex_);
  void keep_log() REQUIRES_LOCK(mutex_);

  log::Log& log_;
  runtime::Mutex mutex_;
  std::map<Slot::Key, Slot> slots_ GUARDED_BY_LOCK(mutex_);
  Lsn changed_at_ GUARDED_BY_LOCK(mutex_){};
};

}  // namespace baton::txn
