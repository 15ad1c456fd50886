#include "io/temporary_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <exception>
#include <random>
#include <system_error>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/error.h"
#include "io/reserve.h"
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

std::uint64_t draw_salt() {
  std::random_device random;
  return std::uint64_t{random()} << 32 | random();
}

}  // namespace

TemporaryFile::TemporaryFile(const std::filesystem::path& folder)
    : folder_(folder), salt_(draw_salt()) {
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
    if (release_replays_room(folder_)) {
      return require_room(bytes);
    }
    throw SqlError(sqlstate::kDiskFull,
                   "could not write to temporary file: the disk's last {} bytes are kept for data",
                   kept);
  }
}

std::uint64_t TemporaryFile::checksum(std::uint64_t offset, std::string_view block) const {
  return XXH3_64bits(block.data(), block.size()) ^ (salt_ + offset);
}

void TemporaryFile::write(std::uint64_t offset, std::span<const std::string_view> blocks) const {
  std::vector<std::uint64_t> checksums;
  checksums.reserve(blocks.size());
  std::vector<iovec> pieces;
  std::size_t bytes = 0;
  for (const std::string_view block : blocks) {
    pieces.push_back({const_cast<char*>(block.data()), block.size()});
    pieces.push_back({&checksums.emplace_back(checksum(offset + bytes, block)), kChecksumBytes});
    bytes += block.size() + kChecksumBytes;
  }
  std::span<iovec> rest = pieces;
  std::size_t rest_start = 0;
  transfer_all("write to", bytes, [&](std::size_t done) {
    for (; rest_start + rest[0].iov_len <= done; rest = rest.subspan(1)) {
      rest_start += rest[0].iov_len;
    }
    rest[0] = {static_cast<char*>(rest[0].iov_base) + (done - rest_start),
               rest[0].iov_len - (done - rest_start)};
    rest_start = done;
    return ::pwritev(file_.get(), rest.data(), std::min<int>(rest.size(), IOV_MAX), offset + done);
  });
}

void TemporaryFile::read(std::uint64_t offset, std::span<const std::size_t> lengths,
                         std::span<char> room) const {
  transfer_all("read from", room.size(), [&](std::size_t done) {
    return ::pread(file_.get(), room.data() + done, room.size() - done, offset + done);
  });
  char* to = room.data();
  std::size_t at = 0;
  for (const std::size_t length : lengths) {
    CHECK(at + length + kChecksumBytes <= room.size(), "too little room for temporary blocks");
    const std::string_view block(room.data() + at, length);
    if (load<std::uint64_t>(block.end()) != checksum(offset + at, block)) {
      throw SqlError(sqlstate::kDataCorrupted,
                     "could not read from temporary file: the block at byte {} fails its checksum",
                     offset + at)
          .with_hint("The disk lost or changed what was written. No stored data is affected.");
    }
    to = at == 0 ? to + length : std::copy(block.begin(), block.end(), to);
    at += length + kChecksumBytes;
  }
}

void TemporaryFile::read_ahead(std::uint64_t offset, std::size_t bytes) const {
  ::posix_fadvise(file_.get(), offset, bytes, POSIX_FADV_WILLNEED);
}

void TemporaryFile::write_behind(std::uint64_t written, std::uint64_t dropped) const {
  const auto sync = [&](std::uint64_t bytes, unsigned how) {
    // Some sandboxes lack the call, which loses nothing.
    if (::sync_file_range(file_.get(), 0, bytes, how) != 0 && errno != ENOSYS) {
      throw_file_error("write to", errno);
    }
  };
  sync(written, SYNC_FILE_RANGE_WRITE);
  if (dropped > 0) {
    sync(dropped, SYNC_FILE_RANGE_WAIT_BEFORE);
    ::posix_fadvise(file_.get(), 0, dropped, POSIX_FADV_DONTNEED);
  }
}

bool TemporaryFile::empty_out() const { return ::ftruncate(file_.get(), 0) == 0; }

}  // namespace baton::io
