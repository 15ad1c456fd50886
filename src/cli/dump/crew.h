// A dump whose parts are written on several machines. One `baton dump --listen` exports the
// snapshot and hands out parts, and each `baton dump --join` writes some into its own folder.
//
// A joiner speaks and the leader answers, in JSON, over an encrypted channel:
//
//   hello    its place          where to read, and the dump's ID if it can be resumed
//   offer    earlier parts      those that it has taken. One that resumes says this first
//   ready                       nothing. It ends the offers
//   take                        a part, or none just now, or that all are finished
//   finish   a part's digest    nothing
//   give_back, alive            nothing
//   manifest                    the next piece of it, or nothing at its end
//   stored                      nothing. The leader writes its manifest only after all have said so
#pragma once

#include <condition_variable>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>

#include "cli/dump/part_queue.h"
#include "replication/acceptor.h"

namespace baton::cli {

// The machine's name and the folder's full path.
std::string place_of(const DumpFolder& folder);

// The leader's end.
class Crew {
 public:
  // Returns once `options.machines` - 1 others have joined. Throws if they have not in time.
  Crew(const DumpOptions& options, Reading reading, const Manifest& manifest, PartQueue& queue,
       Progress& progress);

  // Returns once no joiner is left. False if one was lost after the last part was finished, and
  // before it had stored the manifest. Its parts are then in the queue again.
  bool wait_for_joiners();

 private:
  bool has_started() const;  // Requires the mutex.
  void serve(replication::Channel& channel);
  // Empty if it may join.
  std::string refusal_of(const nlohmann::json& hello) const;
  void converse(replication::Channel& channel, const std::string& place, std::size_t order);
  nlohmann::json answer(const nlohmann::json& request, const std::string& place);

  const DumpOptions& options_;
  const Reading reading_;
  const Manifest& manifest_;  // Its parts come from the queue.
  PartQueue& queue_;
  Progress& progress_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::set<std::string> places_;  // That have ever joined, and the leader's.
  std::set<std::string> stored_;
  std::set<std::string> offering_;  // No part is handed out before these have said what they have.
  std::size_t present_ = 0;
  replication::Acceptor acceptor_;
};

// `baton dump --join`. Throws unless this machine's parts and the manifest are durable.
void join_dump(const DumpOptions& options);

}  // namespace baton::cli
