// Fills the cache ahead of need, from a list of hot pages (hot_pages.h). Thread-safe. It only loads
// pages, as any task may, and slows down while commits suffer (io/repair_pace.h).
//
// After a start the list is the node's own, which it saves as it runs. A page server then goes on
// with its other pages, in order and in large requests. Loans would fill its cache too, but with
// one disk read for each, under their borrowers' locks.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <thread>

#include "io/background.h"
#include "pages/buffer_pool.h"
#include "pages/hot_pages.h"

namespace baton::pages {

class Warmer {
 public:
  // Gives a stretch's list, or nothing to end the sweep.
  using Source = std::function<std::optional<HotPages>(std::size_t stretch)>;

  // One pass over a pool's lists: first the hot pages, and then the others while frames are free.
  struct Sweep {
    Source source;
    // Of this pool. So much is kept for the hot pages, even if others have to leave.
    double share = 0;
    // Otherwise it replaces the pool's pages no faster than once in ten minutes.
    bool is_hurried = false;
    // Called between batches, with how many pages it has read. False ends the sweep.
    std::function<bool(std::uint64_t)> go_on;
  };

  Warmer(Frames& frames, BufferPool& pool, const LocalStore& local, const log::Log& log,
         Tally& tally, const StorageOptions& options);
  ~Warmer() { stop(); }

  // Begins the work that follows a start, once pages can be borrowed.
  void start();
  // Ends that for good, and waits for its thread.
  void stop();
  // Whether that has yet to read its list. It says so for at most a minute after recovery.
  bool is_reloading() const { return Clock::now() < reloading_until_.load(); }

  // A smaller cache fills in moments by being used, and none of this is done for it.
  bool is_worthwhile() const;
  // This pool's own list. Never waits.
  HotPages list(std::size_t stretch) const;
  // Blocks the thread, whose reads rank last from then on. Returns whether it got to the end.
  // Throws SqlError if pages must be borrowed and are not to be had.
  bool sweep(const Sweep& sweep);

 private:
  class Pass;

  void run();
  void reload();
  void read_stored_pages();
  // Returns false once it has been stopped.
  bool pause(Duration time);

  Frames& frames_;
  BufferPool& pool_;
  const LocalStore& local_;
  const log::Log& log_;
  Tally& tally_;
  const bool keeps_list_;
  const bool began_empty_;
  HotPageFiles files_;  // Used by thread_ alone.
  std::atomic<Deadline> reloading_until_{};
  std::atomic<bool> stopping_ = false;
  io::Doorbell doorbell_;
  std::jthread thread_;
};

}  // namespace baton::pages
