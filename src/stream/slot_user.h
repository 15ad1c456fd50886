// One session's dealings with slots. Its temporary ones go when it does. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <utility>

#include "txn/slots.h"
#include "txn/store.h"
#include "txn/transaction.h"

namespace baton::stream {

class SlotClaim;

// What a consumer says that it has.
struct ConsumersWord {
  Lsn number{};  // Of its last commit, or any later one that it was told. Zero if it says nothing.
  bool confirms = false;           // It is moving the slot there.
  bool leaves_out_copies = false;  // It may have later commits too, from a copy of a table.
};

class SlotUser {
 public:
  // While it lives a commit consumes nothing, since rows that were read have yet to be worked on.
  class [[nodiscard]] Unfinished {
   public:
    explicit Unfinished(SlotUser& user) : user_(user) { ++user.unfinished_; }
    Unfinished(const Unfinished&) = delete;
    Unfinished& operator=(const Unfinished&) = delete;
    ~Unfinished() { --user_.unfinished_; }

   private:
    SlotUser& user_;
  };

  SlotUser(txn::Store& store, std::int32_t pid) : store_(store), pid_(pid) {}
  SlotUser(const SlotUser&) = delete;
  SlotUser& operator=(const SlotUser&) = delete;
  ~SlotUser();

  txn::Store& store() const { return store_; }

  // Waits for the writers that are open now, then calls `take_snapshot`, which returns the new
  // snapshot's position. The slot gives exactly the commits that this snapshot lacks.
  // The wait is `waiter`'s, as for a lock.
  Lsn create(const std::string& name, bool temporary, txn::Transaction& waiter,
             absl::FunctionRef<Lsn()> take_snapshot);
  // With `wait`, a slot that is in use is dropped once it is free.
  void drop(const std::string& name, bool wait);

  // What a statement has read from slots counts as consumed only once the statement has succeeded.
  // Neither throws: progress that cannot be saved only means that those commits come again.
  void keep_progress() { release_held(true); }
  void discard_progress() { release_held(false); }
  // Progress that is not yet kept follows its transaction, as when a function handles an error or a
  // procedure commits.
  using Mark = std::map<Lsn, txn::SlotRequest>;
  Mark mark() const { return held_; }
  void rollback_to(const Mark& mark);
  void end_transaction(bool committed) {
    if (!committed || unfinished_ == 0) {
      release_held(committed);
    }
  }
  // How far a reader that has yet to hand over has come.
  struct Given {
    Lsn slot{};    // Its ID.
    Lsn commit{};  // The last one that it has returned whole.
    Lsn restart{};
  };
  void note_given(const Given& given) {
    given_ = given;
    if (all_given != nullptr) {
      all_given->push_back(given);
    }
  }
  std::deque<Given>* all_given = nullptr;                   // If set, it gets each.
  Given take_given() { return std::exchange(given_, {}); }  // All zero if there is no news.
  // Undoes the slot's progress since the mark, as far as that goes beyond `kept`.
  void give_back(const Mark& mark, const Given& kept);
  std::uint64_t reads() const { return reads_; }  // That have been handed over, ever.
  // Whether a slot has been made, moved or dropped since the last call. No error could undo that.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  friend class SlotClaim;

  Lsn make_ready(SlotClaim& claim, txn::Transaction& waiter,
                 absl::FunctionRef<Lsn()> take_snapshot);
  void release_held(bool with_progress);

  txn::Store& store_;
  const std::int32_t pid_;
  bool has_temporary_ = false;
  bool has_news_ = false;
  int unfinished_ = 0;
  std::uint64_t reads_ = 0;
  Given given_;
  std::map<Lsn, txn::SlotRequest> held_;  // By ID: the releases of claims that were handed over.
};

// The sole use of a slot, for as long as this lives.
class SlotClaim {
 public:
  // Throws as txn::Slots::perform() does. A slot that is in doubt is granted only if `word` lifts
  // the doubt.
  SlotClaim(SlotUser& user, const std::string& name, const ConsumersWord& word = {});
  SlotClaim(const SlotClaim&) = delete;
  SlotClaim& operator=(const SlotClaim&) = delete;
  ~SlotClaim();

  const txn::Slot& slot() const { return slot_; }
  bool has_lifted_doubt() const { return proof_ == txn::SlotRequest::Proof::kChecked; }
  // On the primary, when this began.
  Lsn saved() const { return first_reply_.saved; }

  // Throws 08006 if commits have been given up since this began. Call once a read has its limit.
  void require_same_log() const;
  // `last_sent` is the last commit that the consumer has been sent.
  void confirm(Lsn confirmed, Lsn restart, Lsn last_sent);
  // Call at least once a second. Throws if the slot is lost or has passed to another user. It goes
  // on quietly while there is no primary, but not beside one that it cannot reach.
  void renew_if_due();
  // For a stream with nothing left to send. Throws 08006 once no primary has been reached for
  // longer than a failover takes, since another node may have commits that this one will never get.
  // So too if this node's log has stood still behind the primary's for as long.
  void require_primary_lately();
  // Before a stream starts, so that its consumer can try another host. Throws 08006 if this node's
  // log is behind the primary's, and does not soon move.
  void require_moving_log() const;
  // Returns once the progress is saved. The destructor does the same, but keeps quiet if it fails.
  void release();
  // In place of release(): the user keeps the claim, and this progress, until its statement ends.
  void hand_over(Lsn confirmed, Lsn restart, Lsn last_given);
  // Up to where the user has had the commits, handed-over progress included.
  Lsn consumed() const;

 private:
  friend class SlotUser;

  SlotClaim(SlotUser& user, txn::SlotRequest first);

  void lift_doubt(const ConsumersWord& word);
  bool lies_between_commits(Lsn position);
  txn::SlotRequest request(txn::SlotRequest::Kind kind) const;
  bool try_to_renew();
  bool may_have_passed_on();

  SlotUser& user_;
  txn::Slots& slots_;
  const std::int32_t pid_;
  Deadline granted_at_ = Clock::now();  // When the last request that succeeded was sent.
  Lsn saved_in_time_;                   // The log's end when that claim was last seen to hold.
  const Epoch loss_;
  txn::SlotRequest::Proof proof_;
  const txn::SlotReply first_reply_;
  txn::Slot slot_;
  Lsn primarys_saved_ = first_reply_.saved;
  Lsn own_saved_{};
  Deadline log_moved_at_{};  // Or had nothing to take.
  Lsn last_sent_{};
  Lsn next_delivered_{};  // A commit that was sent, and may not have been confirmed yet.
  Lsn reported_;
  Lsn logged_;
  Deadline renewed_at_ = Clock::now();
  bool released_ = false;
};

}  // namespace baton::stream
