#include "txn/seen_stored_tree.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "runtime/task.h"
#include "tree/descent.h"
#include "tree/leaf_stream.h"
#include "tree/row_loans.h"

namespace baton::txn {

bool SeenStoredTree::read_newest(std::string_view key, tree::Stamp& stamp,
                                 std::string& value) const {
  return copy([&](tree::Forest& forest, TreeId id) {
    return tree::read_entry(forest, id, key, stamp, value);
  });
}

bool SeenStoredTree::read(std::string_view key, std::string& value) const {
  tree::Stamp stamp;
  const auto borrow = [&](tree::Forest& forest, TreeId id) {
    return tree::read_or_borrow_entry(forest, id, key, stamp, value);
  };
  const bool found = view_.core_->reads_excerpts() ? copy(borrow) : read_newest(key, stamp, value);
  return found && view_.resolve(stamp, value);
}

void SeenStoredTree::read_many(std::span<const std::string_view> keys, Arena& arena,
                               std::span<std::optional<std::string_view>> values) const {
  using tree::kLookupsInFlight;
  Core& core = *view_.core_;
  tree::RowCache& rows = core.forest.rows;
  std::string value;
  tree::Stamp stamp;
  const auto give = [&](std::size_t index, bool found) {
    values[index] = found ? std::optional(arena.copy(value)) : std::nullopt;
  };
  for (std::size_t first = 0; first < keys.size(); first += kLookupsInFlight) {
    const auto group = keys.subspan(first, std::min(kLookupsInFlight, keys.size() - first));
    const std::uint64_t may_be_cached = rows.is_in_use() ? rows.sift(id_, group) : 0;
    absl::InlinedVector<std::string_view, kLookupsInFlight> sought;
    absl::InlinedVector<std::size_t, kLookupsInFlight> indexes;
    for (std::size_t i = 0; i < group.size(); ++i) {
      if ((may_be_cached >> i & 1) != 0 &&
          copy([&](tree::Forest&, TreeId id) { return rows.find(id, group[i], stamp, value); })) {
        give(first + i, view_.resolve(stamp, value));
      } else {
        sought.push_back(group[i]);
        indexes.push_back(first + i);
      }
    }
    if (sought.size() < group.size()) {
      rows.hits += group.size() - sought.size();
    }
    absl::InlinedVector<std::optional<pages::ReadGuard>, kLookupsInFlight> leaves(sought.size());
    tree::RowLoans loans(core.forest, id_);
    tree::find_leaves(core.forest, id_, sought, leaves, tree::Scope::kEntry,
                      core.reads_excerpts() ? &loans : nullptr);
    // Rows that are wanted with their neighbours, as a span of time's are, do best in their leaf.
    const auto is_in_run = [&](std::size_t i) {
      const auto shares = [&](std::size_t other) {
        return other < leaves.size() && leaves[other] && leaves[other]->id() == leaves[i]->id();
      };
      return shares(i - 2) || shares(i + 2);
    };
    for (std::size_t i = 0; i < sought.size(); ++i) {
      const tree::Lookup lookup = copy([&](tree::Forest&, TreeId id) {
        if (!leaves[i]) {
          return loans.take(i, sought[i], stamp, value);
        }
        const tree::Lookup in_leaf = tree::copy_entry(*leaves[i], sought[i], stamp, value);
        if (in_leaf == tree::Lookup::kFound && leaves[i]->is_packed() && !is_in_run(i)) {
          rows.offer(*leaves[i], id, sought[i], stamp, value);
        }
        return in_leaf;
      });
      give(indexes[i], lookup == tree::Lookup::kLeafChanged
                           ? read(sought[i], value)
                           : lookup == tree::Lookup::kFound && view_.resolve(stamp, value));
    }
  }
}

std::optional<tree::Stamp> SeenStoredTree::own_stamp(std::string_view key) const {
  tree::Stamp stamp;
  std::string unused;
  return read_newest(key, stamp, unused) && view_.is_own(stamp) ? std::optional(stamp)
                                                                : std::nullopt;
}

bool SeenStoredTree::has_changed(std::string_view key) const {
  const std::optional<tree::Stamp> stamp = own_stamp(key);
  return stamp && !view_.sees(*stamp);
}

bool SeenStoredTree::has_later_change(std::string_view key) const {
  const std::optional<tree::Stamp> stamp = own_stamp(key);
  return stamp && stamp->statement > view_.statement_;
}

bool SeenStoredTree::has_written(std::string_view key) const { return own_stamp(key).has_value(); }

bool SeenStoredTree::misses_key_change(std::string_view key) const {
  tree::Stamp stamp;
  std::string value;
  for (const bool found = read_newest(key, stamp, value); found && !view_.sees(stamp);
       view_.step_back(stamp, value, false)) {
    if (!stamp.keeps_keys()) {
      return true;
    }
  }
  return false;
}

bool SeenStoredTree::misses_any_of(const Snapshot& later) const {
  std::string buffer;
  const auto misses = [&](tree::Stamp stamp) {
    for (; !view_.sees(stamp); view_.step_stamp_back(stamp, buffer, false, nullptr, {})) {
      if (later.finished(stamp.writer)) {
        return true;
      }
      if (stamp.previous == tree::VersionAddress{}) {
        break;
      }
    }
    return false;
  };
  const auto page = std::make_unique_for_overwrite<tree::PageBuffer>();
  tree::LeafStream leaves(view_.core_->forest, id_, tree::LeafStream::Way{true});
  using enum tree::LeafStream::Reach;
  for (std::optional<std::string> lower = ""; lower; runtime::yield_point()) {
    const bool is_copied = copy([&](tree::Forest&, TreeId) {
      return leaves.copy_leaf({*lower}, *page, {*lower}, lower->empty() ? kThisLeaf : kAheadOnce);
    });
    CHECK(is_copied, "tree {} was freed while a snapshot needs it", raw(id_));
    const tree::NodeView leaf(page->bytes);
    for (int slot = 0; slot < leaf.count(); ++slot) {
      if (misses(tree::Stamp::of(leaf.payload(slot)))) {
        return true;
      }
    }
    lower = leaf.fences().upper;
  }
  return false;
}

double SeenStoredTree::estimate_entries(const KeyRange& range) const {
  const tree::Target upper =
      range.upper ? tree::Target{*range.upper} : tree::Target{.side = tree::Target::Side::kPastAll};
  return copy([&](tree::Forest& forest, TreeId id) {
    return tree::estimate_between(forest, id, {range.lower}, upper);
  });
}

std::string SeenStoredTree::key_near(double fraction) const {
  return copy(
      [&](tree::Forest& forest, TreeId id) { return tree::key_near(forest, id, fraction); });
}

void SeenStoredTree::fetch_near(std::span<const double> fractions) const {
  tree::fetch_near(view_.core_->forest, id_, fractions);
}

std::vector<std::string> SeenStoredTree::cut_range(const KeyRange& range,
                                                   std::size_t pieces) const {
  return copy([&](tree::Forest& forest, TreeId id) {
    return tree::cut_range(forest, id, range.lower, range.upper, pieces);
  });
}

}  // namespace baton::txn
