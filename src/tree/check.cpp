#include "tree/check.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "pages/changes.h"
#include "runtime/task.h"
#include "tree/descent.h"
#include "tree/leaf.h"
#include "tree/packed_node.h"
#include "tree/page_format.h"
#include "tree/page_map.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;
using Flaw = std::optional<std::string>;

// What a parent says that its child is.
struct Expected {
  PageId page;
  std::optional<int> level;  // Any, for the root.
  Fences fences;
};

// Trusts no offset until it has checked it.
class SuspectNode : public NodeView {
 public:
  using NodeView::NodeView;

  Flaw find_flaw(TreeId expected_tree, const Expected& expected) const {
    if (tree() != expected_tree) {
      return tree() == TreeId{} ? "is blank" : fmt::format("belongs to tree {}", raw(tree()));
    }
    if (level() != expected.level.value_or(level())) {
      return fmt::format("is at level {} instead of {}", level(), *expected.level);
    }
    if (!has_sound_layout()) {
      return "has a malformed layout";
    }
    if (fences().lower != expected.fences.lower || fences().upper != expected.fences.upper) {
      return "covers other keys than its parent says";
    }
    if (!is_leaf() && (count() == 0 || key(0) != fences().lower)) {
      return "has no child for its first keys";
    }
    for (int slot = 0; slot < count(); ++slot) {
      if (const char* flaw = find_flaw(slot, expected.fences)) {
        return fmt::format("has an entry, in slot {}, that {}", slot, flaw);
      }
    }
    return std::nullopt;
  }

 private:
  bool has_sound_layout() const {
    const Header& head = header();
    std::size_t live = head.lower_bytes + head.upper_bytes;
    if (kSlotsOffset + head.count * sizeof(Slot) > head.heap || head.heap + live > kPageBytes) {
      return false;
    }
    const std::size_t cells_end = kPageBytes - live;
    for (int slot = 0; slot < count(); ++slot) {
      const Slot& at = slots()[slot];
      const std::size_t payload_offset = at.offset + kLengthBytes + at.key_bytes;
      if (at.offset < head.heap || payload_offset > cells_end ||
          payload_offset + load<std::uint16_t>(page_ + at.offset) > cells_end) {
        return false;
      }
      live += entry_bytes(slot) - sizeof(Slot);
    }
    return live == head.live;
  }

  const char* find_flaw(int slot, const Fences& keys) const {
    if (key(slot) < keys.lower || (keys.upper && key(slot) >= *keys.upper)) {
      return "lies outside the page's keys";
    }
    if (slot > 0 && key(slot) <= key(slot - 1)) {
      return "is out of order";
    }
    if (slots()[slot].head != head_of(key(slot))) {
      return "a search would miss";
    }
    const std::size_t bytes = payload(slot).size();
    return (is_leaf() ? bytes < Stamp::kShortBytes : bytes != sizeof(PageId)) ? "has a wrong length"
                                                                              : nullptr;
  }
};

int leaves_at_once(const Forest& forest) {
  return static_cast<int>(std::clamp<std::size_t>(forest.pool.capacity() / 256, 8, 64));
}

// `copy` gives the page's bytes, or returns false if it changed meanwhile.
Flaw examine(Forest& forest, TreeId tree, const Expected& expected, PageBuffer& page,
             absl::FunctionRef<bool()> copy) {
  try {
    if (!copy()) {
      return "has changed";
    }
    const Flaw flaw = SuspectNode(page.bytes).find_flaw(tree, expected);
    const bool is_fixed_root = raw(expected.page) <= kFixedTrees;
    return flaw || is_fixed_root || is_allocated(forest, expected.page)
               ? flaw
               : "is in use but marked as free";
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDataCorrupted) {
      throw;
    }
    return "cannot be read: " + error.message;
  }
}

class Walk {
 public:
  // Is shown each sound node of the lowest level that is wanted, and the first key that is new.
  // Returns whether to go on.
  using Visit = absl::FunctionRef<bool(const PageBuffer&, std::string_view)>;
  Walk(Forest& forest, TreeId tree, int lowest_level, ReportDamage report, Visit visit)
      : forest_(forest), tree_(tree), lowest_level_(lowest_level), report_(report), visit_(visit) {}

  // Returns the key that it has reached, if that is not the tree's end.
  std::optional<std::string> run(const Fences& range) {
    end_ = range.upper;
    for (next_key_ = range.lower; next_key_ && is_wanted(*next_key_) && !is_stopped_;) {
      runtime::yield_point();
      while (!path_.empty() && !leads_on(path_.back())) {
        path_.pop_back();
      }
      go_down();
    }
    return next_key_;
  }

 private:
  struct Copy {
    std::optional<pages::ReadGuard> source;
    PageBuffer page;
  };

  bool is_wanted(std::string_view key) const { return !end_ || key < *end_; }

  bool leads_on(const Copy& copy) const {
    const auto upper = NodeView(copy.page.bytes).fences().upper;
    return copy.source->valid() && (!upper || *next_key_ < *upper);
  }

  Expected child_of(const Copy& parent) const {
    const NodeView node(parent.page.bytes);
    const int slot = Target{*next_key_}.slot_in(node);
    if (node.level() == lowest_level_ + 1 && !forest_.pool.is_cached(node.child(slot))) {
      std::vector<PageId> children;
      const int end = std::min(slot + leaves_at_once(forest_), node.count());
      for (int next = slot; next < end && is_wanted(node.key(next)); ++next) {
        children.push_back(node.child(next));
      }
      forest_.pool.fetch(children);
    }
    return {node.child(slot),
            node.level() - 1,
            {node.key(slot), slot + 1 < node.count() ? node.key(slot + 1) : node.fences().upper}};
  }

  // Returns once it has finished with a leaf or a damaged node, or has met a change.
  void go_down() {
    while (true) {
      const Copy* parent = path_.empty() ? nullptr : &path_.back();
      const Expected expected = parent != nullptr ? child_of(*parent) : Expected{root_of(tree_)};
      schedule_point("check.before_child");
      Copy& copy = path_.emplace_back();
      const Flaw flaw = examine(forest_, tree_, expected, copy.page, [&] {
        copy.source = forest_.pool.read(expected.page, pages::Form::kAny);
        return copy_needed(*copy.source, {}, copy.page);
      });
      const bool steady =
          (!copy.source || copy.source->valid()) && (parent == nullptr || parent->source->valid());
      if (steady && !flaw) {
        if (NodeView(copy.page.bytes).level() > lowest_level_) {
          continue;
        }
        is_stopped_ = !visit_(copy.page, *next_key_);
      }
      path_.pop_back();
      if (steady) {
        if (flaw) {
          report_(fmt::format("page {} {}", raw(expected.page), *flaw));
        }
        next_key_ = expected.fences.upper;
      }
      return;
    }
  }

  Forest& forest_;
  const TreeId tree_;
  const int lowest_level_;
  const ReportDamage report_;
  const Visit visit_;
  bool is_stopped_ = false;
  std::optional<std::string_view> end_;
  std::optional<std::string> next_key_;  // Every node before it has been checked.
  std::deque<Copy> path_;                // Sound inner nodes, from the root down.
};

// Leaves that are read together. Most pass the pool by, since many cores would queue for frames.
class LeafBatch {
 public:
  LeafBatch(pages::BufferPool& pool, std::vector<PageId> pages)
      : pool_(pool), absent_(std::move(pages)) {
    std::erase_if(absent_, [&](PageId page) { return pool.is_cached(page); });
    passed_.resize(absent_.size());
    reads_ = pool.bypass().start_reading(
        absent_, [this](std::size_t index, std::string_view packed, std::string_view changes) {
          passed_[index] = {std::string(packed), std::string(changes)};
        });
    std::vector<PageId> borrowed = absent_;
    std::erase_if(borrowed, [&](PageId page) { return !pool.holdings().lacks(page); });
    pool.fetch(borrowed);  // This does not wait for peers.
  }

  // A damaged page neither passes nor enters the pool.
  void await(LeafList::OnLeafRead on_read) {
    pool_.wait(reads_);
    std::vector<PageId> others;
    for (std::size_t index = 0; index < absent_.size(); ++index) {
      passed_[index].packed.empty() ? others.push_back(absent_[index])
                                    : on_read(absent_[index], true);
    }
    pool_.fetch(others);
    pages::Holdings& store = pool_.holdings();
    std::erase_if(others, [&](PageId page) { return store.lacks(page); });
    for (const PageId page : others) {
      bool is_sound = pool_.is_cached(page);
      if (!is_sound) {
        runtime::run_blocking([&] {
          PageBuffer stored;
          is_sound = log::is_undamaged([&] { store.read(page, stored.bytes); });
        });
      }
      on_read(page, is_sound);
    }
  }

  // Returns false if the page changed meanwhile.
  bool copy(PageId page, PageBuffer& to) const {
    const std::size_t index = std::ranges::find(absent_, page) - absent_.begin();
    const bool was_absent = index < absent_.size();
    if (was_absent && !passed_[index].packed.empty() &&
        unpack_node(passed_[index].packed, to.bytes)) {
      pages::apply_changes(&page_format(), passed_[index].changes, to.bytes);
      return true;
    }
    const bool is_copied = copy_needed(pool_.read(page, pages::Form::kAny), {}, to);
    if (was_absent) {
      pool_.release(page);
    }
    return is_copied;
  }

 private:
  struct Passed {
    std::string packed;
    std::string changes;
  };

  pages::BufferPool& pool_;
  std::vector<PageId> absent_;
  std::vector<Passed> passed_;
  io::Reads reads_;
};

}  // namespace

void check_tree(Forest& forest, TreeId tree, ReportDamage report) {
  Walk(forest, tree, 0, report, [](const PageBuffer&, std::string_view) { return true; }).run({});
}

std::uint64_t count_leaves(Forest& forest, TreeId tree) {
  std::uint64_t leaves = 0;
  const auto count = [&](const PageBuffer& page, std::string_view) {
    const NodeView node(page.bytes);
    leaves += node.is_leaf() ? 1 : node.count();
    return true;
  };
  Walk(forest, tree, 1, [](const std::string&) {}, count).run({});
  return leaves;
}

bool list_pages(Forest& forest, TreeId tree, absl::FunctionRef<void(PageId)> take) {
  take(root_of(tree));
  bool is_whole = true;
  for (int level = 1, reached = 0; is_whole && reached == level - 1; ++level) {
    const auto take_children = [&](const PageBuffer& page, std::string_view) {
      const NodeView node(page.bytes);
      reached = std::max(reached, node.level());
      for (int slot = 0; !node.is_leaf() && slot < node.count(); ++slot) {
        take(node.child(slot));
      }
      return true;
    };
    Walk(forest, tree, level, [&](const std::string&) { is_whole = false; }, take_children).run({});
  }
  return is_whole;
}

// The keys under a damaged node fall to a leaf next to it, which therefore fails.
LeafList::LeafList(Forest& forest, const pages::LocalStore& store, TreeId tree,
                   std::string_view from, std::size_t most_bytes)
    : forest_(forest), tree_(tree) {
  constexpr std::size_t kBytesEach = sizeof(PageId) + sizeof key_starts_[0] + sizeof order_[0];
  most_bytes = std::min(most_bytes, kBytesEach << (kIndexBits - 1));
  const auto list_children = [&](const PageBuffer& page, std::string_view first) {
    const NodeView node(page.bytes);
    for (int slot = Target{first}.slot_in(node); !node.is_leaf() && slot < node.count(); ++slot) {
      add(node.child(slot), pages_.empty() ? from : std::max(first, node.key(slot)));
    }
    return pages_.size() * kBytesEach + keys_.capacity() < most_bytes;
  };
  end_ = Walk(forest, tree, 1, [](const std::string&) {}, list_children).run({.lower = from});
  if (pages_.empty()) {
    add(root_of(tree), from);
  }
  order_.reserve(pages_.size());
  runtime::run_blocking([&] {
    for (const PageId page : pages_) {
      constexpr int kBlockBits = 20;
      const std::uint64_t slice = raw(page) / pages::pages_in_slice(page);
      const std::uint64_t place = (slice << kBlockBits) + store.locate(page).extent.first_block();
      order_.push_back(place << kIndexBits | order_.size());
    }
    std::ranges::sort(order_);
  });
}

void LeafList::add(PageId page, std::string_view lower) {
  pages_.push_back(page);
  key_starts_.push_back(keys_.size());
  keys_ += lower;
}

Fences LeafList::keys_of(std::size_t index) const {
  const auto lower_of = [this](std::size_t leaf) {
    const std::size_t end = leaf + 1 < pages_.size() ? key_starts_[leaf + 1] : keys_.size();
    return std::string_view(keys_).substr(key_starts_[leaf], end - key_starts_[leaf]);
  };
  return {lower_of(index),
          index + 1 < pages_.size() ? lower_of(index + 1) : std::optional<std::string_view>(end_)};
}

std::size_t LeafList::check_piece(std::size_t piece, ReportDamage report, OnLeafRead on_read,
                                  VisitLeaf visit) const {
  const std::size_t first = piece * kLeavesInPiece;
  const std::size_t end = std::min(first + kLeavesInPiece, order_.size());
  const std::size_t step = leaves_at_once(forest_);
  const auto index_at = [this](std::size_t at) { return order_[at] % (1U << kIndexBits); };
  const auto ask_from = [&](std::size_t from) {
    std::vector<PageId> pages;
    for (std::size_t at = from; at < std::min(from + step, end); ++at) {
      pages.push_back(pages_[index_at(at)]);
    }
    return std::make_unique<LeafBatch>(forest_.pool, std::move(pages));
  };
  const auto leaf = std::make_unique_for_overwrite<PageBuffer>();
  std::unique_ptr<LeafBatch> batch;
  std::unique_ptr<LeafBatch> ahead = ask_from(first);
  for (std::size_t at = first; at < end; ++at) {
    runtime::yield_point();
    if ((at - first) % step == 0) {
      batch = std::move(ahead);
      ahead = ask_from(at + step);
      batch->await(on_read);
    }
    const Expected listed{pages_[index_at(at)], 0, keys_of(index_at(at))};
    const Fences& keys = listed.fences;
    if (!examine(forest_, tree_, listed, *leaf, [&] { return batch->copy(listed.page, *leaf); })) {
      visit(*leaf, keys);
      continue;
    }
    const auto visit_keys = [&](const PageBuffer& found, std::string_view lower) {
      const auto upper = NodeView(found.bytes).fences().upper;
      visit(found, {lower, upper && (!keys.upper || upper < keys.upper) ? upper : keys.upper});
      return true;
    };
    Walk(forest_, tree_, 0, report, visit_keys).run(keys);
  }
  return end - first;
}

}  // namespace baton::tree
