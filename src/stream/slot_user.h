// One session's dealings with slots. Its temporary ones go when it does. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "txn/slots.h"
#include "txn/store.h"

namespace baton::stream {

class SlotClaim;

class SlotUser {
 public:
  SlotUser(txn::Store& store, std::int32_t pid) : store_(store), pid_(pid) {}
  SlotUser(const SlotUser&) = delete;
  SlotUser& operator=(const SlotUser&) = delete;
  ~SlotUser();

  txn::Store& store() const { return store_; }

  // Waits for the writers that are open now, then calls `take_snapshot`, which returns the new
  // snapshot's position. The slot gives exactly the commits that this snapshot lacks.
  Lsn create(const std::string& name, bool temporary, absl::FunctionRef<Lsn()> take_snapshot);
  // With `wait`, a slot that is in use is dropped once it is free.
  void drop(const std::string& name, bool wait);

 private:
  friend class SlotClaim;

  Lsn make_ready(SlotClaim& claim, absl::FunctionRef<Lsn()> take_snapshot);

  txn::Store& store_;
  const std::int32_t pid_;
  bool has_temporary_ = false;
};

// The sole use of a slot, for as long as this lives.
class SlotClaim {
 public:
  // Throws as txn::Slots::perform() does.
  SlotClaim(SlotUser& user, const std::string& name);
  SlotClaim(const SlotClaim&) = delete;
  SlotClaim& operator=(const SlotClaim&) = delete;
  ~SlotClaim();

  const txn::Slot& slot() const { return slot_; }

  // `last_sent` is the last commit that the consumer has been sent.
  void confirm(Lsn confirmed, Lsn restart, Lsn last_sent);
  // Call at least once a second. Throws if the slot is lost or has passed to another user. It goes
  // on quietly while there is no primary.
  void renew_if_due();
  // Returns once the progress is saved. The destructor does the same, but keeps quiet if it fails.
  void release();

 private:
  friend class SlotUser;

  SlotClaim(SlotUser& user, const txn::SlotRequest& first);

  txn::Slots& slots_;
  const std::int32_t pid_;
  const txn::SlotReply first_reply_;
  txn::Slot slot_;
  Lsn last_sent_{};
  Lsn reported_;
  Lsn logged_;
  Deadline renewed_at_ = Clock::now();
  bool released_ = false;
};

}  // namespace baton::stream
