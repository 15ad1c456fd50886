// Continuous checkpoints. A hand goes round the pool for ever, writing dirty pages at the pace of
// the log. It notes a position several times in each turn, and a whole turn after noting one it has
// written every page that was dirty then, so that position becomes the checkpoint.
//
// So a page is written at most once a turn, and recovery replays little more than one turn of log.
// Writing all the pages and then starting again would replay up to two.
//
// After a power cut, commits wait for the recovery of voters and page servers, so those take short
// turns whatever their memory. A large cache that holds everything gives way while the log's syncs
// are slow. Recovery may then replay up to three turns, but on those nodes no more log than usual.
//
// While it is ahead of its pace, or has no room for a page, it gives disk space back. When room is
// short (room.h), it takes whole checkpoints at full speed in between.
//
// A page's old blocks are free only after a commit. So whenever many pages have been written, by
// anyone, it commits the last checkpoint again, and files do not grow by all that a turn writes.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "io/background.h"
#include "log/log.h"
#include "pages/evictor.h"
#include "pages/frames.h"
#include "pages/page_store.h"
#include "pages/room.h"
#include "pages/tally.h"
#include "pages/write_batch.h"
#include "runtime/sync.h"

namespace baton::pages {

class Checkpointer {
 public:
  // A turn ends after this much log, time or eviction, whichever comes first. It ends sooner if it
  // meets very many dirty pages. Recovery reads all of those, and all that were evicted changed.
  struct Pace {
    std::uint64_t log_bytes;
    Duration time;
    std::uint64_t evictions;
    // In place of the first, once commits have waited for this node's log.
    std::uint64_t awaited_log_bytes = log_bytes;
    bool may_give_way = false;
    bool writes_pages = true;  // Not on a node that keeps none.
  };

  Checkpointer(Frames& frames, const Evictor& evictor, PageStore& store, log::Log& log, Room& room,
               Tally& tally, Pace pace);
  ~Checkpointer();

  // start() and stop() are for one thread at a time.
  void start(std::function<Checkpoint()> capture);
  void stop();
  // Makes checkpoint_unless() give up, now and from now on.
  void abandon() { abandoned_.store(true); }
  // Blocks the thread. Needs an earlier start(), but works after stop().
  bool checkpoint_unless(const std::function<bool()>& give_up);
  // Has the running thread do that. Interruptible.
  bool await_checkpoint(Deadline deadline);
  // No checkpoint is committed while this is held.
  std::mutex& commit_mutex() { return commit_mutex_; }

 private:
  using GiveUp = std::function<bool()>;
  struct StepStart {
    Lsn position;
    Deadline time;
    std::uint64_t evictions;
    double speed;  // As a multiple of the pace.
    Duration turn;
    // Giving way moves the first two on. It has been done up to here.
    Lsn seen_position = position;
    Deadline seen_time = time;
  };

  struct Note {
    Room::Mark pages;
    Checkpoint checkpoint;
    Deadline time = Clock::now();
  };

  std::uint64_t turn_bytes() const {
    return log_.are_syncs_awaited() ? pace_.awaited_log_bytes : pace_.log_bytes;
  }
  void run();
  Note take_note() { return {room_.mark_pages(), capture_()}; }
  bool write_all(WriteBatch& batch, const GiveUp& give_up);
  void hurry_if_needed();
  void make_room(WriteBatch& batch);
  void free_old_blocks_if_due();
  bool write_stripe(std::size_t stripe, StepStart& start, WriteBatch& batch, const GiveUp& give_up);
  bool write_side_by_side(std::size_t first, std::size_t end, std::size_t step, WriteBatch& batch,
                          const GiveUp& give_up);
  bool wait_for_progress(StepStart& start, double fraction, WriteBatch& batch);
  bool give_way(StepStart& start);
  double choose_speed(std::size_t step) const;
  bool give_back_space(WriteBatch& batch);
  void write_cleared_pages(WriteBatch& batch);
  bool write_group(std::size_t group, WriteBatch& batch, const GiveUp& give_up);
  bool try_write_group(std::size_t group, WriteBatch& batch, const GiveUp& give_up);
  bool add_when_possible(Frame& frame, WriteBatch& batch, const GiveUp& give_up);
  bool write_when_saved(WriteBatch& batch, const GiveUp& give_up);
  void write(WriteBatch& batch);
  bool wait_saved(Lsn position, const GiveUp& give_up);
  bool commit(const Checkpoint& checkpoint);
  bool commit(const Note& note);
  std::size_t count_groups() const;
  bool has_dirty_page(std::size_t group) const;

  Frames& frames_;
  const Evictor& evictor_;
  PageStore& store_;
  log::Log& log_;
  Room& room_;
  Tally& tally_;
  const Pace pace_;
  std::function<Checkpoint()> capture_;
  Lsn opened_at_{};
  double first_turn_speed_ = 1;  // Until a checkpoint reaches opened_at_.

  Deadline next_space_check_;  // These four are the thread's own.
  Deadline oldest_noted_at_;
  Lsn captured_at_{};
  bool is_shrinking_ = false;

  std::mutex commit_mutex_;
  std::atomic<std::uint64_t> bytes_at_commit_ = 0;  // Of pages written, in all.
  std::atomic<Deadline> next_extra_commit_{};
  std::atomic<bool> abandoned_ = false;
  std::atomic<bool> stopping_ = false;
  std::atomic<std::uint64_t> requested_ = 0;
  runtime::Watermark served_;  // Of those requests.
  io::Doorbell& doorbell_ = room_.doorbell;
  std::jthread thread_;
};

}  // namespace baton::pages
