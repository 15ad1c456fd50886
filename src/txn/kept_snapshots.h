// Keeps, finds and drops named snapshots, and finds those of past moments, from any node.
// Thread-safe.
//
// The primary decides everything, and a replica passes requests on to it, so no replica that lags
// takes a name for the snapshot that it once had. An answer leaves only once all that it rests on
// is saved, and a voter has confirmed that no other primary can have changed the name.
//
// After commits may have been given up, every older name is in doubt, since it may have been given
// to another snapshot in those. Its own is still kept, but can be imported only by its token.
//
// An error means that the request changed nothing. If that is not known, the error is 08007, which
// ends the session with no reply. Any call may throw 08006 if the primary stays out of reach.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/release.h"
#include "txn/kept_table.h"
#include "txn/shared_questions.h"
#include "txn/store.h"

namespace baton::txn {

class KeptSnapshots {
 public:
  // Carries a request to answer() on the primary, and returns the reply, or nothing if that node is
  // not the primary. Throws 08007 if the request may have arrived, and 08006 if it has not.
  using Forwarder = std::function<std::string(const std::string&)>;

  enum class State {
    kKept,
    kInDoubt,
    kLost,  // To the retention limit.
  };

  KeptSnapshots(Core& core, std::string_view encoded);

  KeptTable& table() { return table_; }

  // Returns the position of its record, which is saved. Keeping the same snapshot again sets a new
  // expiry. Throws 42710 if the name is another's, and 40001 if the floor has passed the snapshot.
  Lsn keep(std::string_view name, std::string_view token, std::uint32_t owner,
           std::chrono::microseconds lifetime);
  // The same result. `require_right` is given the owner, and throws if the caller may not drop it.
  // Throws 42704 if there is no such snapshot.
  Lsn drop(std::string_view name, const std::function<void(std::uint32_t)>& require_right);
  // Throws 22023 if the name is unknown, 42704 if it has ended, and 55000 if it is not
  // State::kKept.
  KeptSnapshot named(std::string_view name);
  std::string token_named(std::string_view name) { return named(name).token; }

  // Whether a kept snapshot, or the history, could be what holds cleanup back from that token.
  bool may_preserve(std::string_view token);
  // The token has an exporter on this node for as long as the result lives.
  std::shared_ptr<const void> note_exporter(const std::string& token);
  bool has_exporter(const std::string& token);

  // For a time in microseconds since 1970. Throws as RecentPast::snapshot_at().
  std::string token_at(std::int64_t time);

  // As far as this node has replayed.
  State state_of(const KeptSnapshot& kept) const;
  // One that this cluster takes, even if it was restored from the one that kept the snapshot.
  std::string token_of(const KeptSnapshot& kept) const;

  // Call once, as this node becomes the primary and before its floor can rise.
  void take_over(const Snapshot& newest);
  // On a primary: ends those whose time is up.
  void expire();
  void set_forwarder(Forwarder forwarder);
  std::string answer(std::string_view request);

 private:
  struct Request;
  struct Reply;

  Reply perform(const Request& request);
  Reply forward(const Request& request);
  Reply serve(const Request& request, Deadline deadline);
  Reply decide(const Request& request, Deadline deadline);
  void decide_to_keep(KeptSnapshot kept, std::int64_t lifetime, Deadline deadline);
  void arrange_versions_for(const Snapshot& snapshot);
  bool await_certainty(bool has_logged, Deadline deadline, runtime::Interruptible interruptible);

  Core& core_;
  KeptTable table_;
  SharedQuestions lookups_;
  runtime::Mutex mutex_;
  Forwarder forwarder_ GUARDED_BY_LOCK(mutex_);
  TxnId arranged_for_ GUARDED_BY_LOCK(mutex_){};  // The last such snapshot's horizon.
  SpinLock exports_lock_;
  std::multiset<std::string> exported_;  // Guarded by that.
};

struct KeptStatus {
  KeptSnapshot kept;
  KeptSnapshots::State state;
  std::uint64_t retained_bytes;
};

// By name, as far as this node has replayed. A primary lists what is not saved yet, too.
std::vector<KeptStatus> list_kept(Store& store, Store::Count count);

}  // namespace baton::txn
