#include "paging/shard_copy.h"

#include <absl/cleanup/cleanup.h>

#include <deque>

#include "tree/page_map.h"
#include "txn/core.h"

namespace baton::paging {
namespace {

constexpr std::size_t kPagesInFlight = 96;
constexpr Duration kLongestCheckpointWait = std::chrono::seconds(30);

class Copier {
 public:
  Copier(txn::Store& store, pages::ShardSet shards, const std::function<bool()>& give_up)
      : forest_(store.core().forest),
        holdings_(store.storage().holdings()),
        shards_(shards),
        give_up_(give_up) {}

  // Returns false if it gave up.
  bool fill() {
    const tree::VersionStore& versions = forest_.versions;
    for (auto number = versions.begin(), end = versions.end(); number < end; ++number) {
      if (number >= versions.begin() && !add(tree::version_page_id(number))) {
        return false;
      }
    }
    for (PageId map{};; map = tree::next_map(map)) {
      drain();
      std::vector<PageId> in_use;
      {
        const pages::WriteGuard latched = keep(map);
        if (latched.lsn() == Lsn{}) {
          // Replay changes a new map without making it first, so it could skip one beyond this. It
          // cannot get there past this latch.
          holdings_.mark_filled(shards_);
          return true;
        }
        in_use = tree::pages_in_use(latched);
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

  bool add(PageId page) {
    if (!covers(shards_, page) || !holdings_.lacks(page)) {
      return true;
    }
    forest_.pool.borrower().expect(page);
    expected_.push_back(page);
    if (expected_.size() < kPagesInFlight) {
      return true;
    }
    drain(kPagesInFlight * 3 / 4);
    return !give_up_();
  }

  void drain(std::size_t left = 0) {
    for (; expected_.size() > left; expected_.pop_front()) {
      const pages::WriteGuard kept = keep(expected_.front());
    }
  }

  tree::Forest& forest_;
  pages::Holdings& holdings_;
  const pages::ShardSet shards_;
  const std::function<bool()>& give_up_;
  std::deque<PageId> expected_;
};

}  // namespace

void copy_shards(txn::Store& store, pages::ShardSet shards, const std::function<bool()>& give_up) {
  pages::Holdings& holdings = store.storage().holdings();
  holdings.begin_keeping(shards);
  absl::Cleanup undoes = [&] { holdings.release(shards, store.log()); };
  if (Copier(store, shards, give_up).fill() &&
      store.storage().checkpoint_now(after(kLongestCheckpointWait))) {
    holdings.mark_held(shards);
    std::move(undoes).Cancel();
  }
}

}  // namespace baton::paging
