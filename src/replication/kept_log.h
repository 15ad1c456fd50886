// The log that a primary keeps for each member of its cluster, however long that one is away,
// copies pages or takes to open them. Safety does not depend on it. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/thread_mutex.h"
#include "log/log.h"
#include "txn/store.h"

namespace baton::replication {

// So much is kept for a member that is reporting, whatever the disks' room.
inline constexpr std::uint64_t kLeastCatchUpBytes = 4ULL << 30;

class KeptLog {
 public:
  explicit KeptLog(txn::Store& store) : store_(store) {}

  // Keeps all that it may for those that have yet to report, and nothing for anyone else.
  void set_members(const std::vector<std::string>& members);
  void note_durable(const std::string& member, Lsn durable);
  // It is about to take a copy, which may end anywhere in the log that is still here.
  void note_copying(const std::string& member);

  // Lets go of what is beyond the limit. `is_reporting` takes a member's name.
  void trim(const std::function<bool(const std::string&)>& is_reporting);
  // A copy moves fewer bytes than more log than this would.
  std::uint64_t longest_catch_up() const { return longest_catch_up_; }

 private:
  struct Need {
    Lsn from{};
    bool is_known = false;  // Otherwise it may need less, so a part is worth keeping.
    std::optional<log::Hold> hold;
  };

  Need need_all() const;
  void let_go(const std::vector<Need>& needs);
  std::uint64_t room_for(std::uint64_t kept) const;

  txn::Store& store_;
  std::atomic<std::uint64_t> longest_catch_up_ = UINT64_MAX;  // Until it is first measured.
  ThreadMutex mutex_;
  std::map<std::string, Need> needs_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::replication
