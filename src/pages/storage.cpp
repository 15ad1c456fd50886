#include "pages/storage.h"

#include <algorithm>

#include <spdlog/spdlog.h>
#include "base/check.h"
#include "log/file_format.h"
#include "runtime/task.h"

namespace baton::pages {
namespace {

constexpr std::size_t kFewestFrames = 64;

// Checkpoints without pages cost next to nothing, and frequent ones let a new replica start soon.
Checkpointer::Pace pace_of(const StorageOptions& options) {
  if (options.keeping == Keeping::kNothing) {
    return {.log_bytes = 128 << 20,
            .time = std::chrono::seconds(4),
            .evictions = UINT32_MAX,
            .writes_pages = false};
  }
  // A turn costs a write of the pool's dirty pages, so a small pool can afford short ones.
  constexpr std::uint64_t kShortestTurnBytes = 256 << 20;
  constexpr std::uint64_t kShortestTurnThatGivesWay = 1 << 30;
  // After a power cut commits stop for about 26 ms for each MiB of this, if a disk reads 125 MB a
  // second. A page server has many more slices to commit, so it takes up to half of its pool, with
  // which the changes still fit in the queues (journal/repair-and-restart.md).
  constexpr std::uint64_t kAwaitedTurnBytes = 64 << 20;
  constexpr std::uint64_t kLongestTurnOfPageServer = 192 << 20;
  const bool is_page_server = options.keeping == Keeping::kShards;
  const std::uint64_t half = options.memory_bytes / 2;
  const std::uint64_t usual =
      std::min(options.checkpoint_log_bytes, std::max(half, kShortestTurnBytes));
  const std::uint64_t awaited =
      std::min(usual, is_page_server ? std::clamp(half, kAwaitedTurnBytes, kLongestTurnOfPageServer)
                                     : kAwaitedTurnBytes);
  return {.log_bytes = is_page_server ? awaited : usual,
          .time = options.checkpoint_time,
          .evictions = options.checkpoint_evictions,
          .awaited_log_bytes = awaited,
          .may_give_way = usual >= kShortestTurnThatGivesWay};
}

// A page server's pages are read only to be lent, which is done packed.
Packing packing_of(const StorageOptions& options) {
  const bool only_lends = options.keeping == Keeping::kShards;
  return only_lends && options.packing == Packing::kWhenShort ? Packing::kOnLoad : options.packing;
}

// A node that borrows leaves takes only parts of them, and cannot insert into one unread.
KeyFilters::Use filter_use_of(const StorageOptions& options) {
  using enum KeyFilters::Use;
  return options.keeping != Keeping::kEverything ? kNever
         : options.evicts_eagerly                ? kAlways
                                                 : kWhenEarned;
}

std::size_t count_frames(const Folder& folder) {
  std::size_t for_maps = 0;
  if (folder.disk().exists(folder.pages_dir())) {
    for (const std::string& name : folder.disk().list(folder.pages_dir())) {
      for_maps += LocalStore::bytes_ceded_for(PageId{log::parse_numbered_name(name).value_or(0)});
    }
  }
  const std::size_t most = folder.pool_bytes() / 2;
  if (for_maps > most && most > 0) {
    spdlog::warn("the page maps take {} MB, of which this node's memory has room for only {}",
                 for_maps >> 20, most >> 20);
  }
  return std::max((folder.pool_bytes() - std::min(for_maps, most)) / Frames::kBytesEach,
                  kFewestFrames);
}

}  // namespace

Storage::Storage(const StorageOptions& options)
    : kept_(options.kept != nullptr ? std::exchange(*options.kept, {}) : KeptPages{}),
      folder_(options, Folder::Purpose::kOpen),
      shared_frames_(kept_.frames
                         ? kept_.frames
                         : std::make_shared<Frames>(count_frames(folder_), options.format)),
      chunks_(&frames_),
      local_(folder_, chunks_, tally_),
      store_(folder_, local_),
      log_(folder_.log_options(), std::max(store_.last_checkpoint().redo, kept_.saved)),
      evictor_(frames_, store_, chunks_, log_, *options.disk, tally_, packing_of(options),
               filter_use_of(options)),
      room_(options, frames_, evictor_, chunks_, log_, tally_, store_.last_checkpoint().redo),
      borrower_(frames_, evictor_, store_, log_, options.peers, tally_),
      pool_(frames_, evictor_, local_, chunks_, borrower_, room_, tally_),
      merger_(frames_, evictor_, pool_, local_, store_, chunks_, log_, tally_, options),
      warmer_(frames_, pool_, local_, log_, tally_, options),
      checkpointer_(frames_, evictor_, store_, log_, room_, tally_, pace_of(options)) {
  local_.take_room_for_maps_from(frames_);
  store_.set_kept_pages(kept_);
  room_.settle(Room::Mark{frames_.dirtied() - std::min(frames_.dirtied(), kept_.dirty)},
               store_.last_checkpoint().redo);
  store_.prepare();
  local_.prepare();
  merger_.start();
  if (options.keeping == Keeping::kShards) {
    warmer_.start();
  }
}

void Storage::start_checkpoints(std::function<Checkpoint()> capture) {
  if (folder_.keeps_log()) {
    checkpointer_.start(std::move(capture));
  }
  warmer_.start();  // Replay has begun.
}

void Storage::stop_checkpoints() {
  checkpointer_.stop();
  warmer_.stop();
}

bool Storage::checkpoint_now(Deadline deadline) {
  return checkpoint_unless([deadline] { return Clock::now() >= deadline; });
}

bool Storage::checkpoint_unless(const std::function<bool()>& give_up) {
  if (!folder_.keeps_log()) {
    return true;
  }
  bool done = false;
  runtime::run_blocking(
      [&] { io::stop_node_on_failure([&] { done = checkpointer_.checkpoint_unless(give_up); }); });
  return done;
}

// Nothing interrupts this, so it must not wait behind a write that is waiting for room.
std::vector<std::string> Storage::check_own_files() {
  std::vector<std::string> findings;
  runtime::run_blocking([&] {
    const io::Disk& disk = folder_.disk();
    if (!disk.is_out_of_room()) {
      findings = log_.check(last_checkpoint().redo);
    }
    for (runtime::Backoff backoff; !disk.is_out_of_room(); backoff.pause()) {
      if (const std::unique_lock lock(checkpointer_.commit_mutex(), std::try_to_lock); lock) {
        std::ranges::copy(local_.check_own_files(), std::back_inserter(findings));
        return;
      }
    }
    findings.emplace_back("the disk has no room, so the files that a start needs are not checked");
  });
  return findings;
}

void Storage::end_replay(Lsn reached) {
  CHECK(reached == log_.appended() && reached >= kept_.saved,
        "replay ends at {}, but the log at {}", raw(reached), raw(log_.appended()));
  has_whole_log_ = true;
}

void Storage::keep_pages() try {
  io::Disk& disk = folder_.disk();
  if (keep_in_ == nullptr || !has_whole_log_ || folder_.keeping() != Keeping::kEverything ||
      !disk.allows(io::DiskUse::kSlack) || !store_.lost_pages().empty()) {
    return;
  }
  const Lsn saved = log_.saved();
  local_.queue_saved(saved);
  const auto remember_saved = [this] {
    log_.remember_saved();
    return true;
  };
  if (store_.commit(store_.last_checkpoint(), remember_saved)) {
    *keep_in_ = KeptPages::sift(shared_frames_, saved);
    spdlog::info("the cache is kept, but for {} pages", keep_in_->dropped.size());
  }
} catch (const std::exception& error) {
  spdlog::warn("the cache is not kept: {}", error.what());
}

void Storage::begin_shutdown() {
  borrower_.stop();
  room_.stop();
  evictor_.allow_spilling();
  checkpointer_.abandon();
}

}  // namespace baton::pages
