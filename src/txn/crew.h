// Threads that apply records to tree pages in parallel, each to the pages with its share of numbers.
// A record of several pages is applied by the last of its workers to reach it.
#pragma once

#include <array>
#include <atomic>
#include <barrier>
#include <deque>
#include <span>
#include <thread>
#include <vector>

#include "txn/lookahead.h"

namespace baton::txn {

class Crew {
 public:
  static constexpr std::size_t kWorkers = 3;

  explicit Crew(tree::Forest& forest);
  ~Crew();

  void start(std::span<const log::Record> records);
  // A leaf must not point to a version that is not there yet.
  void versions_reach(Lsn position) { versions_.store(position, std::memory_order_release); }
  void finish() { barrier_.arrive_and_wait(); }

 private:
  struct Share {
    std::vector<log::Record> records;
    std::vector<std::atomic<int>*> meetings;
  };

  void work(Share& share);

  tree::Forest& forest_;
  std::array<Share, kWorkers> shares_;
  std::deque<std::atomic<int>> meetings_;  // Workers still to arrive, or -1 once applied.
  alignas(kCacheLineBytes) std::atomic<Lsn> versions_{};
  alignas(kCacheLineBytes) std::barrier<> barrier_{kWorkers + 1};
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace baton::txn
