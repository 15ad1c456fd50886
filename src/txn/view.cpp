#include "txn/view.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <ranges>

#include "base/check.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "runtime/task.h"
#include "tree/delta.h"
#include "tree/descent.h"
#include "tree/row_loans.h"
#include "tree/version_loans.h"
#include "txn/core.h"
#include "txn/private_trees.h"
#include "txn/undo_debts.h"

namespace baton::txn {
namespace {

using tree::kLookupsInFlight;
using tree::Stamp;

std::optional<tree::Version> read_version_or_copy(tree::Forest& forest, TxnId writer,
                                                  tree::VersionAddress address,
                                                  std::string& buffer) {
  try {
    return forest.versions.read(address, buffer);
  } catch (const SqlError& error) {
    auto copy = log::is_damage(error) ? UndoDebts(forest, writer).version(address) : std::nullopt;
    if (!copy) {
      throw;
    }
    buffer = std::move(*copy);
  }
  return tree::Version::decode(buffer);
}

}  // namespace

bool View::sees(const Stamp& stamp) const {
  if (pin().snapshot().finished(stamp.writer)) {
    return true;
  }
  if (is_own(stamp)) {
    return stamp.statement < statement_;
  }
  if (appended_ && appended_->finished(stamp.writer)) {
    dependencies_->add(stamp.has(Stamp::kOnSavedRow) ? Reveals::kContents : Reveals::kExistence,
                       appended_->position);
    return true;
  }
  if (const std::atomic_ref met(met_newer_version_); !met.load(std::memory_order_relaxed)) {
    met.store(true, std::memory_order_relaxed);
  }
  return false;
}

// A young snapshot needs only the newest versions, and the base may be long gone from memory.
bool View::may_use_base(const Stamp& stamp) const {
  return stamp.base.address != tree::VersionAddress{} && !is_own(stamp) &&
         raw(stamp.writer) >= raw(snapshot().horizon()) + core_->options.old_snapshot_transactions;
}

bool View::step_back(Stamp& stamp, std::string& value, bool may_skip,
                     tree::VersionLoans* loans) const {
  if (may_skip && stamp.depth % 4 == 3) {  // A walk can be long, and a short one never looks.
    runtime::yield_point();
  }
  // A row's versions are in commit order, so everything newer than an unseen one is unseen too.
  const auto is_unseen = [&](TxnId writer) {
    return writer != *own_id_ && !snapshot().finished(writer);
  };
  // A walk can wait for the disk, so the buffer is borrowed rather than shared between fibers.
  thread_local std::string spare;
  std::string buffer = std::exchange(spare, {});
  const absl::Cleanup gives_back = [&] { spare = std::move(buffer); };
  const auto must_wait = [loans](tree::VersionAddress address) {
    return loans != nullptr && !loans->is_at_hand(address);
  };
  const auto read = [&](tree::VersionAddress address, bool is_needed) {
    schedule_point("view.before_version");
    const std::string_view lent = loans != nullptr ? loans->find(address) : "";
    std::optional<tree::Version> version =
        lent.empty() ? read_version_or_copy(core_->forest, stamp.writer, address, buffer)
                     : tree::Version::decode(lent);
    pin().check();
    if (is_needed && !version && snapshot().is_stranded(stamp.writer)) {
      throw left_by_stranded(stamp.writer);
    }
    CHECK(!is_needed || (version && version->replaced),
          "version {} is gone while a snapshot needs it", raw(address));
    return version;
  };

  std::optional<tree::Version> version;
  if (may_skip && may_use_base(stamp)) {
    if (must_wait(stamp.base.address)) {
      return false;
    }
    log::is_undamaged([&] { version = read(stamp.base.address, false); });
  }
  if (!version || !is_unseen(version->writer)) {
    if (must_wait(stamp.previous)) {
      return false;
    }
    version = read(stamp.previous, true);
  }
  // That is not so of the transaction's own, which it may see though it misses those before them.
  // From a base that was renewed, the one before it is the shorter way.
  while (may_skip && version->anchor && !is_own(*version->replaced) &&
         !(version->is_base && may_use_base(*version->replaced))) {
    const auto farthest_first = version->anchor->links | std::views::reverse;
    const auto link = std::ranges::find_if(farthest_first, is_unseen, &tree::Anchor::Link::creator);
    if (link == farthest_first.end()) {
      break;
    }
    if (must_wait(link->address)) {
      return false;
    }
    version = read(link->address, true);
  }
  tree::apply_delta(version->delta, value);
  stamp = *version->replaced;
  return true;
}

bool View::resolve(Stamp stamp, std::string& value) const {
  while (!sees(stamp)) {
    if (stamp.previous == tree::VersionAddress{}) {
      return false;
    }
    step_back(stamp, value, true);
  }
  return !stamp.deleted();
}

const PrivateTree& View::private_tree(TreeId tree) const {
  return (*private_trees_)->seen_by(*this, tree);
}

bool View::read(TreeId tree, std::string_view key, std::string& value) const {
  if (is_private(tree)) [[unlikely]] {
    return private_tree(tree).find(key, &value).has_value();
  }
  Stamp stamp;
  const bool found = core_->reads_excerpts()
                         ? tree::read_or_borrow_entry(core_->forest, tree, key, stamp, value)
                         : tree::read_entry(core_->forest, tree, key, stamp, value);
  pin().check();
  return found && resolve(stamp, value);
}

bool View::has_changed(TreeId tree, std::string_view key) const {
  if (is_private(tree)) [[unlikely]] {
    return (*private_trees_)->has_changed(*this, tree, key);
  }
  Stamp stamp;
  std::string unused;
  return tree::read_entry(core_->forest, tree, key, stamp, unused) && is_own(stamp) && !sees(stamp);
}

bool View::has_later_change(TreeId tree, std::string_view key) const {
  if (last_statement_ != nullptr && *last_statement_ == statement_) {
    return false;
  }
  if (is_private(tree)) [[unlikely]] {
    return (*private_trees_)->has_later_change(*this, tree, key);
  }
  Stamp stamp;
  std::string unused;
  return tree::read_entry(core_->forest, tree, key, stamp, unused) && is_own(stamp) &&
         stamp.statement > statement_;
}

bool View::has_written(TreeId tree, std::string_view key) const {
  if (is_private(tree)) [[unlikely]] {
    return (*private_trees_)->has_written(tree, key);
  }
  Stamp stamp;
  std::string unused;
  return tree::read_entry(core_->forest, tree, key, stamp, unused) && is_own(stamp);
}

bool View::misses_key_change(TreeId tree, std::string_view key) const {
  if (is_private(tree)) [[unlikely]] {
    return has_changed(tree, key);
  }
  Stamp stamp;
  std::string value;
  const bool found = tree::read_entry(core_->forest, tree, key, stamp, value);
  pin().check();
  for (; found && !sees(stamp); step_back(stamp, value, false)) {
    if (!stamp.keeps_keys()) {
      return true;
    }
  }
  return false;
}

void View::read_many(TreeId tree, std::span<const std::string_view> keys, Arena& arena,
                     std::span<std::optional<std::string_view>> values) const {
  tree::RowCache& rows = core_->forest.rows;
  std::string value;
  Stamp stamp;
  const auto give = [&](std::size_t index, bool found) {
    values[index] = found ? std::optional(arena.copy(value)) : std::nullopt;
  };
  if (is_private(tree)) [[unlikely]] {
    for (std::size_t i = 0; i < keys.size(); ++i) {
      give(i, read(tree, keys[i], value));
    }
    return;
  }
  for (std::size_t first = 0; first < keys.size(); first += kLookupsInFlight) {
    const auto group = keys.subspan(first, std::min(kLookupsInFlight, keys.size() - first));
    const bool may_be_cached = rows.is_in_use();
    for (std::size_t i = 0; may_be_cached && i < group.size(); ++i) {
      rows.prefetch(tree, group[i]);
    }
    absl::InlinedVector<std::string_view, kLookupsInFlight> sought;
    absl::InlinedVector<std::size_t, kLookupsInFlight> indexes;
    for (std::size_t i = 0; i < group.size(); ++i) {
      if (may_be_cached && rows.find(tree, group[i], stamp, value)) {
        pin().check();
        give(first + i, resolve(stamp, value));
      } else {
        sought.push_back(group[i]);
        indexes.push_back(first + i);
      }
    }
    if (sought.size() < group.size()) {
      rows.hits += group.size() - sought.size();
    }
    absl::InlinedVector<std::optional<pages::ReadGuard>, kLookupsInFlight> leaves(sought.size());
    tree::RowLoans loans(core_->forest, tree);
    tree::find_leaves(core_->forest, tree, sought, leaves, tree::Scope::kEntry,
                      core_->reads_excerpts() ? &loans : nullptr);
    for (std::size_t i = 0; i < sought.size(); ++i) {
      const tree::Lookup lookup = leaves[i] ? tree::copy_entry(*leaves[i], sought[i], stamp, value)
                                            : loans.take(i, sought[i], stamp, value);
      if (lookup == tree::Lookup::kFound && leaves[i] && leaves[i]->is_packed()) {
        rows.offer(*leaves[i], tree, sought[i], stamp, value);
      }
      pin().check();
      give(indexes[i], lookup == tree::Lookup::kLeafChanged
                           ? read(tree, sought[i], value)
                           : lookup == tree::Lookup::kFound && resolve(stamp, value));
    }
  }
}

void View::fetch_near(TreeId tree, std::span<const double> fractions) const {
  if (is_private(tree)) [[unlikely]] {
    return;
  }
  tree::fetch_near(core_->forest, tree, fractions);
}

std::string View::key_near(TreeId tree, double fraction) const {
  if (is_private(tree)) [[unlikely]] {
    const PrivateTree& seen = private_tree(tree);
    return seen.size() == 0 ? ""
                            : seen.key_at(static_cast<std::size_t>(std::clamp(fraction, 0.0, 1.0) *
                                                                   (seen.size() - 1)));
  }
  return tree::key_near(core_->forest, tree, fraction);
}

std::vector<std::string> View::cut_range(TreeId tree, const KeyRange& range,
                                         std::size_t pieces) const {
  if (is_private(tree)) [[unlikely]] {
    return private_tree(tree).cut_range(range, pieces);
  }
  return tree::cut_range(core_->forest, tree, range.lower, range.upper, pieces);
}

double View::estimate_entries(TreeId tree, const KeyRange& range) const {
  if (is_private(tree)) [[unlikely]] {
    const auto [first, end] = private_tree(tree).ranks(range);
    return end - first;
  }
  const tree::Target upper =
      range.upper ? tree::Target{*range.upper} : tree::Target{.side = tree::Target::Side::kPastAll};
  return tree::estimate_between(core_->forest, tree, {range.lower}, upper);
}

}  // namespace baton::txn
