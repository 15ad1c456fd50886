#include "sql/exec/sorter.h"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "runtime/heap.h"
#include "runtime/task.h"
#include "sql/exec/radix_sort.h"
#include "sql/exec/spill.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kMaxMergeWidth = 64;
constexpr std::size_t kMergeBytes = 16 << 20;
constexpr std::size_t kLeastMergeBytes = 1 << 20;
constexpr std::size_t kBlockBytes = 64 << 10;  // A merge holds a block or a record of each run.
constexpr std::size_t kMostBlocksInWrite = 8;
// Above this, picking the best records again and again costs more than sorting them all.
constexpr std::size_t kMaxKeptRecords = 100'000;
constexpr std::size_t kMinRecordsBetweenTrims = 32;
constexpr std::size_t kRecordsBetweenYields = 1024;

void write_record(SpillStream& run, std::string_view key, std::string_view value) {
  ByteWriter(run.out()).sized(key).sized(value);
  run.end_record();
}

class RunMerge {
 public:
  explicit RunMerge(std::vector<SpillStream> runs) : runs_(std::move(runs)) {
    for (SpillStream& run : runs_) {
      Head head{.run = &run};
      if (head.advance()) {
        heap_.push_back(head);
      }
    }
    std::ranges::sort(heap_, {}, [](const Head& head) { return head.entry.key; });
  }

  std::optional<txn::Entry> next() {
    if (std::exchange(started_, true) && !heap_.empty()) {
      if (!heap_.front().advance()) {
        heap_.front() = heap_.back();
        heap_.pop_back();
      }
      sift_down();
    }
    return heap_.empty() ? std::nullopt : std::optional(heap_.front().entry);
  }

 private:
  struct Head {
    bool advance() {
      if (!run->advance()) {
        return false;
      }
      entry.key = run->in().sized();
      entry.value = run->in().sized();
      return true;
    }

    SpillStream* run;
    txn::Entry entry;
  };

  void sift_down() {
    for (std::size_t parent = 0, child = 1; child < heap_.size(); child = 2 * parent + 1) {
      if (child + 1 < heap_.size() && heap_[child + 1].entry.key < heap_[child].entry.key) {
        ++child;
      }
      if (heap_[parent].entry.key <= heap_[child].entry.key) {
        return;
      }
      std::swap(heap_[parent], heap_[child]);
      parent = child;
    }
  }

  std::vector<SpillStream> runs_;
  std::vector<Head> heap_;
  bool started_ = false;
};

}  // namespace

class Sorter::Impl {
 public:
  Impl(Workspace& workspace, std::optional<std::size_t> keep, std::size_t parts)
      : workspace_(workspace),
        memory_(workspace, parts),
        keep_(keep && *keep <= kMaxKeptRecords ? std::max<std::size_t>(*keep, 1) : 0) {}

  void add(std::string_view key, std::string_view value) {
    if (has_cutoff_ && key >= cutoff_key_) {
      return;
    }
    const bool array_grows = entries_.size() == entries_.capacity();
    const std::size_t array_bytes = entries_.capacity() * sizeof(SortEntry) * (array_grows ? 2 : 1);
    if (!memory_.allows(records_.reserved_bytes() + array_bytes) && !entries_.empty()) {
      spill();
    }
    reserve_one_more(entries_);
    entries_.emplace_back(key, value, records_);
    if (keep_ != 0 && entries_.size() >= 2 * keep_ + kMinRecordsBetweenTrims) {
      trim();
    }
    pace();
  }

  std::optional<txn::Entry> cutoff() const {
    return has_cutoff_ ? std::optional(txn::Entry{cutoff_key_, cutoff_value_}) : std::nullopt;
  }

  void finish() {
    if (runs_.empty()) {
      radix_sort(entries_);
      return;
    }
    spill();
    entries_ = std::vector<SortEntry>();
    memory_.release();
    const std::size_t width = reserve_merge();
    while (runs_.size() > width) {
      RunMerge merge(take_runs(std::min(width, runs_.size() - width + 1)));
      SpillStream& run = start_run(width * kBlockBytes);
      while (const std::optional<txn::Entry> entry = merge.next()) {
        write_record(run, entry->key, entry->value);
        pace();
      }
      run.end_writing();
    }
    merge_.emplace(take_runs(width));
  }

  std::optional<txn::Entry> next() {
    pace();
    if (merge_) {
      return merge_->next();
    }
    if (position_ == entries_.size()) {
      return std::nullopt;
    }
    const SortEntry& entry = visit(position_++);
    return txn::Entry{entry.key(), entry.value()};
  }

 private:
  void pace() {
    if (++steps_ % kRecordsBetweenYields == 0) {
      runtime::yield_point();
      runtime::heap::make_room();
    }
  }

  const SortEntry& visit(std::size_t index) const {
    prefetch_ahead(entries_, index);
    return entries_[index];
  }

  void trim() {
    const auto last = entries_.begin() + (keep_ - 1);
    std::nth_element(entries_.begin(), last, entries_.end());
    has_cutoff_ = true;
    cutoff_key_ = last->key();
    cutoff_value_ = last->value();
    entries_.erase(last + 1, entries_.end());
    Arena kept;
    for (SortEntry& entry : entries_) {
      entry = SortEntry(entry.key(), entry.value(), kept);
    }
    records_ = std::move(kept);
  }

  // Its unwritten blocks take at most a quarter as much as the sorter holds anyway.
  SpillStream& start_run(std::size_t held_bytes) {
    SpillStream& run = runs_.emplace_back(file_);
    run.write_in_batches_of(
        std::clamp<std::size_t>(held_bytes / (4 * kBlockBytes), 1, kMostBlocksInWrite));
    return run;
  }

  void spill() {
    radix_sort(entries_);
    if (!file_) {
      file_ = std::make_shared<SpillFile>(workspace_);
    }
    SpillStream& run = start_run(records_.reserved_bytes() + entries_.size() * sizeof(SortEntry));
    for (std::size_t i = 0; i < entries_.size(); ++i) {
      const SortEntry& entry = visit(i);
      largest_record_ = std::max(largest_record_, entry.key().size() + entry.value().size());
      write_record(run, entry.key(), entry.value());
      pace();
    }
    run.end_writing();
    entries_.clear();
    records_ = Arena();
  }

  // Returns how many runs to merge at once.
  std::size_t reserve_merge() {
    const std::size_t each = kBlockBytes + largest_record_;
    std::size_t width = std::min({runs_.size(), kMergeBytes / each, kMaxMergeWidth});
    while (!memory_.allows(width * each) && width * each > kLeastMergeBytes) {
      width /= 2;
    }
    width = std::max<std::size_t>(width, 2);
    runtime::heap::make_room(width * each);
    return width;
  }

  std::vector<SpillStream> take_runs(std::size_t count) {
    std::vector<SpillStream> taken;
    for (; !runs_.empty() && taken.size() < count; runs_.pop_front()) {
      taken.push_back(std::move(runs_.front()));
    }
    return taken;
  }

  Workspace& workspace_;
  Reservation memory_;
  const std::size_t keep_;  // Zero for all.
  bool has_cutoff_ = false;
  std::string cutoff_key_;
  std::string cutoff_value_;
  Arena records_;
  std::vector<SortEntry> entries_;
  std::size_t position_ = 0;
  std::size_t steps_ = 0;
  std::size_t largest_record_ = 1;
  std::shared_ptr<SpillFile> file_;
  std::deque<SpillStream> runs_;
  std::optional<RunMerge> merge_;
};

Sorter::Sorter(Workspace& workspace, std::optional<std::size_t> keep, std::size_t parts)
    : impl_(std::make_unique<Impl>(workspace, keep, parts)) {}
Sorter::~Sorter() = default;

void Sorter::add(std::string_view key, std::string_view value) { impl_->add(key, value); }
std::optional<txn::Entry> Sorter::cutoff() const { return impl_->cutoff(); }
void Sorter::finish() { impl_->finish(); }
std::optional<txn::Entry> Sorter::next() { return impl_->next(); }

}  // namespace baton::sql::exec
