#pragma once

#include <functional>

#include "log/log.h"
#include "pages/borrower.h"
#include "pages/buffer_pool.h"
#include "pages/checkpointer.h"
#include "pages/folder.h"
#include "pages/holdings.h"
#include "pages/kept_pages.h"
#include "pages/local_store.h"
#include "pages/merger.h"
#include "pages/warmer.h"

namespace baton::pages {

// One data folder: its lock, log, page store, buffer pool and checkpoints.
// Destroying it takes no checkpoint: the next open recovers as after a crash.
class Storage {
 public:
  // Opens or creates the folder and replays nothing. Throws SqlError if it is in use, damaged, a
  // partial copy, or of a newer format. No stored page is newer than log().saved().
  explicit Storage(const StorageOptions& options);
  ~Storage() { begin_shutdown(); }  // The merger may be waiting for a frame.

  log::Log& log() { return log_; }
  BufferPool& pool() { return pool_; }
  Room& room() { return room_; }
  Holdings& holdings() { return store_; }
  const LocalStore& local() const { return local_; }
  Borrower& borrower() { return borrower_; }
  Warmer& warmer() { return warmer_; }
  const Tally& tally() const { return tally_; }
  std::uint64_t queued_change_bytes() const { return chunks_.used_bytes(); }
  Checkpoint last_checkpoint() const { return store_.last_checkpoint(); }
  bool has_spilled() const { return evictor_.has_spilled(); }  // See begin_shutdown().

  // Starts continuous checkpoints. `capture` names a position whose records have all been applied
  // to their pages, or are being applied under a latch that is already held.
  void start_checkpoints(std::function<Checkpoint()> capture);
  // The warmer's thread ends too, for good.
  void stop_checkpoints();
  // Takes one at full speed, after stop_checkpoints() too. Returns false if its position was not
  // saved by the deadline.
  bool checkpoint_now(Deadline deadline);
  // The same until `give_up` says so, which several threads may ask at once.
  bool checkpoint_unless(const std::function<bool()>& give_up);
  // The same while checkpoints are running, but by their thread, so the wait can be interrupted.
  bool await_checkpoint(Deadline deadline) {
    return !folder_.keeps_log() || checkpointer_.await_checkpoint(deadline);
  }

  // Reads from the disk what a start would need, apart from pages, and describes each damage.
  std::vector<std::string> check_own_files();

  // Call before waiting for sessions to end, if saved() may be stuck. It frees whoever waits for
  // room in a pool that is full of unsaved pages. If anyone did, no checkpoint succeeds again.
  // Whoever waits for a page from a peer gets an error.
  void begin_shutdown();
  // Has the destructor leave the pool there, unless some page is lost or was spilled, room is
  // short, this node stores only some pages, or replay has not ended. That commits the last
  // checkpoint again.
  void keep_pages_in(KeptPages& kept) { keep_in_ = &kept; }
  // The pages have the whole log, which ends there, and from now on get each record as it is made.
  void end_replay(Lsn reached);

 private:
  friend class FolderSource;

  // Runs once the members after it are gone, and so their threads.
  struct ClosingStep {
    ~ClosingStep() { run(); }
    std::function<void()> run;
  };

  void keep_pages();

  KeptPages kept_;
  KeptPages* keep_in_ = nullptr;
  bool has_whole_log_ = false;
  Folder folder_;
  Tally tally_;
  const std::shared_ptr<Frames> shared_frames_;
  Frames& frames_ = *shared_frames_;
  ChunkPool chunks_;
  ClosingStep returns_chunks_{[this] { chunks_.shrink(); }};
  LocalStore local_;
  Holdings store_;
  log::Log log_;
  ClosingStep keeps_pages_{[this] { keep_pages(); }};
  Evictor evictor_;
  ClosingStep notes_spill_{[this] { keep_in_ = evictor_.has_spilled() ? nullptr : keep_in_; }};
  Room room_;
  Borrower borrower_;
  BufferPool pool_;
  Merger merger_;
  Warmer warmer_;
  Checkpointer checkpointer_;
};

}  // namespace baton::pages
