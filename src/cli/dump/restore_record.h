// Which steps of a restore are done. It is a table in the database that is being restored, and
// goes when the restore ends.
//
// Invariant: a step and its row commit together, so each takes effect exactly once, however the
// restore or the server was stopped, and even if an earlier attempt's session is still running.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

class RestoreRecord {
 public:
  // `checksum` tells this dump, and the choice from it, from any other. Throws if the database has
  // an unfinished restore of another. `is_ours` judges the steps of one that an older release
  // began.
  RestoreRecord(Connection& connection, const std::string& checksum,
                absl::FunctionRef<bool(const std::set<std::string>&)> is_ours);

  bool is_of_older_release() const { return is_resumed() && !was_done(identity_); }
  bool is_resumed() const { return !done_.empty(); }
  bool was_done(const std::string& step) const { return done_.contains(step); }

  // These run in the caller's transaction.
  void begin(Connection& connection, const std::set<std::string>& notes) const;
  // Has the server keep others from writing to these (sql/session/unfinished_restore.h).
  static void close(Connection& connection, std::set<Object> relations);
  static std::set<std::string> read(Connection& connection);
  static void drop(Connection& connection);

  // Runs `work` in a transaction, unless the step is done. Thread-safe.
  static void once(Connection& connection, const std::string& step, absl::FunctionRef<void()> work);

 private:
  const std::string identity_;
  std::set<std::string> done_;  // By earlier attempts.
};

}  // namespace baton::cli
