#include "cli/backup/given_up_log.h"

#include <algorithm>

#include "log/numbering.h"

namespace baton::cli {

GivenUpLog::GivenUpLog(const server::Vault& vault, const server::BackupManifest& newest) {
  const std::vector<log::EpochStart> known =
      newest.proof.empty() ? std::vector<log::EpochStart>()
                           : replication::read_proof(newest.proof).history.epochs;
  for (const server::Fork& fork : vault.forks(newest.facts.cluster)) {
    if (!fork.run_began) {  // Otherwise it is a restore's, and another cluster.
      const auto loss = std::ranges::find(known, fork.epoch, &log::EpochStart::epoch);
      losses_.push_back({fork, loss != known.end() ? std::optional(loss->start) : std::nullopt});
    }
  }
}

void GivenUpLog::note(Lsn number, Lsn position, std::int64_t commit_time) {
  for (Loss& loss : losses_) {
    const bool is_older = log::Numbering::latest_loss_before(number) < loss.fork.epoch;
    const bool is_kept = loss.start && position <= *loss.start;
    loss.is_passed = is_older && !is_kept;
    loss.last_kept = is_older && is_kept ? commit_time : loss.last_kept;
  }
}

// A note is written once its history reaches the folder, which may be much later. But it tells how
// long after the last kept commit that history began.
bool GivenUpLog::was_replaced_by(std::int64_t time) const {
  using std::chrono::microseconds;
  return std::ranges::any_of(losses_, [&](const Loss& loss) {
    const std::int64_t noted = microseconds(loss.fork.made.time_since_epoch()).count();
    const std::int64_t pause = microseconds(loss.fork.made - loss.fork.parted).count();
    return loss.is_passed &&
           time >= (loss.start ? std::min(noted, loss.last_kept.value_or(0) + pause) : noted);
  });
}

}  // namespace baton::cli
