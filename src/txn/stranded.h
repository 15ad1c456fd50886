// The rollbacks that a damaged page keeps from ending. Thread-safe.
//
// Such a transaction has undone all that it can, and has noted the rest (undo_debts.h). It stays
// unfinished, so nobody sees what it wrote, but the floor passes it. Whoever needs one of its rows
// gets XX001 and does not wait. It ends once the page reads well again, or its table is gone.
#pragma once

#include <list>
#include <stop_token>

#include "txn/core.h"
#include "txn/undo_debts.h"

namespace baton::txn {

class Stranded {
 public:
  explicit Stranded(Core& core) : core_(core) {}

  // As undo_page(), but what damage is in the way of becomes a debt. `first` is the first page that
  // may have one of the writer's versions.
  void undo_or_owe(TxnId writer, tree::VersionPageNumber page, tree::VersionPageNumber first);
  // Takes over a writer that has debts, or whom the log has as stranded already.
  enum class Logged : bool { kNo, kYes };
  void adopt(Participant& writer, Logged logged);

  // Tries each debt once, and returns how long to pause. For one thread. Throws SqlError if a page
  // is out of reach.
  Duration settle(const std::stop_token& stop);
  static Duration pause_after(Duration last_try);

  // A damaged page of versions may read well again, so from here on they should be kept.
  tree::VersionPageNumber first_wanted_page();

 private:
  struct Debtor {
    Participant participant;
    std::atomic<tree::VersionPageNumber> first_wanted = 0;  // All, until its debts have been read.
  };

  bool pay(Debtor& debtor, const std::stop_token& stop);
  bool search(TxnId writer, const std::stop_token& stop);
  bool search_tree(TxnId writer, TreeId tree, const std::stop_token& stop);
  bool undo_row(TxnId writer, const UndoDebts::Row& row);
  void check_running(const std::stop_token& stop) const;

  Core& core_;
  runtime::Mutex mutex_;
  std::list<Debtor> debtors_ GUARDED_BY_LOCK(mutex_);  // Only settle() removes any.
};

}  // namespace baton::txn
