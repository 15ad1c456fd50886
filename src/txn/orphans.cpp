#include "txn/orphans.h"

#include <numeric>

#include "log/file_format.h"
#include "txn/undo.h"

namespace baton::txn {

Orphans::Orphans(Core& core, const ReplayState& state) : core_(core), stranded_(core) {
  const auto add = [&](TxnId id) {
    Orphan& orphan = orphans_.emplace_back();
    orphan.participant.owner = "rollback after a restart";
    orphan.participant.id = id;
    orphan.participant.undone_from = 0;
    if (const auto span = state.writers.find(id);
        span != state.writers.end() && !state.snapshot.is_stranded(id)) {
      take_over(orphan, span->second);
    }
    core_.participants.add_writer(orphan.participant);
    if (state.snapshot.is_stranded(id)) {
      stranded_.adopt(orphan.participant, Stranded::Logged::kYes);
      orphans_.pop_back();
    }
  };
  for (const TxnId id : state.snapshot.unfinished.list()) {
    add(id);
  }
  for (TxnId id = state.snapshot.xmax; id < state.next_id; id = successor(id)) {
    add(id);
  }
  count_ = orphans_.size();
}

void Orphans::take_over(Orphan& orphan, VersionSpan span) {
  orphan.participant.first_version_page = orphan.first = span.first;
  orphan.end = span.last + 1;
  orphan.participant.undo_log_bytes = span.undo_log_bytes;
  core_.forest.pool.room().inherit(span.undo_log_bytes);
}

void Orphans::adopt(Participant& writer, VersionSpan span) {
  runtime::WakeBatch wakes;
  const std::scoped_lock lock(mutex_);
  Orphan& orphan = adopted_.emplace_back();
  orphan.participant.owner = "rollback in the background";
  orphan.participant.id = writer.id;
  orphan.participant.undone_from = 0;
  ++count_;
  take_over(orphan, span);
  orphan.end = std::max(orphan.end, core_.forest.versions.end());
  core_.participants.hand_over(writer, orphan.participant, wakes);
}

// Most pages of a span that starts on the placed shelf were filled before its writer began.
void Orphans::undo_next_page(Orphan& orphan) {
  constexpr tree::VersionPageNumber kReadAheadPages = 64;
  const tree::VersionStore& versions = core_.forest.versions;
  const tree::VersionPageNumber stop =
      orphan.end - std::min(orphan.end - orphan.first, kReadAheadPages);
  if (orphan.asked >= orphan.end) {
    std::vector<tree::VersionPageNumber> numbers(orphan.end - stop);
    std::iota(numbers.begin(), numbers.end(), orphan.asked = stop);
    versions.fetch(numbers);
  }
  for (bool undid = false; orphan.end > stop && !undid; --orphan.end) {
    const TxnId id = orphan.participant.id;
    const auto undo = [&] {
      undid = versions.summary(orphan.end - 1).newest_writer >= id;
      if (undid) {
        undo_page(core_.forest, id, orphan.end - 1);
      }
    };
    if (!log::is_undamaged(undo)) {
      orphan.has_met_damage = true;
      stranded_.undo_or_owe(id, orphan.end - 1, orphan.first);
    }
  }
}

bool Orphans::step() {
  {
    const std::scoped_lock lock(mutex_);
    orphans_.splice(orphans_.end(), adopted_);
  }
  if (orphans_.empty()) {
    return false;
  }
  Orphan& orphan = orphans_.front();
  if (orphan.end > orphan.first) {
    orphans_.splice(orphans_.end(), orphans_, orphans_.begin());  // Even if its page is away.
    undo_next_page(orphan);
    return true;
  }
  if (orphan.has_met_damage && UndoDebts(core_.forest, orphan.participant.id).any()) {
    stranded_.adopt(orphan.participant, Stranded::Logged::kNo);
  } else {
    core_.order.append_abort(orphan.participant.id);
    runtime::WakeBatch wakes;
    core_.participants.remove_writer(orphan.participant, wakes);
  }
  core_.forest.pool.room().withdraw_inherited(orphan.participant.undo_log_bytes);
  orphans_.pop_front();
  --count_;
  return true;
}

}  // namespace baton::txn
