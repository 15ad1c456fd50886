// What this layer writes to the log and to checkpoints.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "log/record.h"
#include "tree/version_store.h"
#include "txn/snapshot.h"

namespace baton::txn {

// Of a kCommit or kAbort record. The position is the record's own.
std::string encode_ending(const Ending& ending);
Ending decode_ending(const log::Record& record);

struct FloorRecord {
  TxnId floor;
  bool forced = false;  // By the retention limit, over snapshots that the primary knew of.

  std::string encode() const;
  static FloorRecord decode(std::string_view payload);
};

std::string encode_versions_dropped(tree::VersionPageNumber end);
tree::VersionPageNumber decode_versions_dropped(std::string_view payload);

// The version pages that hold all of one transaction's versions, among those of others.
struct VersionSpan {
  tree::VersionPageNumber first;
  tree::VersionPageNumber last;
  std::uint64_t undo_log_bytes = 0;  // About what a rollback would log.
};

// Undoing a change logs no more than its version holds, with a stamp and a header.
constexpr std::uint64_t log_bytes_to_undo(std::string_view version) { return version.size() + 32; }

// What replay needs, beside the pages, to go on from one log position. The snapshot and the floor
// are exact for that position. The other fields may be from a little later.
struct ReplayState {
  Snapshot snapshot;
  TxnId floor{};
  TxnId next_id{1};
  tree::VersionPageNumber versions_begin = 0;
  tree::VersionPageNumber versions_end = 0;
  std::map<TxnId, VersionSpan> writers;  // Unfinished transactions that have changed something.
  std::string slots;                     // As SlotTable encodes them. Exact too.
  std::string deletions;                 // As tree::DeletionTally encodes them.
  std::vector<SkippedIds> skipped;       // Exact too.
  std::string kept;                      // As KeptTable encodes them. Exact too.

  std::string encode() const;
  // Empty bytes are the state of an empty log.
  static ReplayState decode(std::string_view bytes);
};

}  // namespace baton::txn
