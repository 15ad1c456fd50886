#include "tree/scan_loans.h"

#include <algorithm>
#include <vector>

#include "base/schedule_point.h"
#include "runtime/heap.h"
#include "runtime/heap_sizes.h"
#include "tree/excerpt.h"

namespace baton::tree {
namespace {

constexpr std::size_t kMostLeavesInBatch = 256;
constexpr std::size_t kMostLeavesFromDisk = 96;
constexpr std::size_t kFewLeavesFromDisk = 16;

// None if the node is its parent's outermost on that side, or that has changed.
std::optional<PageId> neighbour_of(const Path& path, int step) {
  if (!path.parent) {
    return std::nullopt;
  }
  const pages::RacyReads racy;
  const NodeView parent(path.parent->data());
  const int slot = path.slot_in_parent + step;
  const auto found =
      slot >= 0 && slot < parent.count() ? std::optional(parent.child(slot)) : std::nullopt;
  return path.parent->valid() ? found : std::nullopt;
}

}  // namespace

// Neighbours in one shard, which are one loan, or a batch of reads.
struct ScanLoans::Run {
  explicit Run(pages::BufferPool& its_pool) : pool(its_pool) {}
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run() { pool.pages_ahead() -= leaves; }

  // Returns its place.
  std::size_t add_leaf() {
    ++pool.pages_ahead();
    return leaves++;
  }

  std::string_view await(std::size_t place) {
    if (!loan) {
      pool.wait(reads);
      reads = {};  // No more arrive, even if this is another thread and could not wait.
      return stored[place];
    }
    if (loan->answered.value() != 0 && loan->error) {
      return {};  // It may have failed long ago, which says nothing about now.
    }
    if (excerpts.empty()) {
      excerpts = await_excerpts(pool.bypass(), *loan);
    }
    return excerpts[place];
  }

  pages::BufferPool& pool;
  std::size_t leaves = 0;
  std::shared_ptr<pages::Loan> loan;
  Excerpts excerpts;  // Once it has been awaited.
  std::vector<std::string> stored;
  io::Reads reads;
};

ScanLoans::ScanLoans(Forest& forest, TreeId tree, Way way)
    : forest_(forest), tree_(tree), way_(way) {}

ScanLoans::~ScanLoans() = default;

bool ScanLoans::copy_leaf(const Target& target, PageBuffer& copy, const Need& need) {
  while (!leaves_.empty() && is_passed(leaves_.front(), target)) {
    if (const Leaf& passed = leaves_.front();
        passed.run != nullptr && passed.place_in_run + 1 == passed.run->leaves) {
      end_first_run();
    }
    leaves_.pop_front();
  }
  if (leaves_.empty()) {
    next_batch_ = kFirstLeaves;  // The scan may have jumped.
    plan(target, need);
    if (leaves_.empty()) {
      return false;
    }
  }
  if (const Leaf& back = leaves_.back(); leaves_.size() <= last_batch_ && !is_last(back, need)) {
    plan({back.far_fence.value(),
          way_ == Way::kForward ? Target::Side::kAt : Target::Side::kJustBefore},
         need);
  }
  const Leaf& leaf = leaves_.front();
  if (leaf.run == nullptr) {
    return false;
  }
  const std::string_view excerpt = leaf.run->await(leaf.place_in_run);
  return !excerpt.empty() && copy_needed(excerpt, target, need, copy);
}

void ScanLoans::end_first_run() {
  Run& run = *runs_.front();
  if (!run.loan) {
    run.reads = {};
    spare_ = std::move(run.stored);
  } else if (!run.excerpts.empty() && !runtime::heap::is_tight()) {
    spare_.push_back(std::move(run.loan->packed));
  }
  runs_.pop_front();
}

bool ScanLoans::may_be_outdated() const {
  return forest_.stripes.mark_of(leaves_.front().page) != leaves_.front().mark;
}

bool ScanLoans::is_passed(const Leaf& leaf, const Target& target) const {
  return way_ == Way::kForward
             ? leaf.far_fence && *leaf.far_fence <= target.key
             : target.side != Target::Side::kPastAll && leaf.far_fence >= target.key;
}

bool ScanLoans::is_last(const Leaf& leaf, const Need& need) const {
  return way_ == Way::kForward ? !leaf.far_fence || (need.upper && *leaf.far_fence >= *need.upper)
                               : leaf.far_fence <= need.lower;
}

void ScanLoans::plan(const Target& from, const Need& need) {
  const std::size_t first = leaves_.size();
  const bool is_narrow = need.wanted != nullptr && (!is_from_disk_ || need.wanted->end_at == 0);
  const std::size_t allowed = std::min(
      forest_.pool.capacity() / (is_from_disk_ ? (is_narrow ? 8 : 32) : (is_narrow ? 4 : 8)),
      runtime::heap::share_for_reading_ahead() / pages::kPageBytes * (is_narrow ? 2 : 1));
  const std::size_t room = allowed - std::min(allowed, forest_.pool.pages_ahead().load());
  const std::optional<PageId> next_parent = list_leaves(
      from, need,
      std::min(next_batch_, std::max(room / 8, is_from_disk_ ? kFewLeavesFromDisk : kFirstLeaves)),
      room);
  last_batch_ = leaves_.size() - first;
  next_batch_ = std::min(4 * next_batch_, is_from_disk_ ? kMostLeavesFromDisk : kMostLeavesInBatch);
  schedule_point("scan_loans.listed");
  for (auto leaf = leaves_.begin() + first; leaf != leaves_.end(); ++leaf) {
    leaf->mark = forest_.stripes.mark_of(leaf->page);
  }
  is_from_disk_ ? read(first, need) : ask(first, need);
  if (next_parent && !is_from_disk_) {
    forest_.pool.fetch({&*next_parent, 1});
  }
}

// As far as their parent goes. A loan costs both ends more than a leaf does, and the lender's disk
// a request. So a scan that is under way goes on to the end of a run, as far as `room` allows.
// Gives the next parent, if the scan has yet to go there and this one has no more leaves.
std::optional<PageId> ScanLoans::list_leaves(const Target& from, const Need& need, std::size_t most,
                                             std::size_t room) {
  const std::size_t first = leaves_.size();
  const int step = way_ == Way::kForward ? 1 : -1;
  const bool ends_with_run = !is_from_disk_ && last_batch_ > 0 && !runtime::heap::is_tight();
  const auto has_room_for = [&](PageId page) {
    const std::size_t listed = leaves_.size() - first;
    return listed < most || (ends_with_run && listed < std::min(most + pages::kPagesInRun, room) &&
                             (raw(page) ^ raw(leaves_.back().page)) < pages::kPagesInRun);
  };
  while (const std::optional<Path> path = descend(forest_, tree_, from, 1)) {
    const pages::RacyReads racy;
    const NodeView parent(path->node.data());
    const int count = parent.count();
    int slot = from.slot_in(parent);
    for (; slot >= 0 && slot < count && has_room_for(parent.child(slot)); slot += step) {
      const int beyond = std::max(slot, slot + step);
      const std::optional fence = beyond < count ? parent.key(beyond) : parent.fences().upper;
      leaves_.push_back({parent.child(slot), std::optional<std::string>(fence)});
      if (is_last(leaves_.back(), need)) {
        break;
      }
    }
    if (path->node.valid()) {
      return slot < 0 || slot >= count ? neighbour_of(*path, step) : std::nullopt;
    }
    leaves_.resize(first);
  }
  return std::nullopt;
}

void ScanLoans::ask(std::size_t first, const Need& need) {
  pages::BufferPool& pool = forest_.pool;
  std::vector<std::shared_ptr<pages::Loan>> loans;
  std::vector<PageId> for_pool;
  Run* run = nullptr;
  for (auto leaf = leaves_.begin() + first; leaf != leaves_.end(); ++leaf) {
    if (pool.is_cached(leaf->page)) {
      continue;
    }
    if (!pool.bypass().suits(leaf->page)) {
      for_pool.push_back(leaf->page);
      continue;
    }
    if (run != nullptr && run->loan->can_add(leaf->page)) {
      run->loan->more_pages.push_back(leaf->page);
    } else {
      run = runs_.emplace_back(std::make_unique<Run>(pool)).get();
      run->loan = std::make_shared<pages::Loan>();
      loans.emplace_back(run->loan)->page = leaf->page;
      if (!spare_.empty()) {
        run->loan->packed = std::move(spare_.back());
        run->loan->packed.clear();
        spare_.pop_back();
      }
    }
    leaf->run = run;
    leaf->place_in_run = run->add_leaf();
  }
  if (!loans.empty()) {
    const auto wanted = need.wanted != nullptr ? std::optional(*need.wanted) : std::nullopt;
    const std::string wish = Wish{tree_, std::nullopt, wanted, need.seen_below}.encode();
    for (const auto& loan : loans) {
      loan->wish = wish;
    }
    pool.bypass().ask(loans);
  }
  spare_.clear();
  pool.fetch(for_pool);
}

void ScanLoans::read(std::size_t first, const Need& need) {
  pages::BufferPool& pool = forest_.pool;
  Run* run = nullptr;
  std::vector<PageId> passing;
  passing.reserve(leaves_.size() - first);
  std::vector<PageId> for_pool;
  for (auto leaf = leaves_.begin() + first; leaf != leaves_.end(); ++leaf) {
    if (pool.is_cached(leaf->page)) {
      continue;
    }
    if (pool.bypass().suits(leaf->page)) {
      run = run != nullptr ? run : runs_.emplace_back(std::make_unique<Run>(pool)).get();
      leaf->run = run;
      leaf->place_in_run = run->add_leaf();
    }
    (leaf->run != nullptr ? passing : for_pool).push_back(leaf->page);
  }
  if (run == nullptr) {
    return pool.fetch(for_pool);
  }
  run->stored = std::exchange(spare_, {});
  run->stored.resize(passing.size());
  std::ranges::for_each(run->stored, [](std::string& excerpt) { excerpt.clear(); });
  run->reads = pool.bypass().start_reading(
      passing, [tree = tree_, parts = Need{.wanted = need.wanted, .seen_below = need.seen_below},
                &stored = run->stored](std::size_t index, std::string_view packed,
                                       std::string_view changes) {
        make_excerpt_of_stored(packed, changes, tree, parts, stored[index]);
      });
  pool.fetch(for_pool);
}

}  // namespace baton::tree
