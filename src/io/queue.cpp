#include "io/queue.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "base/ids.h"
#include "io/long_reads.h"
#include "io/traffic.h"
#include "runtime/worker.h"

namespace baton::io {
namespace {

constexpr std::size_t kSmallBytes = kMostReadBytes + kBlockBytes;
constexpr std::size_t kLargeBytes = 64 << 10;
constexpr std::size_t kHugePageBytes = 2 << 20;
// Reading this much that nobody wants costs less than another request. It spans a leaf or two that
// are cached, or have moved.
constexpr std::uint64_t kLongestGap = 5 * kBlockBytes;
// A busy worker lets requests and results gather for this long, to share the system call.
constexpr Duration kGathering = std::chrono::microseconds(40);

std::atomic<Queue::Interface> chosen_interface = Queue::Interface::kBest;
std::atomic<std::int64_t> huge_pages_left = 0;

std::unique_ptr<Device> open_device(unsigned depth, int doorbell) {
  using enum Queue::Interface;
  const Queue::Interface chosen = chosen_interface;
  std::unique_ptr<Device> device = chosen == kBest ? open_uring(depth, doorbell) : nullptr;
  if (device || chosen == kBlocking) {
    return device;
  }
  device = open_aio(depth, doorbell);
  if (!device) {
    static std::once_flag warned;
    std::call_once(warned, [] {
      spdlog::warn("reads from disk will be slow: allow io_uring, or raise fs.aio-max-nr");
    });
  }
  return device;
}

// Whether one read, from `start` on and with room for so many bytes, can serve both.
bool joins(const Request& before, const Request& next, std::uint64_t start, std::size_t room) {
  return next.to_write == nullptr && next.file == before.file && next.offset >= before.offset &&
         next.offset <= before.offset + before.bytes + kLongestGap &&
         next.offset + next.bytes <= start + room;
}

}  // namespace

Queue& Queue::of_this_thread() {
  thread_local Queue queue;
  return queue;
}

void Queue::use(Interface interface) { chosen_interface = interface; }

void allow_long_reads(std::size_t memory_bytes) {
  huge_pages_left = static_cast<std::int64_t>(memory_bytes / kHugePageBytes);
}

Queue::Queue()
    : doorbell_(runtime::attach_to_worker(*this)),
      memory_(static_cast<char*>(std::aligned_alloc(
          kBlockBytes, kLargeSlots * kLargeBytes + (kDepth - kLargeSlots) * kSmallBytes))),
      device_(open_device(kDepth, doorbell_)) {
  char* next = memory_.get();
  for (unsigned index = 0; index < kDepth; ++index) {
    const bool large = index < kLargeSlots;
    slots_[index].buffer = {next, large ? kLargeBytes : kSmallBytes};
    next += slots_[index].buffer.size();
    (large ? free_large_ : free_small_).push_back(index);
  }
}

// The kernel may still be filling buffers for batches that were given up. The rest are given up
// now, since their callbacks may use thread-local objects that are gone.
Queue::~Queue() {
  for (const Slot& slot : slots_) {
    if (slot.batch) {
      const std::scoped_lock lock(slot.batch->lock);
      slot.batch->abandoned = true;
    }
  }
  while (in_flight() > without_device_.size()) {
    exchange(true);
  }
}

void Queue::add(std::shared_ptr<BatchState> batch, Need need) {
  constexpr int kMostPasses = 8;
  auto& line = lines_[raw(batch->asker)].waiting[raw(need)];
  must_start_soon_ = must_start_soon_ || batch->is_hurried;
  const auto place = batch->goes_first ? std::ranges::find(line, false, &BatchState::goes_first)
                                       : std::ranges::upper_bound(line, batch->waits_since, {},
                                                                  &BatchState::waits_since);
  if (batch->goes_first && place != line.end()) {
    (*place)->goes_first = ++(*place)->times_passed == kMostPasses;
  }
  line.insert(place, std::move(batch));
  if (doorbell_ < 0) {
    start_what_fits(Clock::now());
    exchange(false);
  }
}

bool Queue::poll(Deadline now, Next next) {
  const auto is_hurried = [this] { return must_start_soon_ || in_flight_[0] + in_flight_[1] > 0; };
  const bool idle = next == Next::kNap || next == Next::kSleep;
  if ((next == Next::kRestOfRound && !is_hurried()) || (in_flight() == 0 && !has_waiting()) ||
      (!idle && now - last_exchange_ < kGathering)) {
    return false;
  }
  start_what_fits(now);
  must_start_soon_ = has_waiting();
  if (device_) {
    device_->set_ringing(next == Next::kSleep || (idle && is_hurried()));
  }
  exchange(false);
  // Results have made room. They do not get a second round, or fibers might never run.
  if (idle && (!without_device_.empty() || may_start(now))) {
    eventfd_write(doorbell_, 1);
  }
  last_exchange_ = Clock::now();
  return true;
}

void Queue::block() {
  start_what_fits(Clock::now());
  exchange(in_flight() > 0 && without_device_.empty());
  if (!without_device_.empty()) {
    std::this_thread::yield();
  }
}

bool Queue::may_start(Asker asker, Deadline now) const {
  const Lines& lines = lines_[raw(asker)];
  const Rank rank = rank_of(asker);
  const DiskBudget& budget = DiskBudget::of_this_node();
  return lines.has_waiting() && in_flight() < kDepth &&
         in_flight_[raw(rank)] < (runtime::Worker::current() != nullptr
                                      ? budget.depth_for_sessions(rank, now)
                                      : budget.depth(rank, now));
}

// Whoever has nothing to start passes its turn on. Reading ahead gets every fourth of its asker's.
void Queue::start_what_fits(Deadline now) {
  using enum Asker;
  static constexpr std::array kTurns{kShortWork, kLongWork,  kBulkWork, kShortWork,
                                     kLongWork,  kShortWork, kLongWork, kBulkWork};
  while (may_start(now)) {
    const Asker asker = kTurns[turns_++ % kTurns.size()];
    if (!may_start(asker, now)) {
      continue;
    }
    Lines& lines = lines_[raw(asker)];
    auto& [awaited, ahead] = lines.waiting;
    auto& line = awaited.empty() || (!ahead.empty() && ++lines.turns % 4 == 0) ? ahead : awaited;
    const std::shared_ptr<BatchState> batch = line.front();
    const std::scoped_lock lock(batch->lock);
    if (!batch->abandoned) {
      start_next(batch, now);
    }
    if (batch->abandoned || batch->started == batch->requests.size()) {
      line.pop_front();
    }
  }
}

unsigned Queue::take_slot(bool wants_large) {
  auto& from =
      free_small_.empty() || (wants_large && !free_large_.empty()) ? free_large_ : free_small_;
  const unsigned index = from.back();
  from.pop_back();
  return index;
}

void Queue::lengthen(unsigned large_slot) {
  constexpr std::size_t kBytes = kHugePageBytes / kLargeSlots;
  void* start = long_buffers_->data();
  std::size_t room = long_buffers_->size();
  std::align(kHugePageBytes, kHugePageBytes, start, room);
  slots_[large_slot].buffer = {static_cast<char*>(start) + large_slot * kBytes, kBytes};
}

void Queue::start_next(const std::shared_ptr<BatchState>& batch, Deadline now) {
  constexpr unsigned kReadsOfAScan = 256;
  const std::vector<Request>& requests = batch->requests;
  const std::size_t first = batch->started;
  const Request& request = requests[first];
  const bool writes = request.to_write != nullptr;
  const std::uint64_t unit = request.file->can_read_sectors() ? kSectorBytes : kBlockBytes;
  const std::uint64_t start = writes ? request.offset : request.offset / unit * unit;
  const auto joins_next = [&](std::size_t next, std::size_t room) {
    return next < requests.size() && joins(requests[next - 1], requests[next], start, room);
  };
  const unsigned index = take_slot(joins_next(first + 1, kLargeBytes));
  in_flight_[raw(rank_of(batch->asker))] += batch->is_hurried ? 1 : 0;
  Slot& slot = slots_[index];
  if (long_buffers_ && index < kLargeSlots) {
    lengthen(index);
  }
  // A sync waits for the bytes before it, however few the requests.
  const std::size_t room =
      slot.buffer.size() <= kLargeBytes || DiskBudget::of_this_node().allows_long_reads(now)
          ? slot.buffer.size()
          : kLargeBytes;
  std::uint64_t end = request.offset + request.bytes;
  for (++batch->started; joins_next(batch->started, room); ++batch->started) {
    end = std::max(end, requests[batch->started].offset + requests[batch->started].bytes);
  }
  const bool is_cut_short = doorbell_ >= 0 && joins_next(batch->started, 2 * room);
  reads_cut_short_ += is_cut_short ? 1 : 0;
  if (is_cut_short && reads_cut_short_ == kReadsOfAScan && huge_pages_left.fetch_sub(1) > 0) {
    long_buffers_.emplace(2 * kHugePageBytes, Mapping::HugePages::kYes);
  }
  end = writes ? end : (end + unit - 1) / unit * unit;
  slot = {slot.buffer, batch, first, batch->started, start, end - start, now};

  const int descriptor = request.file->descriptor();
  if (device_ || descriptor < 0) {  // Otherwise the file counts it, as a blocking call.
    constexpr std::array kReads{Traffic::kShortRead, Traffic::kLongRead, Traffic::kBulkRead};
    note_traffic(writes ? Traffic::kWrite : kReads[raw(batch->asker)], slot.bytes);
  }
  if (!device_ || descriptor < 0) {
    without_device_.push_back(index);
    return;
  }
  char* memory = writes ? const_cast<char*>(request.to_write) : slot.buffer.data();
  device_->add({index, descriptor, start, {memory, slot.bytes}, writes});
}

void Queue::exchange(bool wait) {
  if (device_) {
    device_->exchange(wait, [this](unsigned index, std::int64_t result) {
      finish(index, result == static_cast<std::int64_t>(slots_[index].bytes));
    });
  }
  read_without_device();
}

// A write is reported as failed, and its caller then makes it.
void Queue::read_without_device() {
  for (const unsigned index : std::exchange(without_device_, {})) {
    Slot& slot = slots_[index];
    const Request& request = slot.batch->requests[slot.first];
    std::unique_lock lock(slot.batch->lock);
    bool succeeded = !slot.batch->abandoned && request.to_write == nullptr;
    if (succeeded && !request.file->is_ready_to_read()) {
      without_device_.push_back(index);
      continue;
    }
    try {
      if (succeeded) {
        request.file->read(slot.offset, slot.buffer.first(slot.bytes));
      }
    } catch (const SqlError&) {
      succeeded = false;
    }
    lock.unlock();
    finish(index, succeeded);
  }
}

void Queue::finish(unsigned index, bool succeeded) {
  Slot& slot = slots_[index];
  const std::shared_ptr<BatchState> batch = std::move(slot.batch);
  {
    const std::scoped_lock lock(batch->lock);
    for (std::size_t each = slot.first; each < slot.end && !batch->abandoned; ++each) {
      const Request& request = batch->requests[each];
      const char* bytes = request.to_write != nullptr
                              ? request.to_write
                              : slot.buffer.data() + (request.offset - slot.offset);
      batch->on_done(each, {bytes, succeeded ? request.bytes : 0});
    }
  }
  if (batch->is_urgent) {
    const Deadline now = Clock::now();
    DiskBudget::of_this_node().note_urgent_read(now - slot.began, now);
  }
  in_flight_[raw(rank_of(batch->asker))] -= batch->is_hurried ? 1 : 0;
  batch->finished += slot.end - slot.first;
  if (batch->is_done() && batch->waiter != nullptr) {
    batch->waiter->unpark();
  }
  (index < kLargeSlots ? free_large_ : free_small_).push_back(index);
}

}  // namespace baton::io
