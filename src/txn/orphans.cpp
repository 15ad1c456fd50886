#include "txn/orphans.h"

#include "txn/undo.h"

namespace baton::txn {

Orphans::Orphans(Core& core, const ReplayState& state) : core_(core) {
  const auto adopt = [&](TxnId id) {
    Orphan& orphan = orphans_.emplace_back();
    orphan.participant.owner = "rollback after a restart";
    orphan.participant.id = id;
    if (const auto span = state.writers.find(id); span != state.writers.end()) {
      orphan.first = span->second.first;
      orphan.end = span->second.last + 1;
      orphan.participant.first_version_page = orphan.first;
    }
    core_.participants.add_writer(orphan.participant);
  };
  for (const TxnId id : state.snapshot.unfinished) {
    adopt(id);
  }
  for (TxnId id = state.snapshot.xmax; id < state.next_id; id = successor(id)) {
    adopt(id);
  }
}

bool Orphans::step() {
  if (orphans_.empty()) {
    return false;
  }
  Orphan& orphan = orphans_.front();
  if (orphan.end > orphan.first) {
    undo_page(core_.forest, orphan.participant.id, orphan.end - 1);
    --orphan.end;
    orphans_.splice(orphans_.end(), orphans_, orphans_.begin());
    return true;
  }
  core_.order.append_abort(orphan.participant.id);
  runtime::WakeBatch wakes;
  core_.participants.remove_writer(orphan.participant, wakes);
  orphans_.pop_front();
  return true;
}

}  // namespace baton::txn
