#include "pages/storage.h"

#include <algorithm>

#include "runtime/task.h"

namespace baton::pages {
namespace {

constexpr std::size_t kFewestFrames = 64;

}  // namespace

Storage::Storage(const StorageOptions& options)
    : folder_(options, Folder::Purpose::kOpen),
      store_(folder_),
      log_(folder_.log_options(), store_.last_checkpoint().redo),
      frames_(std::max(folder_.pool_bytes() / Frames::kBytesEach, kFewestFrames)),
      evictor_(frames_, store_, log_),
      pool_(frames_, evictor_, store_),
      checkpointer_(frames_, evictor_, store_, log_,
                    {.log_bytes = options.checkpoint_log_bytes, .time = options.checkpoint_time}) {
  store_.prepare();
}

void Storage::start_checkpoints(std::function<Checkpoint()> capture) {
  checkpointer_.start(std::move(capture));
}

void Storage::stop_checkpoints() { checkpointer_.stop(); }

bool Storage::checkpoint_now(Deadline deadline) {
  bool done = false;
  runtime::run_blocking(
      [&] { log::stop_node_on_failure([&] { done = checkpointer_.checkpoint_now(deadline); }); });
  return done;
}

void Storage::begin_shutdown() {
  evictor_.allow_spilling();
  checkpointer_.abandon();
}

}  // namespace baton::pages
