#include "sql/exec/spill_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <exception>
#include <mutex>
#include <system_error>

#include "base/error.h"
#include "io/waiting_disk.h"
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

[[noreturn]] void throw_file_error(std::string_view action, int code) {
  throw SqlError(code == ENOSPC || code == EDQUOT ? sqlstate::kDiskFull : sqlstate::kIoError,
                 "could not {} temporary file: {}", action, std::generic_category().message(code));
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

// Repeats a positioned read or write until it has moved every byte.
template <typename Transfer>
void transfer_all(std::string_view action, std::size_t bytes, const Transfer& transfer) {
  for (std::size_t done = 0; done < bytes;) {
    const ssize_t moved = transfer(done);
    if (moved > 0) {
      done += moved;
    } else if (moved == 0 || errno != EINTR) {
      throw_file_error(action, moved == 0 ? EIO : errno);
    }
  }
}

}  // namespace

SpillFile::SpillFile(Workspace& workspace) : workspace_(workspace) {
  if (!runtime::has_descriptors_for(runtime::DescriptorUse::kTemporaryFile)) {
    throw SqlError(sqlstate::kInsufficientResources,
                   "could not create temporary file: the node is short of file descriptors");
  }
  std::string path = workspace.options_.directory / "spill.XXXXXX";
  runtime::run_blocking([&] {
    const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
    if (descriptor < 0) {
      throw_file_error("create", errno);
    }
    file_ = runtime::Descriptor(descriptor);
    ::unlink(path.c_str());
  });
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
  // Closing frees the file's pages, which takes a while for a large one.
  if (std::uncaught_exceptions() == 0) {
    runtime::run_blocking([&] { file_ = runtime::Descriptor(); });
  }
}

Extent SpillFile::append(std::string_view block) {
  const Extent extent{size_.fetch_add(block.size()), block.size()};
  workspace_.file_bytes_written_.fetch_add(block.size(), std::memory_order_relaxed);
  if (workspace_.files_used_.fetch_add(block.size(), std::memory_order_relaxed) + block.size() >
      workspace_.file_limit_) {
    log_and_throw({sqlstate::kConfigurationLimitExceeded,
                   "temporary files exceed this node's temp_file_limit of {} bytes",
                   workspace_.file_limit_});
  }
  const runtime::Waiting waiting(kWrite);
  runtime::run_blocking([&] {
    const absl::Cleanup written = [&] { bytes_being_written -= block.size(); };
    require_room(bytes_being_written += block.size());
    require_whole();
    transfer_all("write to", block.size(), [&](std::size_t done) {
      return ::pwrite(file_.get(), block.data() + done, block.size() - done, extent.offset + done);
    });
    write_behind(extent);
  });
  runtime::Task::current().check_interrupt();
  return extent;
}

void SpillFile::read(Extent extent, std::string& block) const {
  block.resize(extent.bytes);
  const runtime::Waiting waiting(kRead);
  runtime::run_blocking([&] {
    transfer_all("read from", block.size(), [&](std::size_t done) {
      const ssize_t moved =
          ::pread(file_.get(), block.data() + done, block.size() - done, extent.offset + done);
      require_whole();  // Afterwards, since a write that raced with emptying it leaves zeros.
      return moved;
    });
  });
}

// The node counts as full at one margin, and files are sacrificed at two.
void SpillFile::require_room(std::size_t bytes) const {
  constexpr std::uint64_t kMostForGrowth = std::uint64_t{4} << 30;
  struct statvfs disk{};
  if (::fstatvfs(file_.get(), &disk) != 0 || disk.f_blocks == 0) {
    return;
  }
  const std::uint64_t kept = 2 * io::WaitingDisk::kMarginBytes +
                             std::min(disk.f_blocks * disk.f_frsize / 32, kMostForGrowth);
  if (disk.f_bavail * disk.f_frsize < kept + bytes) {
    log_and_throw({sqlstate::kDiskFull,
                   "could not write to temporary file: the disk's last {} bytes are kept for data",
                   kept});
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
  const auto end = static_cast<off_t>(step * kStepBytes);
  ::sync_file_range(file_.get(), 0, end, SYNC_FILE_RANGE_WRITE);
  if (const off_t older = end - static_cast<off_t>(2 * kStepBytes); older > 0) {
    if (::sync_file_range(file_.get(), 0, older, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 &&
        errno == EIO) {
      throw_file_error("write to", EIO);
    }
    ::posix_fadvise(file_.get(), 0, older, POSIX_FADV_DONTNEED);
  }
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
  return ::ftruncate(largest->file_.get(), 0) == 0;
}

}  // namespace baton::sql::exec
