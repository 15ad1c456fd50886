#include "paging/shard_copy.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>
#include <future>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "io/asker.h"
#include "io/disk_budget.h"
#include "log/file_format.h"
#include "paging/placement.h"
#include "tree/forest.h"
#include "tree/page_map.h"
#include "txn/store.h"

namespace baton::paging {
namespace {

constexpr std::size_t kMostPagesInFlight = 96;
constexpr std::size_t kFewestPagesInFlight = 8;
constexpr double kLeastPagesRebuiltInSecond = 400;
constexpr double kSecondsInFlight = 0.01;
constexpr Duration kStepOfCopysWaits = std::chrono::milliseconds(100);

void require_room(const pages::Room& room) {
  if (!has_room_to_copy(room.report())) {
    throw SqlError(sqlstate::kDiskFull, "the disk has no room for more shards");
  }
}

// That takes as long as the disk needs for all that is in the pool. Only this thread may ask
// `give_up`.
bool store_copies(pages::Storage& storage, const std::function<bool()>& give_up) {
  std::atomic<bool> has_given_up = false;
  std::future<bool> stored = std::async(std::launch::async, [&] {
    return storage.checkpoint_unless([&] { return has_given_up.load(); });
  });
  const absl::Cleanup ends_it = [&] { has_given_up = true; };
  while (stored.wait_for(kStepOfCopysWaits) == std::future_status::timeout) {
    if (give_up()) {
      return false;
    }
  }
  return stored.get();
}

class Copier {
 public:
  Copier(txn::Store& store, pages::ShardSet shards, RebuildingPace& pace,
         const std::function<bool()>& give_up)
      : forest_(store.forest()),
        holdings_(store.storage().holdings()),
        borrower_(store.storage().borrower()),
        shards_(shards),
        pace_(pace),
        give_up_(give_up) {}

  // Those that no page was missing from.
  pages::ShardSet whole() const { return shards_; }
  const std::optional<SqlError>& failure() const { return failure_; }

  // Returns false if it gave up.
  bool fill() {
    const tree::VersionStore& versions = forest_.versions;
    for (auto number = versions.begin(), end = versions.end(); number < end; ++number) {
      if (number >= versions.begin() && !add(tree::version_page_id(number))) {
        return false;
      }
    }
    // The first map names these only once some other page has been allocated.
    for (std::uint64_t fixed = 1; fixed <= tree::kFixedTrees; ++fixed) {
      if (!add(tree::root_of(TreeId{fixed}))) {
        return false;
      }
    }
    for (PageId map{};; map = tree::next_map(map)) {
      drain();
      std::vector<PageId> in_use;
      try {
        const pages::WriteGuard latched = keep(map);
        if (latched.lsn() == Lsn{}) {
          // Replay changes a new map without making it first, so it could skip one beyond this. It
          // cannot get there past this latch.
          holdings_.mark_filled(shards_);
          return true;
        }
        in_use = tree::pages_in_use(latched);
      } catch (const SqlError& error) {
        if (!log::is_damage(error)) {
          throw;
        }
        // Any page of its group may be in use. The map is among them, and becomes a hole.
        for (PageId page = map; page < tree::next_map(map); page = successor(page)) {
          in_use.push_back(page);
        }
      }
      if (!std::ranges::all_of(in_use, [this](PageId page) { return add(page); })) {
        return false;
      }
    }
  }

 private:
  pages::WriteGuard keep(PageId page) {
    pages::WriteGuard guard = forest_.pool.write(page);
    guard.mark_for_writing();
    return guard;
  }

  // It stays packed, as it came, and is stored without being packed again.
  void keep_in_any_form(PageId page) {
    for (runtime::Backoff backoff;; backoff.pause()) {
      if (auto guard = forest_.pool.read(page, pages::Form::kAny).try_upgrade()) {
        return guard->mark_for_writing();
      }
    }
  }

  bool add(PageId page) {
    if (!covers(shards_, page) || !holdings_.lacks(page)) {
      return true;
    }
    unasked_.push_back({page});
    expected_.push_back(page);
    const std::size_t window = pace_.window();
    if (expected_.size() < window) {
      return true;
    }
    const std::size_t asked = unasked_.size();
    drain(window * 3 / 4);
    pace_.await_turn(asked);
    pages::Room& room = forest_.pool.room();
    room.await();
    require_room(room);
    return !give_up_();
  }

  void drain(std::size_t left = 0) {
    borrower_.expect(std::exchange(unasked_, {}));
    for (; expected_.size() > left; expected_.pop_front()) {
      try {
        if (covers(shards_, expected_.front())) {
          keep_in_any_form(expected_.front());
        }
      } catch (const SqlError& error) {
        do_without(expected_.front(), error);
      }
    }
  }

  // A page of versions is soon dropped, and a hole in its place would never be filled.
  void do_without(PageId page, const SqlError& error) {
    if (log::is_damage(error) && !pages::is_version_page(page)) {
      spdlog::error("{}; the rest of its shard is copied without it", error.message);
      holdings_.leave_hole(page, forest_.log.saved());
    } else {
      shards_ = shards_ - pages::only(pages::shard_of(page));
      failure_ = error;
    }
  }

  tree::Forest& forest_;
  pages::Holdings& holdings_;
  pages::Borrower& borrower_;
  pages::ShardSet shards_;
  RebuildingPace& pace_;
  const std::function<bool()>& give_up_;
  std::deque<PageId> expected_;
  std::vector<pages::Sought> unasked_;  // The last of those.
  std::optional<SqlError> failure_;
};

}  // namespace

unsigned Impatience::factor(bool commits_suffer, Deadline now) {
  using namespace std::chrono_literals;
  constexpr Duration kRound = 20s;
  constexpr Duration kTrial = 2s;
  constexpr Duration kRecovery = 1s;
  constexpr unsigned kMostFactor = 16;
  suffered_ = commits_suffer ? now : suffered_;
  if (now >= suffered_ + kRecovery) {
    factor_ = 1;
    round_began_ = now;
  } else if (now >= round_began_ + kRound) {
    factor_ = std::min(2 * factor_, kMostFactor);
    round_began_ = now;
  }
  return now < round_began_ + kTrial ? 1 : factor_;
}

RebuildingPace::RebuildingPace(std::function<bool()> lenders_strain_commits)
    : lenders_strain_commits_(std::move(lenders_strain_commits)),
      pace_(kLeastPagesRebuiltInSecond, 2 * kLeastPagesRebuiltInSecond, Clock::now(),
            io::RepairPace::Climb::kGentle) {}

std::size_t RebuildingPace::window() const {
  return std::clamp(static_cast<std::size_t>(factor_ * pace_.rate() * kSecondsInFlight),
                    kFewestPagesInFlight, kMostPagesInFlight);
}

void RebuildingPace::await_turn(std::size_t pages) {
  const Deadline now = Clock::now();
  const bool commits_suffer =
      io::DiskBudget::of_this_node().strains_commits(now) || lenders_strain_commits_();
  factor_ = impatience_.factor(commits_suffer, now);
  uncounted_pages_ += pages;
  const std::size_t units = uncounted_pages_ / factor_;
  uncounted_pages_ %= factor_;
  std::this_thread::sleep_until(pace_.next_turn(units, commits_suffer, now));
}

void copy_shards(txn::Store& store, pages::ShardSet shards, RebuildingPace& pace,
                 const std::function<bool()>& give_up) {
  io::read_as(io::Asker::kBulkWork);
  require_room(store.storage().room());
  pages::Holdings& holdings = store.storage().holdings();
  holdings.begin_keeping(shards);
  const absl::Cleanup undoes = [&] {
    if (const pages::ShardSet left = shards - holdings.held(); left != pages::ShardSet::kNone) {
      spdlog::warn("the copying of {} shards is given up", count(left));
      holdings.release(left, store.log());
    }
  };
  // Replay may be within a record whose new page it has passed over. The copy would not hear of
  // that page from a map that is older than the record.
  for (const Lsn begun = store.log().saved();
       !store.wait_published(begun, after(kStepOfCopysWaits));) {
    if (give_up()) {
      return;
    }
  }
  Copier copier(store, shards, pace, give_up);
  if (copier.fill() && store_copies(store.storage(), give_up)) {
    holdings.mark_held(copier.whole());
  }
  if (copier.failure()) {
    throw SqlError(*copier.failure());
  }
}

}  // namespace baton::paging
