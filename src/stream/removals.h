// Which published tables have lost a key that some slot's consumer may still have. Thread-safe.
#pragma once

#include <optional>
#include <set>

#include "runtime/sync.h"
#include "stream/commit_reader.h"
#include "txn/store.h"

namespace baton::stream {

// It keeps the log that it has yet to read.
class Removals final : ChangeSink {
 public:
  // Counts every commit that a consumer has yet to confirm now, and all later ones. For a primary.
  explicit Removals(txn::Store& store);

  // Whether a commit so far has truncated one of the tables, deleted from it or changed a key.
  // Waits until those commits are saved, and reads their log.
  bool include_any(std::span<const catalog::Oid> tables);

 private:
  void change(const Commit& commit, Lsn position, std::string_view change) override;
  bool is_full() const override { return false; }
  bool end(const Commit& /*commit*/) override { return true; }

  log::Log& log_;
  runtime::Mutex mutex_;                // Guards the rest.
  std::optional<CommitReader> reader_;  // None if there is no consumer.
  std::set<catalog::Oid> tables_;
};

}  // namespace baton::stream
