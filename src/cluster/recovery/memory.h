// What a data folder remembers of its cluster, so that a later process notices an etcd that has
// gone back, or that its name has passed to another machine. Thread-safe.
//
// It is a second guard, so a node goes on if the file is damaged or the disk has no room for it.
#pragma once

#include <compare>
#include <filesystem>
#include <string>
#include <vector>

#include "base/thread_mutex.h"
#include "cluster/etcd/registry.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

// Of two, the greater is the newer.
struct Password {
  std::uint64_t number = 0;  // Rises with each change. Zero for none.
  std::string verifier;
  std::string retired;  // A short digest of each verifier that it has replaced.

  auto operator<=>(const Password&) const = default;
};

struct Recollection {
  std::string folder;            // Random.
  Serial serial = 0;             // Of the last process that ran on it.
  Record record;                 // The newest that it saw.
  Password password;             // The first superuser's.
  std::string configured;        // The verifier that its own settings had.
  std::string placement;         // The newest that it saw, as etcd had it.
  bool cleared = false;          // As in probation.h. Release 0.4.0 drops this as it starts.
  std::vector<Member> voteless;  // The members that are not voters, if this node is one.
  Holders forgotten;             // Those that it has seen taken off the list.
};

class Memory {
 public:
  // Throws SqlError if the folder is marked as replaced. One that is not `bound` remembers nothing.
  Memory(std::filesystem::path dir, bool bound);

  // Whether the folder was last in a cluster whose formats this release cannot write.
  static bool is_of_earlier_release(const std::filesystem::path& dir);

  const Recollection& at_start() const { return at_start_; }

  // These wait for the disk, if there is anything new.
  void keep(Serial serial);
  void keep(const Record& record);
  void keep(const Password& password, const std::string& configured);
  void keep_placement(const std::string& placement);
  void keep_cleared(bool cleared);  // Only a copy takes that back.
  void keep_members(const std::vector<Member>& voteless, const Holders& forgotten);
  // Marks the folder as replaced by the process `successor`, until an operator removes the mark.
  // Throws SqlError, to say so.
  [[noreturn]] void give_up_name(Serial successor, const std::string& why);

 private:
  void write() const REQUIRES_LOCK(mutex_);

  const std::filesystem::path dir_;
  const Recollection at_start_;
  ThreadMutex mutex_;
  Recollection kept_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::cluster
