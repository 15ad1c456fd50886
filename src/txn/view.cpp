#include "txn/view.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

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
  const auto farthest_unseen = [&](std::span<const tree::Anchor::Link> links) {
    const auto farthest_first = links | std::views::reverse;
    const auto link = std::ranges::find_if(farthest_first, is_unseen, &tree::Anchor::Link::creator);
    return link != farthest_first.end() ? &*link : nullptr;
  };
  // That is not so of the transaction's own, which it may see though it misses those before them.
  // From a base that was renewed, an earlier one is the shorter way. The next step takes that, so
  // that a scan can fetch many together.
  while (may_skip && version->anchor && !is_own(*version->replaced)) {
    if (const auto bases = version->anchor->to_bases(); !bases.empty()) {
      const tree::Anchor::Link* base = farthest_unseen(bases);
      version->replaced->base.address = base != nullptr ? base->address : tree::VersionAddress{};
    }
    const tree::Anchor::Link* link = farthest_unseen(version->anchor->to_anchors());
    if (link == nullptr || may_use_base(*version->replaced)) {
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

}  // namespace baton::txn
