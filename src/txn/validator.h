// What a serializable writer has read, and the check that no commit has changed that since.
//
// Invariant: at the position of its watch, all that the transaction has read was the newest.
//
// A read that a lock protects, such as a constraint's check, needs no validation while the lock is
// held. So those are kept apart, and count only once a rollback to a savepoint may have freed it.
//
// Several tasks may call note() at once, while the transaction does nothing else.
#pragma once

#include <algorithm>
#include <functional>

#include "base/spin_lock.h"
#include "txn/dependencies.h"
#include "txn/read_set.h"
#include "txn/recent_writes.h"
#include "txn/snapshot.h"

namespace baton::txn {

struct Core;

class Validator {
 public:
  // `check_schema` is as in Transaction::set_schema_check(). The arguments must outlive it.
  Validator(Core& core, Dependencies& dependencies, const std::function<Lsn()>& check_schema);

  // For each transaction. end() follows.
  void begin();

  void note(const KeySpan& span, ReadUse use);
  // It has replaced the very version that its snapshot has, so no commit has changed the key since.
  void note_changed(TreeId tree, std::string_view key) { statement_.forget(tree, key); }
  // SKIP LOCKED has passed over the row, so nothing rests on what it was.
  void note_skipped(TreeId tree, std::string_view key) { statement_.cut_out(tree, key); }
  // It has locked a newer version of the key than its snapshot has. Returns whether that may take
  // the place of the statement's one read of it.
  bool replace_read(TreeId tree, std::string_view key);
  // It has read the catalog of that version.
  void note_schema(Lsn version, ReadUse use);
  // It has read what it did not record, so any key conflicts.
  void note_everything() { reads_everything_ = true; }
  // It has rolled back to a savepoint, and so lost the locks on what it wrote or checked.
  void note_locks_lost(WriteSet& written);
  // Whether it has used what is newer than its snapshot.
  bool is_ahead() {
    if (lost_at_) [[unlikely]] {
      judge_lost_reads();
    }
    return is_ahead_ || schemas_.are_several();
  }

  // The client may know of all that has been read so far.
  void begin_statement();
  // Whether the running statement, but none before it, has met what is newer than the snapshot.
  bool is_statement_behind() const;
  // The running statement has been undone, and the client knows nothing of it.
  void forget_statement();

  // Begins to watch at the appended end, unless it does already.
  void start();
  // Begins to watch at an imported snapshot.
  void start_at(const Snapshot& imported);
  // Sets `appended` to the snapshot at the appended end, and goes on from there. Returns false, and
  // stays where it is, if a read is no longer the newest, or if the schema is not `schema_version`.
  bool move_to_end(Snapshot& appended, std::optional<Lsn> schema_version);

  // Throws 40001 if a row that it has read is no longer the newest. While it is ahead, so it does
  // for a definition.
  void require_current();
  // The same for all that it has read, just before a commit. Only a commit or end() may follow.
  void prepare_commit();
  // Finishes that check under the commit mutex. If it fails, prepare_commit() again.
  bool allows_commit(Lsn schema_version);

  void end();

 private:
  using Found = RecentWrites::Watch::Found;

  struct Versions {
    void add(const Versions& more) {
      least = std::min(least, more.least);
      greatest = std::max(greatest, more.greatest);
    }
    bool are_several() const { return least < greatest; }

    Lsn least{UINT64_MAX};
    Lsn greatest{};
  };

  bool has_reads() const {
    return !earlier_.empty() || !statement_.empty() || !lost_.empty() || reads_everything_;
  }
  void judge_lost_reads();
  bool conflicts(std::string_view written) const;
  void require_nothing(Found found) const;

  Core& core_;
  Dependencies& dependencies_;
  const std::function<Lsn()>& check_schema_;
  RecentWrites::Watch watch_;
  Lsn schema_version_{};  // Its reads of the catalog hold up to this.
  Versions schemas_;      // Of the catalogs that it has read, its snapshot's included.
  Versions schemas_under_locks_;
  bool is_ahead_ = false;
  bool reads_everything_ = false;
  std::optional<Lsn> lost_at_;  // No later commit is among what `lost_` has read. None once judged.

  PlainSpinLock noting_;
  ReadSet earlier_;
  ReadSet statement_;
  ReadSet under_locks_;
  ReadSet lost_;  // Was under locks until the running statement rolled back to a savepoint.
};

}  // namespace baton::txn
