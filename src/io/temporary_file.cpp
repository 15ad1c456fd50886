#include "io/temporary_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <exception>
#include <system_error>

#include "base/error.h"
#include "io/waiting_disk.h"
#include "runtime/task.h"

namespace baton::io {
namespace {

[[noreturn]] void throw_file_error(std::string_view action, int code) {
  throw SqlError(code == ENOSPC || code == EDQUOT ? sqlstate::kDiskFull : sqlstate::kIoError,
                 "could not {} temporary file: {}", action, std::generic_category().message(code));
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

TemporaryFile::TemporaryFile(const std::filesystem::path& folder) {
  if (!runtime::has_descriptors_for(runtime::DescriptorUse::kTemporaryFile)) {
    throw SqlError(sqlstate::kInsufficientResources,
                   "could not create temporary file: the node is short of file descriptors");
  }
  std::string path = folder / "spill.XXXXXX";
  runtime::run_blocking([&] {
    const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
    if (descriptor < 0) {
      throw_file_error("create", errno);
    }
    file_ = runtime::Descriptor(descriptor);
    ::unlink(path.c_str());
  });
}

TemporaryFile::~TemporaryFile() {
  // Closing frees the file's pages, which takes a while for a large one.
  if (std::uncaught_exceptions() == 0) {
    runtime::run_blocking([&] { file_ = runtime::Descriptor(); });
  }
}

// The node counts as full at one margin, and files are sacrificed at two.
void TemporaryFile::require_room(std::size_t bytes) const {
  constexpr std::uint64_t kMostForGrowth = std::uint64_t{4} << 30;
  struct statvfs disk{};
  if (::fstatvfs(file_.get(), &disk) != 0 || disk.f_blocks == 0) {
    return;
  }
  const std::uint64_t kept = 2 * io::WaitingDisk::kMarginBytes +
                             std::min(disk.f_blocks * disk.f_frsize / 32, kMostForGrowth);
  if (disk.f_bavail * disk.f_frsize < kept + bytes) {
    throw SqlError(sqlstate::kDiskFull,
                   "could not write to temporary file: the disk's last {} bytes are kept for data",
                   kept);
  }
}

void TemporaryFile::write(std::uint64_t offset, std::string_view bytes) const {
  transfer_all("write to", bytes.size(), [&](std::size_t done) {
    return ::pwrite(file_.get(), bytes.data() + done, bytes.size() - done, offset + done);
  });
}

void TemporaryFile::read(std::uint64_t offset, std::span<char> bytes) const {
  transfer_all("read from", bytes.size(), [&](std::size_t done) {
    return ::pread(file_.get(), bytes.data() + done, bytes.size() - done, offset + done);
  });
}

void TemporaryFile::write_behind(std::uint64_t written, std::uint64_t dropped) const {
  ::sync_file_range(file_.get(), 0, written, SYNC_FILE_RANGE_WRITE);
  if (dropped > 0) {
    if (::sync_file_range(file_.get(), 0, dropped, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 &&
        errno == EIO) {
      throw_file_error("write to", EIO);
    }
    ::posix_fadvise(file_.get(), 0, dropped, POSIX_FADV_DONTNEED);
  }
}

bool TemporaryFile::empty_out() const { return ::ftruncate(file_.get(), 0) == 0; }

}  // namespace baton::io
