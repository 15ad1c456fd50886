// Reads a page server's pages into its empty cache after a start, in order and in large requests.
// Loans would fill it too, but with one disk read for each, under their borrowers' locks.
//
// It stops before anything would have to be evicted. It only loads pages, as any task may.
#pragma once

#include <thread>

#include "pages/buffer_pool.h"

namespace baton::pages {

class Warmer {
 public:
  Warmer(const Frames& frames, BufferPool& pool, const LocalStore& local, Tally& tally)
      : frames_(frames), pool_(pool), local_(local), tally_(tally) {}
  ~Warmer() { stopping_ = true; }

  // Does nothing for a cache so small that loans fill it in moments.
  void start();

 private:
  void run();

  const Frames& frames_;
  BufferPool& pool_;
  const LocalStore& local_;
  Tally& tally_;
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace baton::pages
