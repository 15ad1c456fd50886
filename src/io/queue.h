// One thread's requests: those at the disk, and the batches that wait for room there. Private to
// this layer.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/spin_lock.h"
#include "io/asker.h"
#include "io/batch.h"
#include "io/device.h"
#include "io/disk_budget.h"
#include "io/memory.h"
#include "runtime/poller.h"

namespace baton::io {

class Queue;

inline Rank rank_of(Asker asker) {
  return asker == Asker::kShortWork ? Rank::kPressing : Rank::kPatient;
}

// All but the last two fields belong to the queue's thread.
struct BatchState {
  const Queue* queue;
  Asker asker;
  bool is_hurried;
  bool is_urgent;           // Its reader holds a lock.
  bool goes_first = false;  // It is urgent, or has been passed often enough.
  int times_passed = 0;
  Deadline waits_since{};  // Long work is served in this order.
  std::vector<Request> requests;
  Reads::OnRead on_done;  // For a write too.
  std::size_t started = 0;
  std::size_t finished = 0;
  runtime::Task* waiter = nullptr;

  SpinLock lock;  // Held while the files or on_done are in use.
  bool abandoned GUARDED_BY_LOCK(lock) = false;

  bool is_done() const { return finished == requests.size(); }
};

class Queue final : public runtime::Poller {
 public:
  enum class Interface { kBest, kAio, kBlocking };

  static Queue& of_this_thread();
  // For tests, which must reach every interface. It binds the queues made from then on.
  static void use(Interface interface);

  Queue();
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue() override;

  void add(std::shared_ptr<BatchState> batch, Need need);
  bool poll(Deadline now, Next next) override;
  // For a plain thread. Returns once something may have finished.
  void block();

 private:
  // Deep enough to fill a disk from four workers.
  static constexpr unsigned kDepth = DiskBudget::kMostDepth;
  static constexpr unsigned kLargeSlots = 8;

  struct Slot {
    std::span<char> buffer;
    std::shared_ptr<BatchState> batch;
    std::size_t first = 0;  // Its requests in the batch.
    std::size_t end = 0;
    std::uint64_t offset = 0;
    std::size_t bytes = 0;
    Deadline began{};
  };
  struct Free {
    void operator()(char* memory) const { std::free(memory); }
  };

  // The batches of one Asker.
  struct Lines {
    std::array<std::deque<std::shared_ptr<BatchState>>, 2> waiting;  // By Need.
    unsigned turns = 0;

    bool has_waiting() const { return !waiting[0].empty() || !waiting[1].empty(); }
  };

  bool has_waiting() const {
    return lines_[0].has_waiting() || lines_[1].has_waiting() || lines_[2].has_waiting();
  }
  bool may_start(Asker asker, Deadline now) const;
  bool may_start(Deadline now) const {
    return may_start(Asker::kShortWork, now) || may_start(Asker::kLongWork, now) ||
           may_start(Asker::kBulkWork, now);
  }
  unsigned in_flight() const { return kDepth - free_small_.size() - free_large_.size(); }
  void start_what_fits(Deadline now);
  void lengthen(unsigned large_slot);
  void start_next(const std::shared_ptr<BatchState>& batch, Deadline now);
  unsigned take_slot(bool wants_large);
  void exchange(bool wait);
  void read_without_device();
  void finish(unsigned index, bool succeeded);

  const int doorbell_;
  const std::unique_ptr<char, Free> memory_;
  std::optional<Mapping> long_buffers_;
  std::uint64_t reads_cut_short_ = 0;
  std::array<Slot, kDepth> slots_;
  std::vector<unsigned> free_small_;
  std::vector<unsigned> free_large_;
  const std::unique_ptr<Device> device_;
  std::vector<unsigned> without_device_;  // Slots whose reads this thread makes itself.

  std::array<Lines, kAskers> lines_;     // By Asker.
  std::array<unsigned, 2> in_flight_{};  // By Rank, without those that are unhurried.
  unsigned turns_ = 0;
  bool must_start_soon_ = false;  // A batch that waits is hurried, or has found no room.
  Deadline last_exchange_;
};

}  // namespace baton::io
