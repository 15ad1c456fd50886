// What a node sends for a backup. Each call gets one of two things, and both ends block.
//
//   the log     A checkpoint and the log after it, as a copy of the folder without its pages
//               (pages/copy_chunks.h). It goes on until the caller has all the pages.
//   some pages  As pages/backup_pages.h gives them, from this node or from page servers.
//
// Invariant: every page is at least as new as that checkpoint, and is from a log that is a prefix
// of the one that is sent. That is all that recovery asks, whichever node and backup it came from.
//
// A caller that is slow to take what it is sent says that it is still there, and the node waits for
// as long as it does.
//
// The caller's end throws runtime::NetworkError, or SqlError if the node cannot be copied.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

#include "pages/backup_pages.h"
#include "pages/copy_chunks.h"
#include "replication/channel.h"
#include "txn/archive_slot.h"
#include "txn/store.h"

namespace baton::replication {

using txn::kArchiveSlot;

struct BackupFacts {
  std::uint64_t cluster = 0;
  Lsn end{};  // The number that clients know the end of its log by.
  // Of its last commit, or of its own start if it has none. Microseconds since 1970.
  std::int64_t time = 0;
  bool has_archive = false;  // The cluster was archiving its log, and in a manifest to that folder.
};

// Says where a log ended, so that a node can tell whether its own continues that.
using LogProof = std::string;
pages::CopiedLogEnd read_proof(std::string_view proof);

void send_backup(txn::Store& store, Channel& channel);

class BackupLogReceiver {
 public:
  using TakeChunk = absl::FunctionRef<void(std::string_view)>;

  // `base` is of an earlier backup, or empty. `rate` is for a BackupPace.
  BackupLogReceiver(Channel& channel, const LogProof& base, std::uint64_t rate);

  Lsn redo() const { return redo_; }
  // Whether the node has proved that its log goes on from the base's.
  bool continues_base() const { return continues_base_; }

  // Takes what has been saved so far. The node waits for half a minute at most. `of_pages` are the
  // logs of the pages that have been stored since the last call.
  void catch_up(std::span<const LogProof> of_pages, TakeChunk take);
  // Takes the rest, which covers those logs and all that catch_up() was told of.
  std::pair<BackupFacts, LogProof> finish(std::span<const LogProof> of_pages, TakeChunk take);

 private:
  ByteReader take_chunks(TakeChunk take);

  Channel& channel_;
  Lsn redo_{};
  bool continues_base_ = false;
};

// Each batch is its kind and its body. `proof` covers all that have been taken, even if this
// throws.
void receive_backup_pages(Channel& channel, const pages::PageSelection& selection,
                          std::uint64_t rate, LogProof& proof,
                          absl::FunctionRef<void(std::string_view)> take_batch);

}  // namespace baton::replication
