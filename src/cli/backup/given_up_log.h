// Which archived commits a time can no longer mean.
//
// A region that is cut off may go on archiving after the other has been promoted by force. From
// that moment the cluster's history is the new one, though the archive may have only the old one's
// log.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "server/backup/vault.h"

namespace baton::cli {

// Give it each backup that reading starts from, and each commit, in the archive's order.
class GivenUpLog {
 public:
  // `newest` is the last sound backup. Times are microseconds since 1970.
  GivenUpLog(const server::Vault& vault, const server::BackupManifest& newest);

  // The log up to `position`, a place in the log itself, has its last commit at `commit_time`.
  void note(Lsn number, Lsn position, std::int64_t commit_time);
  // Whether a history that lacks the log just noted had begun by that time.
  bool was_replaced_by(std::int64_t time) const;

 private:
  struct Loss {
    server::Fork fork;
    std::optional<Lsn> start;               // Unknown until the new history has a backup.
    std::optional<std::int64_t> last_kept;  // The time of the last commit before that.
    bool is_passed = false;                 // The log just noted is of those that it gave up.
  };

  std::vector<Loss> losses_;
};

}  // namespace baton::cli
