// Hands out the shares of one query, to the calling session and to a fiber for each other replica.
// All of those run on one worker.
//
// Each node has a run of the shares as its own, and then takes from the ends of others' runs.
//
// Invariant: the session is given every share exactly once, with a replica's answer or to run by
// itself. So no failure of a replica, and no error that a share meets there, reaches the query.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/task.h"
#include "sql/exec/other_replicas.h"
#include "sql/exec/shares.h"

namespace baton::sql::exec {

class ShareBoard : public std::enable_shared_from_this<ShareBoard> {
 public:
  struct Turn {
    std::size_t number;
    std::optional<std::string> answer;
    Share to_run;  // If there is none. It may take in the shares after this one.
  };

  // `nodes` is as OtherReplicas::list gives them. With `joins_shares`, a session that is left alone
  // runs neighbouring shares as one, and so builds no join's table for each.
  ShareBoard(std::vector<Share> shares, std::vector<std::string> nodes, bool joins_shares);

  void ask_others(const OtherReplicas& replicas, ShareRequest request);
  // None once all have been given. It may wait, and obeys interrupts.
  std::optional<Turn> next();
  // Has the replicas stop. Their fibers may keep the board for a moment more.
  void close() noexcept;

 private:
  enum class Progress : std::uint8_t { kFree, kLent, kAnswered, kGiven };
  struct Slot {
    Progress progress = Progress::kFree;
    std::size_t node = 0;
    Deadline lent_at;
    std::string answer;
  };

  std::optional<std::size_t> find_free(std::size_t node) const;
  std::optional<std::size_t> lend(std::size_t node);
  void stand_for(std::size_t node, std::size_t first,
                 const std::function<OtherReplicas::Ask(const std::string&)>& call);
  void dismiss(std::size_t node);
  Turn give(std::size_t number);

  const std::vector<Share> shares_;
  const std::vector<std::string> nodes_;
  const bool joins_shares_;
  const std::shared_ptr<runtime::Task> session_ = runtime::Task::current().shared_from_this();
  ShareRequest request_;
  std::vector<Slot> slots_;
  std::vector<std::shared_ptr<runtime::Task>> fibers_;  // By node.
  std::optional<Deadline> own_start_;                   // Of a share that the session is running.
  Duration longest_share_{};
};

}  // namespace baton::sql::exec
