#include "tree/check.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "runtime/task.h"
#include "tree/descent.h"
#include "tree/leaf.h"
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

class Walk {
 public:
  // Is shown each sound node of the lowest level that is wanted, and returns whether to go on.
  using Visit = absl::FunctionRef<bool(const NodeView&)>;
  Walk(Forest& forest, TreeId tree, int lowest_level, ReportDamage report, Visit visit)
      : forest_(forest), tree_(tree), lowest_level_(lowest_level), report_(report), visit_(visit) {}

  void tell_of_reads(OnLeafRead on_read) { on_read_.emplace(on_read); }

  // So that a check does not push out the pages that are in use.
  void release_checked_leaves() {
    for (const PageId page : std::exchange(checked_, {})) {
      forest_.pool.release(page);
    }
  }

  // Returns where it was stopped, if that is within the range.
  std::optional<std::string> run(const Fences& range) {
    is_stopped_ = false;
    for (next_key_ = range.lower; next_key_ && (!range.upper || *next_key_ < *range.upper);) {
      if (is_stopped_) {
        return next_key_;
      }
      runtime::yield_point();
      while (!path_.empty() && !leads_on(path_.back())) {
        path_.pop_back();
      }
      go_down();
    }
    return std::nullopt;
  }

 private:
  struct Copy {
    std::optional<pages::ReadGuard> source;
    PageBuffer page;
  };

  struct Batch {
    std::vector<PageId> pages;
    io::Reads reads;
  };

  bool leads_on(const Copy& copy) const {
    const auto upper = NodeView(copy.page.bytes).fences().upper;
    return copy.source->valid() && (!upper || *next_key_ < *upper);
  }

  Batch ask_for_children(const NodeView& node, int first) const {
    Batch batch;
    for (int slot = first; slot < std::min(first + leaves_at_once(forest_), node.count()); ++slot) {
      if (!forest_.pool.is_cached(node.child(slot))) {
        batch.pages.push_back(node.child(slot));
      }
    }
    batch.reads = forest_.pool.start_fetching(batch.pages);
    return batch;
  }

  // A damaged page does not come in this way.
  void await(Batch& batch) {
    forest_.pool.wait(batch.reads);
    pages::Holdings& store = forest_.pool.borrower().holdings();
    for (const PageId page : std::exchange(batch.pages, {})) {
      if (!on_read_ || store.lacks(page)) {
        continue;
      }
      bool is_sound = forest_.pool.is_cached(page);
      if (!is_sound) {
        runtime::run_blocking([&] {
          PageBuffer stored;
          is_sound = log::is_undamaged([&] { store.read(page, stored.bytes); });
        });
      }
      (*on_read_)(page, is_sound);
      loaded_.insert(page);
    }
  }

  Expected child_of(const Copy& parent) {
    const NodeView node(parent.page.bytes);
    const int slot = Target{*next_key_}.slot_in(node);
    if (node.level() == lowest_level_ + 1 &&
        (slot % leaves_at_once(forest_) == 0 || !forest_.pool.is_cached(node.child(slot)))) {
      await(ahead_);
      Batch needed = ask_for_children(node, slot);
      ahead_ = ask_for_children(node, slot + leaves_at_once(forest_));
      await(needed);
    }
    return {node.child(slot),
            node.level() - 1,
            {node.key(slot), slot + 1 < node.count() ? node.key(slot + 1) : node.fences().upper}};
  }

  Flaw examine(const Expected& expected, Copy& copy) const {
    try {
      copy.source = forest_.pool.read(expected.page, pages::Form::kAny);
      if (copy.source->is_packed()) {
        static const Wanted kNoValues{.has_stamps = true};
        const Need keys{.wanted = &kNoValues, .seen_below = TxnId{UINT64_MAX}};
        if (!copy_needed(*copy.source, expected.level == 0 ? keys : Need{}, copy.page)) {
          return "has changed";
        }
      } else {
        const pages::RacyReads racy;
        std::copy_n(copy.source->data(), kPageBytes, copy.page.bytes);
      }
      const Flaw flaw = SuspectNode(copy.page.bytes).find_flaw(tree_, expected);
      const bool is_fixed_root = raw(expected.page) <= kFixedTrees;
      return flaw || is_fixed_root || is_allocated(forest_, expected.page)
                 ? flaw
                 : "is in use but marked as free";
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDataCorrupted) {
        throw;
      }
      return "cannot be read: " + error.message;
    }
  }

  // Returns once it has finished with a leaf or a damaged node, or has met a change.
  void go_down() {
    while (true) {
      const Copy* parent = path_.empty() ? nullptr : &path_.back();
      const Expected expected = parent != nullptr ? child_of(*parent) : Expected{root_of(tree_)};
      schedule_point("check.before_child");
      Copy& copy = path_.emplace_back();
      const Flaw flaw = examine(expected, copy);
      const bool steady =
          (!copy.source || copy.source->valid()) && (parent == nullptr || parent->source->valid());
      if (const NodeView node(copy.page.bytes); steady && !flaw) {
        if (node.level() > lowest_level_) {
          continue;
        }
        is_stopped_ = !visit_(node);
        if (loaded_.erase(expected.page) > 0) {
          checked_.push_back(expected.page);
        }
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
  std::optional<OnLeafRead> on_read_;
  Batch ahead_;
  absl::flat_hash_set<PageId>
      loaded_;  // By this walk. They move to the next once they are checked.
  std::vector<PageId> checked_;
  std::optional<std::string> next_key_;  // Every node before it has been checked.
  std::deque<Copy> path_;                // Sound inner nodes, from the root down.
};

}  // namespace

void check_tree(Forest& forest, TreeId tree, ReportDamage report) {
  Walk(forest, tree, 0, report, [](const NodeView&) { return true; }).run({});
}

void check_leaves(Forest& forest, TreeId tree, const Fences& range, ReportDamage report,
                  OnLeafRead on_read, AfterLeaves after) {
  int count = 0;
  const auto visit = [&](const NodeView&) { return ++count < leaves_at_once(forest); };
  Walk walk(forest, tree, 0, report, visit);
  walk.tell_of_reads(on_read);
  for (std::optional<std::string> lower(range.lower); lower; count = 0) {
    std::optional<std::string> end = walk.run({*lower, range.upper});
    after({*lower, end ? std::optional<std::string_view>(end) : range.upper}, count);
    walk.release_checked_leaves();
    lower = std::move(end);
  }
}

Outline outline_tree(Forest& forest, TreeId tree) {
  constexpr std::size_t kMostCutBytes = 256 << 10;
  Outline outline;
  std::size_t bytes = 0;
  std::uint64_t parents = 0;
  std::uint64_t stride = 1;
  const auto visit = [&](const NodeView& node) {
    outline.leaves += node.is_leaf() ? 1 : node.count();
    const std::string_view lower = node.fences().lower;
    if (++parents % stride == 0 && lower > (outline.cuts.empty() ? "" : outline.cuts.back())) {
      bytes += sizeof(std::string) + outline.cuts.emplace_back(lower).size();
    }
    if (bytes > kMostCutBytes) {
      std::size_t index = 0;
      std::erase_if(outline.cuts, [&](const std::string&) { return index++ % 2 == 0; });
      bytes /= 2;
      stride *= 2;
    }
    return true;
  };
  Walk(forest, tree, 1, [](const std::string&) {}, visit).run({});
  return outline;
}

}  // namespace baton::tree
