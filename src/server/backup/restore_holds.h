// Keeps a prune from removing what a running restore reads. Thread-safe.
//
// A hold is a lock with a position in its name, so it ends with its process. Nobody waits for one:
// a prune leaves what is held to the next prune.
#pragma once

#include <optional>

#include "server/backup/vault.h"

namespace baton::server {

class RestoreHold {
 public:
  // Holds every backup that no prune has given up yet, with its log. It holds nothing in a vault
  // that cannot be written.
  explicit RestoreHold(const Vault& vault);
  RestoreHold(const RestoreHold&) = delete;
  RestoreHold& operator=(const RestoreHold&) = delete;
  ~RestoreHold();

 private:
  const Depot& depot_;
  std::string name_;
  Vault::Lock lock_;
};

// `position`, or the earliest before it that is held. Clears away the holds of killed restores.
Lsn first_held_or(const Vault& vault, Lsn position);

}  // namespace baton::server
