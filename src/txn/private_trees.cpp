#include "txn/private_trees.h"

#include <atomic>

#include "txn/private_leaf.h"
#include "txn/row_access.h"

namespace baton::txn {
namespace {

bool fits_private_leaf(const Entry& entry) {
  return entry.key.size() <= kMaxKeyBytes && entry.value.size() <= kMaxValueBytes &&
         entry.key.size() + entry.value.size() <= PrivateLeaf::kMaxEntryBytes;
}

}  // namespace

void check_private_sizes(const Entry& entry) {
  RowAccess::check_sizes(entry.key, entry.value.size());
  if (!fits_private_leaf(entry)) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "row is too big for a temporary table: size {} with its key, maximum size {}",
                   entry.key.size() + entry.value.size(), PrivateLeaf::kMaxEntryBytes);
  }
}

void PrivateTrees::rollback_to(const PrivateStatePtr& mark) {
  newest_ = mark ? mark : committed_;
  pages_.give_back();
}

void PrivateTrees::commit() {
  if (std::exchange(keeps_erased_keys_, false)) {
    for (auto& [id, tree] : const_cast<PrivateState&>(*newest_).trees) {
      tree.erased = {};
    }
  }
  if (has_changes()) {
    transaction_ += PrivateStamp{1} << 32;
    committed_ = newest_;
  }
  pages_.give_back();
}

PrivateState& PrivateTrees::own_state() {
  if (transaction_ >> 32 == UINT32_MAX) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "cannot change temporary tables in more than 2^32-1 transactions of a session");
  }
  if (newest_.use_count() > 1) {
    newest_ = std::make_shared<PrivateState>(*newest_);
  }
  return const_cast<PrivateState&>(*newest_);
}

const PrivateState::Tree& PrivateTrees::newest(TreeId tree) const {
  const auto found = newest_->trees.find(tree);
  if (found == newest_->trees.end()) {
    throw SqlError(sqlstate::kObjectInUse,
                   "a temporary table was dropped or rewritten while a query was using it");
  }
  return found->second;
}

PrivateState::Tree& PrivateTrees::own_tree(TreeId tree) {
  own_state();
  return const_cast<PrivateState::Tree&>(newest(tree));
}

// The planner's samples are the node's, and go by this number.
TreeId PrivateTrees::create() {
  static std::atomic<std::uint64_t> next = raw(kFirstPrivateTree);
  const TreeId tree{next++};
  own_state().trees.try_emplace(tree);
  return tree;
}

// As with other trees, one that was built after the view shows its entries to that too.
const PrivateTree& PrivateTrees::seen_by(const View& view, TreeId tree) const {
  if (const PrivateState* seen = view.private_state_.get()) {
    if (const auto found = seen->trees.find(tree); found != seen->trees.end()) {
      return found->second.entries;
    }
  }
  return newest(tree).entries;
}

bool PrivateTrees::has_changed(const View& view, TreeId tree, std::string_view key) const {
  return lock(view, tree, key, Basis::kView, nullptr) == Outcome::kSelfModified;
}

bool PrivateTrees::has_later_change(const View& view, TreeId tree, std::string_view key) const {
  const PrivateState::Tree& now = newest(tree);
  const std::optional<PrivateStamp> stamp = now.entries.find(key);
  return stamp.value_or(now.erased.find(key).value_or(now.last_erase)) > stamp_of(view) &&
         (stamp || seen_by(view, tree).find(key));
}

bool PrivateTrees::has_written(TreeId tree, std::string_view key) const {
  return newest(tree).entries.find(key).value_or(0) > transaction_;
}

std::size_t PrivateTrees::insert_run(const View& view, TreeId tree, std::span<const Entry> rising) {
  check_private_sizes(rising.front());
  const auto too_large = std::ranges::find_if_not(rising, fits_private_leaf);
  return own_tree(tree).entries.insert_run(pages_, {rising.begin(), too_large}, stamp_of(view));
}

Outcome PrivateTrees::lock(const View& view, TreeId tree, std::string_view key, Basis basis,
                           std::string* value) const {
  if (const std::optional<PrivateStamp> stamp = newest(tree).entries.find(key, value)) {
    return basis == Basis::kView && *stamp >= stamp_of(view) ? Outcome::kSelfModified
                                                             : Outcome::kDone;
  }
  return basis == Basis::kView && seen_by(view, tree).find(key) ? Outcome::kSelfModified
                                                                : Outcome::kGone;
}

Outcome PrivateTrees::update(const View& view, TreeId tree, const Entry& entry, Basis basis) {
  check_private_sizes(entry);
  const Outcome outcome = lock(view, tree, entry.key, basis, nullptr);
  if (outcome == Outcome::kDone) {
    own_tree(tree).entries.replace(pages_, entry, stamp_of(view));
  }
  return outcome;
}

Outcome PrivateTrees::erase(const View& view, TreeId tree, std::string_view key, Basis basis) {
  const Outcome outcome = lock(view, tree, key, basis, nullptr);
  if (outcome == Outcome::kDone) {
    PrivateState::Tree& changed = own_tree(tree);
    changed.entries.erase(pages_, key);
    if (changed.erased.find(key)) {
      changed.erased.erase(pages_, key);
    }
    const PrivateStamp stamp = stamp_of(view);
    if (stamp > changed.last_erase && changed.last_eraser.expired()) {
      if (!view.sign_of_life_) {
        view.sign_of_life_ = std::make_shared<char>();
      }
      changed.last_erase = stamp;
      changed.last_eraser = view.sign_of_life_;
    } else if (stamp != changed.last_erase) {
      keeps_erased_keys_ = true;
      const Entry entry{key, {}};
      changed.erased.insert_run(pages_, {&entry, 1}, stamp);
    }
  }
  return outcome;
}

}  // namespace baton::txn
