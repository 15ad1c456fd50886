// Keeps some frames free, by the clock algorithm, so that a miss seldom waits for a write.
// Thread-safe. It passes over pages with unsaved changes.
//
// A page earns credit by being used again in a later turn, and far more by being changed again:
// losing such a page costs a write, and then a read that replay or a writer has to wait for. So a
// scan's pages, and those that are filled once and left, go first.
#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <thread>

#include "log/background.h"
#include "log/log.h"
#include "pages/frames.h"
#include "pages/page_store.h"
#include "pages/write_batch.h"

namespace baton::pages {

class Evictor {
 public:
  Evictor(Frames& frames, PageStore& store, log::Log& log);
  ~Evictor();

  // Returns a latched frame with no page. Evicts one itself if it has to, or waits until it can.
  Frame& take_frame();
  // The same for a background thread, but it gives up where that would wait for the log.
  Frame* try_take_frame();

  // Sets the credit of a frame that has just been given a page.
  enum class Origin : bool { kStored, kCreated };
  static void welcome(Frame& frame, Origin origin);

  // Frees the frame unless it is dirty or in use.
  bool try_free(Frame& frame);

  // How many tree pages it has had to write.
  std::uint64_t tree_pages_written() const { return tree_pages_written_.load(); }

  // At shutdown the log may never be saved. From now on, a pool with nothing else to evict writes
  // unsaved pages. The store must not commit after that, so they are gone at the next start.
  void allow_spilling() { may_spill_.store(true); }
  bool has_spilled() const { return spilled_.load(); }

 private:
  struct Sweeper {
    log::Doorbell doorbell;
    std::jthread thread;
  };

  void run(log::Doorbell& doorbell);
  Frame* take_if_free();
  void evict_or_wait();
  std::size_t evict(WriteBatch& batch, std::size_t wanted, Lsn limit);

  Frames& frames_;
  PageStore& store_;
  log::Log& log_;
  const std::size_t reserve_;  // Free frames to keep.
  std::atomic<std::size_t> hand_ = 0;
  std::atomic<std::uint64_t> tree_pages_written_ = 0;
  std::atomic<bool> may_spill_ = false;
  std::atomic<bool> spilled_ = false;
  std::atomic<bool> stopping_ = false;
  std::deque<Sweeper> sweepers_;
};

}  // namespace baton::pages
