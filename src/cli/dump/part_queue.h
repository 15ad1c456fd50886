// Hands out a dump's parts to the machines that write them, and records where each one is.
// Thread-safe.
//
// Invariant: a part counts as finished only while the machine that wrote it is still in the dump.
// One that drops out may be gone with its disk, so all its parts are handed out again.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cli/dump/part_copier.h"

namespace baton::cli {

class PartQueue {
 public:
  PartQueue(std::vector<Part> parts, Progress& progress);

  // A machine is named by its place, as in Part. Empty at the deadline, and as in PartSupply.
  std::optional<Assignment> take(const std::string& place, const std::stop_token& stop,
                                 Deadline deadline);
  void finish(std::size_t number, const Digest& digest);
  void give_back(std::size_t number);
  // Takes parts that the machine finished before an interruption, unless another has them or has
  // begun them. Returns the files that it has taken.
  std::set<std::string> adopt(const std::string& place, const FinishedParts& finished);
  // Hands out all the machine's parts again.
  void take_back(const std::string& place);
  // The same, but not once every part is finished, when the others may be fetching the manifest.
  void drop(const std::string& place);

  std::size_t unfinished() const;
  std::vector<Part> parts() const;

 private:
  void requeue(const std::string& place);  // Requires the mutex.

  Progress& progress_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Part> parts_;
  std::deque<std::size_t> waiting_;
  std::size_t unfinished_;
};

}  // namespace baton::cli
