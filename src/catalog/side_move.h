// Moves the wide values of a table's existing rows apart, a range of keys at a time, while the
// table is in use. No row gets a new stamp or an old version, so no writer fails, and no trigger or
// change stream hears of it. Only on a primary, and only one for a table. Not thread-safe.
//
// Each range goes through these stages (models/side_move.pml). After each, it waits until the floor
// has passed a transaction that began later.
//
//   1. Copy    A transaction inserts the side entries. With no cell they mean nothing yet.
//   2. Strip   Every view now sees those. Each settled row (txn/quiet_changes.h) that its entry
//              still matches loses its values.
//   3. Wait    A statement that had read a row before that may have written it back whole, or
//   deleted
//              it, and left the entry. All those statements have now ended.
//   4. Sweep   So have their transactions, for every view. Entries with no cell are removed.
//
// While a move is under way, the side tree has a note of the keys that are left, under the bare
// prefix. Only then may an entry lack a cell.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "catalog/manager.h"
#include "txn/quiet_changes.h"
#include "txn/store.h"

namespace baton::catalog {

// Whether the view sees that note.
bool is_being_moved(const txn::View& view, const Table& table);

class SideMove {
 public:
  struct Keys {
    txn::KeyRange range() const { return {lower, upper}; }

    std::string lower;
    std::optional<std::string> upper;
  };

  // What an earlier move has left. Otherwise, where a sample finds rows whose wide values would
  // move, if those make an eighth of its bytes.
  static std::optional<Keys> find_work(Manager& manager, txn::Store& store, const txn::View& view,
                                       const Table& table);

  // It copies about `range_bytes` of rows in each step.
  SideMove(Manager& manager, txn::Store& store, const Table& table, Keys keys,
           std::size_t range_bytes);

  enum class Progress : std::uint8_t { kMade, kWaiting, kEnded };
  // Does a few milliseconds of work, and waits for no lock. It has also ended if the table has been
  // dropped or rewritten. After an error, only a new move can go on.
  //
  // Values are stored twice until their rows are stripped, which an old snapshot puts off. So it
  // has only a small share of `room` copied at a time. With none, it still strips what has been
  // copied.
  Progress step(std::uint64_t room);

  std::uint64_t rows_moved() const { return rows_moved_; }
  std::uint64_t rows_read() const { return rows_read_; }

 private:
  enum class Stage : std::uint8_t { kCopied, kStripped, kWaited, kSwept };
  struct Range {
    Keys keys;
    Stage stage = Stage::kCopied;
    std::optional<TxnId> awaited;  // Nothing until a transaction has followed its last stage.
  };
  struct Work;

  bool advance(Work& work);
  std::size_t most_ranges_copied(std::uint64_t room) const;
  // These take the next range. The second does only if it needs no copying.
  void copy_next(Work& work);
  bool take_up_next(Work& work);
  Keys read_next(Work& work, std::vector<txn::Entry>& entries);
  void add_range(Keys keys, std::optional<TxnId> awaited);
  void strip(Work& work, const Keys& keys);
  static bool sweep(Work& work, const Keys& keys);
  void write_note(Work& work) const;

  Manager& manager_;
  txn::Store& store_;
  const Oid table_;
  const TreeId tree_;
  const std::size_t range_bytes_;
  std::optional<Keys> uncopied_;
  const std::optional<std::string> upper_;
  bool may_have_copies_ahead_ = true;  // Of an earlier move.
  std::deque<Range> ranges_;           // In the order of their keys.
  std::uint64_t rows_moved_ = 0;
  std::uint64_t rows_read_ = 0;
};

}  // namespace baton::catalog
