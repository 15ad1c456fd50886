#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "log/log.h"
#include "pages/buffer_pool.h"

namespace baton::pages {

// Where recovery starts. Every change at or before `redo` is in the page store.
struct Checkpoint {
  Lsn redo = log::kLogStart;
  std::string state;  // The transaction layer's state at `redo`. Empty in a new folder.
};

struct StorageOptions {
  std::filesystem::path dir;
  std::size_t memory_bytes = 256 << 20;             // The buffer pool and the log's buffer.
  std::uint64_t checkpoint_log_bytes = 1ULL << 30;  // About the most log that recovery replays.
  std::uint64_t keep_log_bytes = 0;                 // Newest log kept for absent replicas.
};

enum class FolderState { kEmpty, kPartialCopy, kWhole };
FolderState inspect_folder(const StorageOptions& options);

// One data folder: its lock, log, page store, buffer pool and checkpoints.
class Storage {
 public:
  // Opens or creates the folder and replays nothing. Throws SqlError if it is in use, damaged, a
  // partial copy, or of a newer format.
  explicit Storage(const StorageOptions& options);
  // Takes no checkpoint: the next open recovers as after a crash.
  ~Storage();

  log::Log& log();
  BufferPool& pool();
  Checkpoint last_checkpoint() const;

  // Starts continuous checkpoints. `capture` names a position whose records have all been applied
  // to their pages, or are being applied under a latch that is already held.
  void start_checkpoints(std::function<Checkpoint()> capture);
  void stop_checkpoints();
  // Takes one at full speed. Returns false if its position was not saved by the deadline.
  bool checkpoint_now(Deadline deadline);

  // Call before waiting for sessions to end, if saved() may be stuck. Ends checkpoints for good,
  // and frees whoever waits for room in a pool that is full of unsaved pages.
  void begin_shutdown();
};

}  // namespace baton::pages
