#include "io/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "io/sectors.h"
#include "io/traffic.h"

namespace baton::io {
namespace {

using Path = Disk::Path;

SqlState state_of(std::string_view action, int error) {
  if (error == ENOSPC || error == EDQUOT) {
    return sqlstate::kDiskFull;
  }
  if (error == ENOENT) {
    return sqlstate::kUndefinedFile;
  }
  // A bad sector, or a checksum or structure that the file system itself finds wrong.
  const bool is_bad = error == EIO || error == EBADMSG || error == EUCLEAN;
  return is_bad && action == "read" ? sqlstate::kDataCorrupted : sqlstate::kIoError;
}

[[noreturn]] void fail(std::string_view action, const Path& path, int error) {
  throw SqlError(state_of(action, error), "could not {} \"{}\": {}", action, path.string(),
                 std::generic_category().message(error));
}

// Runs a system call, again if a signal interrupts it.
template <typename Call>
auto checked(std::string_view action, const Path& path, Call call) {
  while (true) {
    if (const auto result = call(); result >= 0) {
      return result;
    }
    if (errno != EINTR) {
      fail(action, path, errno);
    }
  }
}

template <typename Call>
auto checked_filesystem(std::string_view action, const Path& path, Call call) {
  try {
    return call();
  } catch (const std::filesystem::filesystem_error& error) {
    fail(action, path, error.code().value());
  }
}

class SystemFile final : public File {
 public:
  SystemFile(const Path& path, int flags)
      : path_(path), descriptor_(checked("open", path, [&] {
          return ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
        })) {}
  SystemFile(const SystemFile&) = delete;
  SystemFile& operator=(const SystemFile&) = delete;
  ~SystemFile() override { close(descriptor_); }

  // A file system with no direct I/O, such as an old tmpfs, refuses this and stays cached. Linux
  // gives the alignment from 6.1 on.
  void bypass_cache() {
    fcntl(descriptor_, F_SETFL, O_DIRECT);
    struct statx status{};
    takes_sectors_ = statx(descriptor_, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
                     status.stx_dio_offset_align == kSectorBytes;
    device_ = {status.stx_dev_major, status.stx_dev_minor};
  }

  int descriptor() const override { return descriptor_; }
  bool can_read_sectors() const override { return takes_sectors_; }
  bool can_write_sectors() const override {
    return takes_sectors_ && has_small_physical_sectors(fmt::format("/sys/dev/block/{}:{}",
                                                                    device_.first, device_.second));
  }
  void read(std::uint64_t offset, std::span<char> blocks) override {
    note_traffic(Traffic::kBlockingRead, blocks.size());
    while (!blocks.empty()) {
      const auto count = checked(
          "read", path_, [&] { return pread(descriptor_, blocks.data(), blocks.size(), offset); });
      offset += count;
      blocks = blocks.subspan(count);
      if (!blocks.empty() && offset >= size()) {
        std::ranges::fill(blocks, 0);
        return;
      }
    }
  }
  void write(std::uint64_t offset, std::span<const char> blocks) override {
    note_traffic(Traffic::kWrite, blocks.size());
    write_with(0, offset, blocks);
  }
  void write_and_sync(std::uint64_t offset, std::span<const char> blocks) override {
    note_traffic(Traffic::kSyncedWrite, blocks.size());
    write_with(RWF_DSYNC, offset, blocks);
  }
  void sync() override {
    checked("sync", path_, [&] { return fsync(descriptor_); });
  }

  std::uint64_t size() override {
    struct stat status{};
    checked("examine", path_, [&] { return fstat(descriptor_, &status); });
    return status.st_size;
  }
  void resize(std::uint64_t bytes) override {
    checked("resize", path_, [&, old = size()] {
      if (bytes > old) {
        const int result = fallocate(descriptor_, 0, old, bytes - old);
        if (result == 0 || errno != EOPNOTSUPP) {
          return result;
        }
      }
      return ftruncate(descriptor_, bytes);
    });
  }

  bool try_lock() override {
    const bool locked = flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
    if (!locked && errno != EWOULDBLOCK) {
      fail("lock", path_, errno);
    }
    return locked;
  }

 private:
  void write_with(int flags, std::uint64_t offset, std::span<const char> blocks) {
    while (!blocks.empty()) {
      const iovec part{const_cast<char*>(blocks.data()), blocks.size()};
      const auto count =
          checked("write", path_, [&] { return pwritev2(descriptor_, &part, 1, offset, flags); });
      offset += count;
      blocks = blocks.subspan(count);
    }
  }

  Path path_;
  int descriptor_;
  bool takes_sectors_ = false;
  std::pair<unsigned, unsigned> device_;  // Its major and minor numbers.
};

class SystemDisk final : public Disk {
 public:
  std::unique_ptr<File> open(const Path& path, Create create) override {
    auto file = std::make_unique<SystemFile>(path, O_RDWR | (create == Create::kNo ? 0 : O_CREAT));
    file->bypass_cache();
    return file;
  }
  bool exists(const Path& path) override {
    return checked_filesystem("examine", path, [&] { return std::filesystem::exists(path); });
  }
  std::vector<std::string> list(const Path& folder) override {
    return checked_filesystem("list", folder, [&] {
      std::vector<std::string> names;
      for (const auto& entry : std::filesystem::directory_iterator(folder)) {
        names.push_back(entry.path().filename());
      }
      return names;
    });
  }
  void rename(const Path& from, const Path& to) override {
    checked("rename", from, [&] { return ::rename(from.c_str(), to.c_str()); });
  }
  void remove(const Path& path) override {
    checked_filesystem("remove", path, [&] { return std::filesystem::remove_all(path); });
  }
  void create_folder(const Path& folder) override {
    if (exists(folder)) {
      return;
    }
    const Path parent = std::filesystem::absolute(folder).parent_path();
    create_folder(parent);
    checked("create", folder,
            [&] { return mkdir(folder.c_str(), S_IRWXU) == 0 || errno == EEXIST ? 0 : -1; });
    sync_folder(parent);
  }
  void sync_folder(const Path& folder) override {
    SystemFile(folder, O_RDONLY | O_DIRECTORY).sync();
  }
};

}  // namespace

Disk& system_disk() {
  static SystemDisk disk;
  return disk;
}

}  // namespace baton::io
