#include "sql/ddl/shared_scan.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <numeric>

#include "base/check.h"
#include "runtime/idle_workers.h"
#include "runtime/sync.h"

namespace baton::sql::ddl {
namespace {

constexpr std::size_t kMostLanes = 8;
constexpr double kLeastRowsInLane = 20'000;
constexpr std::size_t kWorkspaceForEach = 4 << 20;
constexpr double kRowsInRange = 500'000;  // Each starts with nothing read ahead.
constexpr double kMostRangesInLane = 32;

// The lanes that no range has. The one that has rested longest goes next.
class FreeLanes {
 public:
  explicit FreeLanes(std::size_t count) : free_(count) { std::iota(free_.begin(), free_.end(), 0); }

  std::size_t take() {
    const std::scoped_lock lock(mutex_);
    CHECK(!free_.empty(), "a scan has more fibers than lanes");
    const std::size_t lane = free_.front();
    free_.pop_front();
    return lane;
  }
  void give_back(std::size_t lane) {
    const std::scoped_lock lock(mutex_);
    free_.push_back(lane);
  }

 private:
  runtime::Mutex mutex_;
  std::deque<std::size_t> free_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace

SharedScan::SharedScan(const Edit& edit, const txn::View& view, const Table& table, bool shared) {
  const double rows = view.of(table.tree).estimate_entries();
  const auto lanes =
      std::min<std::size_t>({shared ? kMostLanes : 1, runtime::worker_count(),
                             edit.context().workspace.memory_bytes() / kWorkspaceForEach,
                             static_cast<std::size_t>(rows / kLeastRowsInLane)});
  if (lanes > 1) {
    const auto ranges_in_lane = static_cast<std::size_t>(
        std::clamp(rows / static_cast<double>(lanes) / kRowsInRange, 2.0, kMostRangesInLane));
    cuts_ = view.of(table.tree).cut_range({}, lanes * ranges_in_lane);
    lanes_ = std::min(lanes, cuts_.size() + 1);
    crew_.emplace(lanes_ - 1);
  }
}

// A lane whose range fails is not given back. Its fiber takes no other range.
void SharedScan::run(absl::FunctionRef<void(std::size_t, const txn::KeyRange&)> work) {
  FreeLanes free_lanes(lanes_);
  share(cuts_.size() + 1, [&](std::size_t range) {
    const std::size_t lane = free_lanes.take();
    work(lane,
         {range > 0 ? cuts_[range - 1] : std::string_view(),
          range < cuts_.size() ? std::optional<std::string_view>(cuts_[range]) : std::nullopt});
    free_lanes.give_back(lane);
  });
}

void SharedScan::share(std::size_t pieces, absl::FunctionRef<void(std::size_t)> work) {
  if (!crew_) {
    for (std::size_t piece = 0; piece < pieces; ++piece) {
      work(piece);
    }
    return;
  }
  crew_->run(0, pieces, [&](std::size_t piece) {
    work(piece);
    return true;
  });
}

}  // namespace baton::sql::ddl
