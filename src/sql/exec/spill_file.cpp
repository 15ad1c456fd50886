#include "sql/exec/spill_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <numeric>

#include "base/error.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"

namespace baton::sql::exec {
namespace {

constexpr runtime::WaitEvent kRead{"IO", "BufFileRead"};
constexpr runtime::WaitEvent kWrite{"IO", "BufFileWrite"};

struct OpenFiles {
  runtime::Mutex mutex;
  absl::flat_hash_set<SpillFile*> all;
};
OpenFiles& open_files() {
  static OpenFiles files;
  return files;
}

std::atomic<std::uint64_t> bytes_being_written = 0;

std::size_t stored_bytes_of(std::span<const std::string_view> blocks) {
  std::size_t bytes = 0;
  for (const std::string_view block : blocks) {
    bytes += SpillFile::stored_bytes(1, block.size());
  }
  return bytes;
}

// Thousands of queries can reach a limit together.
[[noreturn]] void log_and_throw(SqlError error) {
  static std::atomic<Deadline> quiet_until;
  if (Clock::now() >= quiet_until.load()) {
    quiet_until = after(std::chrono::seconds(10));
    spdlog::warn("a query failed: {}", error.message);
  }
  throw std::move(error);
}

}  // namespace

SpillFile::SpillFile(Workspace& workspace)
    : workspace_(workspace), file_(workspace.options_.directory) {
  ++workspace_.files_made_;
  const std::scoped_lock lock(open_files().mutex);
  open_files().all.insert(this);
}

SpillFile::~SpillFile() {
  {
    const std::scoped_lock lock(open_files().mutex);
    open_files().all.erase(this);
  }
  workspace_.files_used_.fetch_sub(size_, std::memory_order_relaxed);
}

std::uint64_t SpillFile::append(std::span<const std::string_view> blocks) {
  const std::uint64_t offset = extend(stored_bytes_of(blocks));
  write(offset, blocks);
  return offset;
}

std::uint64_t SpillFile::extend(std::size_t bytes) {
  if (workspace_.files_used_.fetch_add(bytes, std::memory_order_relaxed) + bytes >
      workspace_.file_limit_) {
    workspace_.files_used_.fetch_sub(bytes, std::memory_order_relaxed);
    log_and_throw({sqlstate::kConfigurationLimitExceeded,
                   "temporary files exceed this node's temp_file_limit of {} bytes",
                   workspace_.file_limit_});
  }
  return size_.fetch_add(bytes);
}

void SpillFile::write(std::uint64_t offset, std::span<const std::string_view> blocks) {
  const std::size_t bytes = stored_bytes_of(blocks);
  workspace_.file_bytes_written_.fetch_add(bytes, std::memory_order_relaxed);
  const runtime::Waiting waiting(kWrite);
  runtime::run_blocking([&] {
    const absl::Cleanup written = [&] { bytes_being_written -= bytes; };
    require_room(bytes_being_written += bytes);
    require_whole();
    file_.write(offset, blocks);
    write_behind({offset, bytes});
  });
  runtime::Task::current().check_interrupt();
}

void SpillFile::read(std::uint64_t offset, std::span<const std::size_t> lengths,
                     std::string& joined, Extent next) const {
  const std::size_t bytes = std::reduce(lengths.begin(), lengths.end());
  joined.resize(stored_bytes(lengths.size(), bytes));
  read(offset, lengths, std::span(joined), next);
  joined.resize(bytes);
}

void SpillFile::read(std::uint64_t offset, std::span<const std::size_t> lengths,
                     std::span<char> room, Extent next) const {
  const runtime::Waiting waiting(kRead);
  runtime::run_blocking([&] {
    try {
      file_.read(offset, lengths, room);
    } catch (const SqlError&) {
      require_whole();
      throw;
    }
    require_whole();
    if (next.bytes > 0) {
      file_.read_ahead(next.offset, stored_bytes(1, next.bytes));
    }
  });
}

void SpillFile::require_room(std::size_t bytes) const {
  try {
    file_.require_room(bytes);
  } catch (const SqlError& error) {
    log_and_throw(error);
  }
}

// A little may stay in the kernel's cache. Gigabytes there would push out what the node needs, and
// their writing would hold up the log's.
void SpillFile::write_behind(Extent extent) const {
  constexpr std::uint64_t kStepBytes = 2 << 20;
  constexpr std::uint64_t kLeastCachedBytes = 128 << 20;
  const std::uint64_t step = (extent.offset + extent.bytes) / kStepBytes;
  if (step == extent.offset / kStepBytes ||
      workspace_.file_bytes_in_use() < std::max(workspace_.memory_bytes(), kLeastCachedBytes)) {
    return;
  }
  file_.write_behind(step * kStepBytes, (std::max<std::uint64_t>(step, 2) - 2) * kStepBytes);
}

void SpillFile::require_whole() const {
  if (is_sacrificed_) {
    throw SqlError(sqlstate::kDiskFull, "a temporary file was removed, because the disk is full");
  }
}

bool SpillFile::sacrifice_largest() {
  const std::scoped_lock lock(open_files().mutex);
  SpillFile* largest = nullptr;
  for (SpillFile* file : open_files().all) {
    if (!file->is_sacrificed_ && (largest == nullptr || file->size_ > largest->size_)) {
      largest = file;
    }
  }
  if (largest == nullptr) {
    return false;
  }
  spdlog::warn("the disk is nearly full: removing a query's temporary file of {} bytes",
               largest->size_.load());
  largest->is_sacrificed_ = true;
  return largest->file_.empty_out();
}

}  // namespace baton::sql::exec
