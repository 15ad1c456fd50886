// Brings stored pages into the pool. Thread-safe.
//
// A read holds no frame, latch or lock, so it can be given up at any time and nobody waits behind
// it. Two tasks may read one page at once, and the second to finish drops its copy.
//
// Invariant: a page enters the pool with every change that has been queued for it. Its frame goes
// into the table, latched, *before* its queue is copied, and a change is queued only while the
// table has no frame for the page, or by the holder of that frame's claim. If the page or its
// bundle was written during the read, its place has changed, and the copy is dropped.
#pragma once

#include <span>
#include <string_view>

#include "io/batch.h"
#include "pages/borrower.h"
#include "pages/evictor.h"
#include "pages/local_store.h"
#include "pages/place_reads.h"

namespace baton::pages {

class Loader {
 public:
  Loader(Frames& frames, Evictor& evictor, LocalStore& store, Borrower& borrower, Tally& tally)
      : frames_(frames), evictor_(evictor), store_(store), borrower_(borrower), tally_(tally) {}

  // Starts on those that are absent, each of which enters the pool as its read ends. One that is
  // damaged, or finds no free frame, is left for load(). A peer is asked for one that is lacking.
  io::Reads start(std::span<const PageId> pages, io::Need need);
  // Gives what the format packed of each page and its queued changes, as they were at one moment
  // since this call. It runs as in io::Reads, and leaves out any that is not easily had.
  using OnPassing = absl::AnyInvocable<void(std::size_t index, std::string_view packed,
                                            std::string_view changes)>;
  io::Reads start_passing(std::span<const PageId> pages, OnPassing on_passing);
  void wait(io::Reads& reads, runtime::Interruptible interruptible);

  // Returns the page's frame, latched, or null if the caller should look again. Throws SqlError if
  // the page is damaged and no peer can stand in.
  Frame* load(PageId page, Form form, runtime::Interruptible interruptible);

 private:
  enum class OnDamage : bool { kGiveUp, kFindOut };

  bool lacks(PageId page) const { return borrower_.holdings().lacks(page); }
  void count(PlaceBytes bytes);
  bool install(Frame& frame, PageId page, const LocalStore::Place& place, PlaceBytes bytes,
               Form form, OnDamage on_damage);
  bool read_again(Frame& frame, PageId page);

  Frames& frames_;
  Evictor& evictor_;
  LocalStore& store_;
  Borrower& borrower_;
  Tally& tally_;
};

}  // namespace baton::pages
