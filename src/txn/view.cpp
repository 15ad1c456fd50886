#include "txn/view.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "base/check.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "runtime/task.h"
#include "tree/delta.h"
#include "tree/version_loans.h"
#include "txn/core.h"
#include "txn/undo_debts.h"

namespace baton::txn {
namespace {

using tree::Stamp;

std::string_view read_version_or_copy(tree::Forest& forest, TxnId writer,
                                      tree::VersionAddress address, std::string& buffer) {
  try {
    return forest.versions.read_encoded(address, buffer);
  } catch (const SqlError& error) {
    auto copy = log::is_damage(error) ? UndoDebts(forest, writer).version(address) : std::nullopt;
    if (!copy) {
      throw;
    }
    return buffer = std::move(*copy);
  }
}

}  // namespace

[[gnu::flatten]] bool View::sees(const Stamp& stamp) const {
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
[[gnu::flatten]] bool View::may_use_base(const Stamp& stamp) const {
  return stamp.base.address != tree::VersionAddress{} && !is_own(stamp) &&
         raw(stamp.writer) >= raw(snapshot().horizon()) + core_->options.old_snapshot_transactions;
}

void View::step_back(Stamp& stamp, std::string& value, bool may_skip) const {
  // A walk can wait for the disk, so the buffer is borrowed rather than shared between fibers.
  thread_local std::string spare;
  std::string buffer = std::exchange(spare, {});
  const absl::Cleanup gives_back = [&] { spare = std::move(buffer); };
  tree::apply_delta(step_stamp_back(stamp, buffer, may_skip, nullptr, {}), value);
}

std::string_view View::step_stamp_back(Stamp& stamp, std::string& buffer, bool may_skip,
                                       tree::VersionLoans* loans, std::string_view copy) const {
  if (may_skip && stamp.depth % 4 == 3) {  // A walk can be long, and a short one never looks.
    runtime::yield_point();
  }
  // A row's versions are in commit order, so everything newer than an unseen one is unseen too.
  const auto is_unseen = [&, &seen = snapshot()](TxnId writer) {
    return writer != *own_id_ && !seen.finished(writer);
  };
  // Only a base is read on the chance that it helps.
  bool is_needed = !(may_skip && may_use_base(stamp));
  for (tree::VersionAddress address = is_needed ? stamp.previous : stamp.base.address;;) {
    if (copy.empty() && loans != nullptr && !loans->is_at_hand(address)) {
      return {};
    }
    schedule_point("view.before_version");
    std::string_view bytes =
        copy.empty() && loans != nullptr ? loans->find(address) : std::exchange(copy, {});
    const auto read = [&] {
      bytes = read_version_or_copy(core_->forest, stamp.writer, address, buffer);
    };
    if (bytes.empty()) {
      is_needed ? read() : void(log::is_undamaged(read));
    }
    pin().check();
    if (bytes.empty() && !std::exchange(is_needed, true)) {
      address = stamp.previous;
      continue;
    }
    if (bytes.empty() && snapshot().is_stranded(stamp.writer)) {
      throw left_by_stranded(stamp.writer);
    }
    CHECK(!bytes.empty(), "version {} is gone while a snapshot needs it", raw(address));
    tree::VersionView version(bytes);
    CHECK(version.has_replaced, "version {} has replaced nothing", raw(address));
    if (!std::exchange(is_needed, true) && !is_unseen(version.writer)) {
      address = stamp.previous;
      continue;
    }
    // That is not so of the transaction's own, which it may see though it misses those before them.
    // From a base that was renewed, an earlier one is the shorter way. The next step takes that, so
    // that a scan can fetch many together.
    if (may_skip && version.link_count > 0 && !is_own(version.replaced) &&
        is_unseen(version.replaced.writer)) {
      const tree::VersionView::Shortcuts shortcuts = version.shortcuts(is_unseen);
      if (shortcuts.has_bases) {
        version.replaced.base.address = shortcuts.base;
      }
      if (shortcuts.anchor != tree::VersionAddress{} && !may_use_base(version.replaced)) {
        address = shortcuts.anchor;
        continue;
      }
    }
    stamp = version.replaced;
    return version.delta;
  }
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

}  // namespace baton::txn
