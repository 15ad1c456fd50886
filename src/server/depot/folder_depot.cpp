#include "server/depot/folder_depot.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <map>
#include <system_error>
#include <thread>
#include <tuple>

#include "base/error.h"
#include "io/disk.h"
#include "io/private_file.h"

namespace baton::server {
namespace {

namespace fs = std::filesystem;
using io::system_disk;
using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

std::string errno_text() { return std::generic_category().message(errno); }

// The mount points of /etc/fstab between the root and the folder, and what belongs on each.
std::map<fs::path, fs::path> mount_points_above(const fs::path& folder) {
  std::map<fs::path, fs::path> points;
  const Stream stream(::setmntent(_PATH_MNTTAB, "re"), ::endmntent);
  std::array<char, 4096> line{};
  for (mntent entry{};
       stream && ::getmntent_r(stream.get(), &entry, line.data(), line.size()) != nullptr;) {
    const fs::path point = (fs::path(entry.mnt_dir) / "").lexically_normal();
    if (point.has_relative_path() && (folder / "").string().starts_with(point.string())) {
      points.emplace(point.parent_path(), entry.mnt_fsname);
    }
  }
  return points;
}

// The device that has the folder, or would have it if it were made.
dev_t device_for(fs::path folder) {
  struct stat status{};
  while (::stat(folder.c_str(), &status) != 0 && folder.has_relative_path()) {
    folder = folder.parent_path();
  }
  return status.st_dev;
}

class FolderReader final : public Depot::Reader {
 public:
  FolderReader(fs::path path, std::atomic<std::uint64_t>& progress)
      : path_(std::move(path)),
        progress_(progress),
        stream_(std::fopen(path_.c_str(), "re"), std::fclose) {
    if (!stream_) {
      throw SqlError(sqlstate::kUndefinedFile, "{} is missing or cannot be read: {}",
                     path_.string(), errno_text());
    }
  }

  std::size_t read(std::span<char> into) override {
    const std::size_t bytes = std::fread(into.data(), 1, into.size(), stream_.get());
    if (std::ferror(stream_.get()) != 0) {
      throw SqlError(sqlstate::kDataCorrupted, "cannot read {}: {}", path_.string(), errno_text());
    }
    ++progress_;
    return bytes;
  }

 private:
  const fs::path path_;
  std::atomic<std::uint64_t>& progress_;
  const Stream stream_;
};

class FolderWriter final : public Depot::Writer {
 public:
  explicit FolderWriter(fs::path path)
      : path_(std::move(path)), stream_(std::fopen(path_.c_str(), "we"), std::fclose) {
    require_that(stream_ != nullptr, "open");
    require_that(::fchmod(::fileno(stream_.get()), S_IRUSR | S_IWUSR) == 0, "protect");
  }

  void append(std::string_view bytes) override {
    require_that(std::fwrite(bytes.data(), 1, bytes.size(), stream_.get()) == bytes.size(),
                 "write");
  }
  void finish() override {
    require_that(std::fflush(stream_.get()) == 0 && ::fsync(::fileno(stream_.get())) == 0, "sync");
    system_disk().sync_folder(fs::absolute(path_).parent_path());
  }

 private:
  void require_that(bool worked, std::string_view action) const {
    if (!worked) {
      throw SqlError(sqlstate::kIoError, "cannot {} {}: {}", action, path_.string(), errno_text());
    }
  }

  const fs::path path_;
  Stream stream_;
};

struct FolderLock final : Depot::Lock {
  std::unique_ptr<io::File> file;
};

class FolderDepot final : public Depot {
 public:
  explicit FolderDepot(fs::path root) : root_(std::move(root)) {}

  std::string full_name(const std::string& name) const override { return path_of(name); }
  std::uint64_t progress() const override { return progress_; }
  bool exists(const std::string& name) const override {
    return system_disk().exists(path_of(name));
  }

  void walk(const std::string& folder, const std::string& after, EmptyFiles empty,
            Visit visit) const override {
    if (!exists(folder)) {
      return;
    }
    std::error_code error;
    for (fs::directory_iterator each(path_of(folder), error), end; !error && each != end;
         each.increment(error)) {
      ++progress_;
      std::error_code unused;
      if (const std::string name = each->path().filename();
          name > after && (empty == EmptyFiles::kListed || each->file_size(unused) != 0)) {
        visit(name);
      }
    }
    if (error) {
      throw SqlError(sqlstate::kIoError, "cannot list {}: {}", full_name(folder), error.message());
    }
  }

  std::unique_ptr<Reader> read(const std::string& name) const override {
    return std::make_unique<FolderReader>(path_of(name), progress_);
  }
  void require_mounted() const override {
    if (!list("", EmptyFiles::kListed).empty()) {
      return;
    }
    std::error_code unused;
    const fs::path folder = fs::weakly_canonical(fs::absolute(root_), unused);
    const auto wanted = mount_points_above(folder);
    if (wanted.empty()) {
      return;
    }
    // The kernel's list of mounts cannot tell, since systemd binds each writable path on itself.
    const auto& [point, source] = *wanted.rbegin();
    if (device_for(folder) == device_for(point.parent_path()) &&
        !fs::equivalent(source, point, unused)) {
      throw SqlError(sqlstate::kIoError, "{} is in {}, but is not mounted", point.string(),
                     _PATH_MNTTAB);
    }
  }
  void make_folder(const std::string& folder) const override {
    system_disk().create_folder(path_of(folder));
  }
  std::unique_ptr<Writer> write(const std::string& name) const override {
    return std::make_unique<FolderWriter>(path_of(name));
  }
  void put(const std::string& name, std::string_view bytes) const override {
    io::write_private_file(path_of(name), bytes);
    ++progress_;
  }

  bool put_with_folder(const std::string& name, std::string_view bytes) const override {
    const fs::path folder = path_of(name).parent_path();
    if (system_disk().exists(folder)) {
      put(name, bytes);
      return true;
    }
    system_disk().create_folder(draft_of(folder));
    io::write_private_file(draft_of(folder) / fs::path(name).filename(), bytes);
    system_disk().rename(draft_of(folder), folder);
    system_disk().sync_folder(folder.parent_path());
    return true;
  }

  bool put_new(const std::string& name, std::string_view bytes) const override {
    // Any other failure comes again in put().
    if (const int fd = ::open(path_of(name).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
        fd >= 0) {
      ::close(fd);
    } else if (errno == EEXIST) {
      return false;
    }
    put(name, bytes);
    return true;
  }

  void remove(const std::vector<std::string>& names) const override {
    for (const std::string& name : names) {
      system_disk().remove(path_of(name));
      ++progress_;
    }
  }

  // It loses its name first, so that it is never seen half empty.
  void remove_folder(const std::string& folder) const override {
    const fs::path path = path_of(folder);
    system_disk().remove(draft_of(path));
    if (system_disk().exists(path)) {
      system_disk().rename(path, draft_of(path));
      system_disk().sync_folder(path.parent_path());
      if (std::error_code unused; fs::is_directory(fs::symlink_status(draft_of(path), unused))) {
        for_each(draft_of(folder), "", [&](const std::string& name) {  // So as to show progress.
          system_disk().remove(draft_of(path) / name);
        });
      }
      system_disk().remove(draft_of(path));
    }
  }

  std::unique_ptr<Lock> lock(const std::string& name, Waits waits) const override {
    auto lock = std::make_unique<FolderLock>();
    const bool is_new = !exists(name);
    lock->file = system_disk().open(path_of(name), io::Disk::Create::kIfMissing);
    // The folder's owner must be able to open one that root leaves behind. Others get EPERM.
    if (struct stat folder{}; is_new && stat(root_.c_str(), &folder) == 0) {
      std::ignore = lchown(path_of(name).c_str(), folder.st_uid, folder.st_gid);
    }
    while (!lock->file->try_lock()) {
      if (waits == Waits::kNo) {
        return nullptr;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return lock;
  }

 private:
  fs::path path_of(const std::string& name) const { return name.empty() ? root_ : root_ / name; }
  static fs::path draft_of(fs::path path) { return path.concat(".new"); }

  const fs::path root_;
  mutable std::atomic<std::uint64_t> progress_ = 0;
};

}  // namespace

std::unique_ptr<Depot> open_folder_depot(const std::filesystem::path& folder) {
  return std::make_unique<FolderDepot>(folder);
}

}  // namespace baton::server
