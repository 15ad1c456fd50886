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

class Walk {
 public:
  // Is shown each sound node of the lowest level that is wanted, and the first key that is new.
  using Visit = absl::FunctionRef<void(const PageBuffer&, std::string_view)>;
  Walk(Forest& forest, TreeId tree, int lowest_level, ReportDamage report, Visit visit)
      : forest_(forest), tree_(tree), lowest_level_(lowest_level), report_(report), visit_(visit) {}

  void tell_of_reads(OnLeafRead on_read) { on_read_.emplace(on_read); }

  void run(const Fences& range) {
    for (next_key_ = range.lower; next_key_ && (!range.upper || *next_key_ < *range.upper);) {
      runtime::yield_point();
      if (!path_.empty() && !leads_on(path_.back())) {
        has_parent_changed_ = !path_.back().source->valid();
      }
      while (!path_.empty() && !leads_on(path_.back())) {
        path_.pop_back();
      }
      go_down();
    }
  }

 private:
  struct Copy {
    Copy() {}  // NOLINT(modernize-use-equals-default): that would clear the page.

    std::optional<pages::ReadGuard> source;  // None if it came past the pool.
    PageBuffer page;
  };

  // Children of the last node in the path, which have been asked for since that was copied. Most
  // leaves pass the pool by, since many cores would queue for its frames.
  struct Batch {
    struct Child {
      PageId page;
      std::string packed = {};  // Empty unless it has passed.
      std::string changes = {};
    };

    int first = 0;  // Slots.
    int end = 0;
    std::vector<Child> absent;
    io::Reads passing;
    io::Reads fetching;
  };

  bool leads_on(const Copy& copy) const {
    const auto upper = NodeView(copy.page.bytes).fences().upper;
    return copy.source->valid() && (!upper || *next_key_ < *upper);
  }

  std::unique_ptr<Batch> ask_for_children(const NodeView& node, int first) const {
    auto batch =
        std::make_unique<Batch>(first, std::min(first + leaves_at_once(forest_), node.count()));
    std::vector<PageId> pages;
    for (int slot = first; slot < batch->end; ++slot) {
      if (!forest_.pool.is_cached(node.child(slot))) {
        batch->absent.push_back({pages.emplace_back(node.child(slot))});
      }
    }
    if (node.level() > 1 || !have_leaves_passed_ || has_parent_changed_) {
      batch->fetching = forest_.pool.start_fetching(pages);
      return batch;
    }
    batch->passing = forest_.pool.loader().start_passing(
        pages, [&absent = batch->absent](std::size_t index, std::string_view packed,
                                         std::string_view changes) {
          absent[index].packed = packed;
          absent[index].changes = changes;
        });
    return batch;
  }

  // A damaged page comes in neither way.
  void await(Batch& batch) {
    pages::BufferPool& pool = forest_.pool;
    pool.wait(batch.passing);
    pool.wait(batch.fetching);
    std::vector<PageId> others;
    for (const Batch::Child& child : batch.absent) {
      if (child.packed.empty()) {
        others.push_back(child.page);
      }
    }
    have_leaves_passed_ &= others.empty() || others.size() < batch.absent.size();
    pool.fetch(others);
    pages::Holdings& store = pool.borrower().holdings();
    for (const Batch::Child& child : batch.absent) {
      if (!on_read_ || store.lacks(child.page)) {
        continue;
      }
      bool is_sound = !child.packed.empty() || pool.is_cached(child.page);
      if (!is_sound) {
        runtime::run_blocking([&] {
          PageBuffer stored;
          is_sound = log::is_undamaged([&] { store.read(child.page, stored.bytes); });
        });
      }
      (*on_read_)(child.page, is_sound);
    }
  }

  const Batch::Child* find_absent(PageId page) const {
    if (!batch_) {
      return nullptr;
    }
    const auto found = std::ranges::find(batch_->absent, page, &Batch::Child::page);
    return found != batch_->absent.end() ? &*found : nullptr;
  }

  Expected child_of(const Copy& parent) {
    const NodeView node(parent.page.bytes);
    const int slot = Target{*next_key_}.slot_in(node);
    if (node.level() == lowest_level_ + 1 && (!batch_ || slot >= batch_->end)) {
      batch_ = ahead_ && ahead_->first == slot ? std::move(ahead_) : ask_for_children(node, slot);
      await(*batch_);
      ahead_ = ask_for_children(node, batch_->end);
    }
    return {node.child(slot),
            node.level() - 1,
            {node.key(slot), slot + 1 < node.count() ? node.key(slot + 1) : node.fences().upper}};
  }

  // Returns false if the page changed meanwhile.
  bool copy_node(PageId page, Copy& copy) const {
    if (const Batch::Child* child = find_absent(page);
        child != nullptr && !child->packed.empty() && unpack_node(child->packed, copy.page.bytes)) {
      pages::apply_changes(&page_format(), child->changes, copy.page.bytes);
      return true;
    }
    copy.source = forest_.pool.read(page, pages::Form::kAny);
    return copy_needed(*copy.source, {}, copy.page);
  }

  Flaw examine(const Expected& expected, Copy& copy) const {
    try {
      if (!copy_node(expected.page, copy)) {
        return "has changed";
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
          batch_ = nullptr;
          ahead_ = nullptr;
          continue;
        }
        visit_(copy.page, *next_key_);
        if (on_read_ && copy.source && find_absent(expected.page) != nullptr) {
          forest_.pool.release(expected.page);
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
  std::optional<OnLeafRead> on_read_;
  bool have_leaves_passed_ = true;   // None does if it is borrowed, or is not stored packed.
  bool has_parent_changed_ = false;  // Then it may do so during every read, so they are cached.
  std::unique_ptr<Batch> batch_;
  std::unique_ptr<Batch> ahead_;
  std::optional<std::string> next_key_;  // Every node before it has been checked.
  std::deque<Copy> path_;                // Sound inner nodes, from the root down.
};

}  // namespace

void check_tree(Forest& forest, TreeId tree, ReportDamage report) {
  Walk(forest, tree, 0, report, [](const PageBuffer&, std::string_view) {}).run({});
}

void check_leaves(Forest& forest, TreeId tree, const Fences& range, ReportDamage report,
                  OnLeafRead on_read, VisitLeaf visit) {
  const auto visit_keys = [&](const PageBuffer& leaf, std::string_view lower) {
    const auto upper = NodeView(leaf.bytes).fences().upper;
    visit(leaf, {lower, upper && (!range.upper || upper < range.upper) ? upper : range.upper});
  };
  Walk walk(forest, tree, 0, report, visit_keys);
  walk.tell_of_reads(on_read);
  walk.run(range);
}

Outline outline_tree(Forest& forest, TreeId tree) {
  constexpr std::size_t kMostCutBytes = 256 << 10;
  Outline outline;
  std::size_t bytes = 0;
  std::uint64_t parents = 0;
  std::uint64_t stride = 1;
  const auto visit = [&](const PageBuffer& page, std::string_view) {
    const NodeView node(page.bytes);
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
  };
  Walk(forest, tree, 1, [](const std::string&) {}, visit).run({});
  return outline;
}

}  // namespace baton::tree
