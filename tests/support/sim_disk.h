// A disk in memory that remembers what has not been synced, and can show what a power cut at this
// moment might leave. Files and their names can be lost; folders cannot.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "io/disk.h"
#include "io/memory.h"

namespace baton::test {

class SimDisk final : public io::Disk {
 public:
  // Each unsynced sector and each unsynced change of a name survives or not, by the seed.
  std::unique_ptr<SimDisk> after_power_cut(std::uint64_t seed) {
    const std::scoped_lock lock(mutex_);
    return copy_after_cut(seed);
  }

  // Cuts the power, in a copy, during the change that is `changes` from now. This disk carries on.
  void plan_power_cut(int changes, std::uint64_t seed) {
    const std::scoped_lock lock(mutex_);
    changes_before_cut_ = changes;
    cut_seed_ = seed;
  }
  bool power_was_cut() const { return power_was_cut_.load(); }
  // The planned cut's copy, or if that has not come yet, one from now.
  std::unique_ptr<SimDisk> take_power_cut() {
    const std::scoped_lock lock(mutex_);
    return cut_ ? std::move(cut_) : copy_after_cut(cut_seed_);
  }

  void fail_writes() { failing_.store(true); }
  // From now on a batch's reads end late and in any order, and one in so many fails there.
  void disturb_reads(std::uint64_t seed, unsigned one_fails_in) {
    const std::scoped_lock lock(mutex_);
    disturbance_.emplace(seed);
    one_read_fails_in_ = one_fails_in;
  }
  // A batch's reads do not end at all while this is set.
  // Before any file is opened.
  void set_large_sectors(bool large) { has_large_sectors_ = large; }
  void set_hung(bool hung) { hung_.store(hung); }
  void set_full(bool full) { full_.store(full); }

  // Reads that touch this byte fail, as the system's disk reports EIO, until another is set.
  void set_unreadable(const Path& path, std::optional<std::uint64_t> offset) {
    const std::scoped_lock lock(mutex_);
    names_.at(path)->unreadable = offset;
  }

  // Changes a file behind its users' backs.
  void tamper(const Path& path, const std::function<void(std::string&)>& change) {
    const std::scoped_lock lock(mutex_);
    Inode& inode = *names_.at(path);
    change(inode.bytes);
    inode.synced = inode.bytes;
  }

  std::uint64_t bytes_in(const Path& folder) {
    const std::scoped_lock lock(mutex_);
    std::uint64_t bytes = 0;
    for (const auto& [path, inode] : names_) {
      bytes += path.parent_path() == folder ? inode->bytes.size() : 0;
    }
    return bytes;
  }

  std::unique_ptr<io::File> open(const Path& path, Create create) override {
    const std::scoped_lock lock(mutex_);
    if (!names_.contains(path)) {
      if (create == Create::kNo || !folders_.contains(path.parent_path())) {
        throw SqlError(sqlstate::kIoError, "could not open \"{}\"", path.string());
      }
      change_name({.to = path, .inode = std::make_shared<Inode>()});
    }
    return std::make_unique<SimFile>(*this, names_[path]);
  }
  bool exists(const Path& path) override {
    const std::scoped_lock lock(mutex_);
    return names_.contains(path) || folders_.contains(path);
  }
  std::vector<std::string> list(const Path& folder) override {
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> names;
    for (const auto& [path, inode] : names_) {
      if (path.parent_path() == folder) {
        names.push_back(path.filename());
      }
    }
    return names;
  }
  void rename(const Path& from, const Path& to) override {
    const std::scoped_lock lock(mutex_);
    change_name({.from = from, .to = to, .inode = names_.at(from)});
  }
  void remove(const Path& path) override {
    const std::scoped_lock lock(mutex_);
    if (folders_.erase(path) != 0) {
      const auto inside = [&](const auto& name) { return name.first.parent_path() == path; };
      std::erase_if(names_, inside);
      std::erase_if(synced_names_, inside);
      std::erase_if(unsynced_names_, [&](const NameChange& each) { return each.folder() == path; });
      count_change();
    } else if (names_.contains(path)) {
      change_name({.from = path});
    }
  }
  void create_folder(const Path& folder) override {
    const std::scoped_lock lock(mutex_);
    folders_.insert(folder);
  }
  void sync_folder(const Path& folder) override {
    const std::scoped_lock lock(mutex_);
    count_change();
    std::erase_if(unsynced_names_, [&](const NameChange& change) {
      if (change.folder() == folder) {
        change.apply(synced_names_);
      }
      return change.folder() == folder;
    });
  }

 private:
  static constexpr std::size_t kSectorBytes = 512;

  struct Inode {
    std::string bytes;
    std::string synced;
    std::set<std::size_t> unsynced_sectors;
    bool locked = false;
    std::optional<std::uint64_t> unreadable;

    void persist(std::size_t offset, std::size_t length, std::string& onto) const {
      onto.resize(std::max(onto.size(), offset + length));
      onto.replace(offset, length, bytes, offset, length);
    }
  };
  using Names = std::map<Path, std::shared_ptr<Inode>>;

  struct NameChange {
    Path from;  // Empty for a new file.
    Path to;    // Empty for a removal.
    std::shared_ptr<Inode> inode;

    Path folder() const { return (from.empty() ? to : from).parent_path(); }
    void apply(Names& names) const {
      names.erase(from);
      if (!to.empty()) {
        names[to] = inode;
      }
    }
  };

  class SimFile final : public io::File {
   public:
    SimFile(SimDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}
    SimFile(const SimFile&) = delete;
    SimFile& operator=(const SimFile&) = delete;
    ~SimFile() override {
      const std::scoped_lock lock(disk_.mutex_);
      inode_->locked = inode_->locked && !has_lock_;
    }

    void read(std::uint64_t offset, std::span<char> blocks) override {
      check_aligned(offset, blocks);
      const std::scoped_lock lock(disk_.mutex_);
      std::memset(blocks.data(), 0, blocks.size());
      if (std::exchange(next_read_fails, false)) {
        throw SqlError(sqlstate::kIoError, "simulated read failure");
      }
      if (const auto bad = inode_->unreadable;
          bad && *bad >= offset && *bad - offset < blocks.size()) {
        throw SqlError(sqlstate::kDataCorrupted, "Input/output error");
      }
      inode_->bytes.copy(blocks.data(), blocks.size(), std::min(offset, inode_->bytes.size()));
    }
    bool is_ready_to_read() override {
      const std::scoped_lock lock(disk_.mutex_);
      auto& random = disk_.disturbance_;
      const bool ready = !disk_.hung_.load() && (!random || (*random)() % 4 == 0);
      next_read_fails = ready && random && (*random)() % disk_.one_read_fails_in_ == 0;
      return ready;
    }
    bool can_write_sectors() const override { return writes_sectors_ = !disk_.has_large_sectors_; }
    void write(std::uint64_t offset, std::span<const char> blocks) override {
      check_aligned(offset, blocks, writes_sectors_ ? kSectorBytes : io::kBlockBytes);
      if (disk_.failing_.load()) {
        throw SqlError(sqlstate::kIoError, "simulated write failure");
      }
      if (disk_.full_.load()) {
        throw SqlError(sqlstate::kDiskFull, "simulated lack of room");
      }
      const std::scoped_lock lock(disk_.mutex_);
      inode_->bytes.resize(std::max(inode_->bytes.size(), offset + blocks.size()));
      std::memcpy(inode_->bytes.data() + offset, blocks.data(), blocks.size());
      for (std::size_t done = 0; done < blocks.size(); done += kSectorBytes) {
        inode_->unsynced_sectors.insert(offset + done);
      }
      disk_.count_change();
    }
    void write_and_sync(std::uint64_t offset, std::span<const char> blocks) override {
      write(offset, blocks);
      const std::scoped_lock lock(disk_.mutex_);
      inode_->persist(offset, blocks.size(), inode_->synced);
      auto& sectors = inode_->unsynced_sectors;
      sectors.erase(sectors.lower_bound(offset), sectors.lower_bound(offset + blocks.size()));
    }
    void sync() override {
      const std::scoped_lock lock(disk_.mutex_);
      disk_.count_change();
      inode_->synced.resize(inode_->bytes.size());
      for (const std::size_t sector : std::exchange(inode_->unsynced_sectors, {})) {
        inode_->persist(sector, kSectorBytes, inode_->synced);
      }
    }
    std::uint64_t size() override {
      const std::scoped_lock lock(disk_.mutex_);
      return inode_->bytes.size();
    }
    void resize(std::uint64_t bytes) override {
      const std::scoped_lock lock(disk_.mutex_);
      inode_->bytes.resize(bytes);
      inode_->synced.resize(std::min(inode_->synced.size(), bytes));
      auto& sectors = inode_->unsynced_sectors;
      sectors.erase(sectors.lower_bound(bytes), sectors.end());
      disk_.count_change();
    }
    bool try_lock() override {
      const std::scoped_lock lock(disk_.mutex_);
      has_lock_ = !std::exchange(inode_->locked, true);
      return has_lock_;
    }

   private:
    static void check_aligned(std::uint64_t offset, std::span<const char> blocks,
                              std::size_t unit = io::kBlockBytes) {
      const auto address = reinterpret_cast<std::uintptr_t>(blocks.data());
      CHECK((offset | address | blocks.size()) % unit == 0, "unaligned direct I/O");
    }

    static inline thread_local bool next_read_fails = false;

    SimDisk& disk_;
    std::shared_ptr<Inode> inode_;
    bool has_lock_ = false;
    mutable std::atomic<bool> writes_sectors_ = false;  // Only once it has asked.
  };

  void change_name(NameChange change) {
    change.apply(names_);
    unsynced_names_.push_back(std::move(change));
    count_change();
  }

  void count_change() {
    if (changes_before_cut_-- == 0) {
      power_was_cut_.store(true);
      cut_ = copy_after_cut(cut_seed_);
    }
  }

  std::unique_ptr<SimDisk> copy_after_cut(std::uint64_t seed) const {
    std::mt19937_64 random(seed);
    constexpr std::array kChances{0.0, 0.5, 0.9, 0.995, 1.0};
    std::bernoulli_distribution survives(kChances[random() % kChances.size()]);
    Names names = synced_names_;
    for (const NameChange& change : unsynced_names_) {
      if (survives(random)) {
        change.apply(names);
      }
    }
    auto copy = std::make_unique<SimDisk>();
    copy->folders_ = folders_;
    copy->has_large_sectors_ = has_large_sectors_;
    for (const auto& [path, inode] : names) {
      std::string bytes = inode->synced;
      for (const std::size_t sector : inode->unsynced_sectors) {
        if (survives(random)) {
          inode->persist(sector, kSectorBytes, bytes);
        }
      }
      copy->names_[path] =
          std::make_shared<Inode>(Inode{.bytes = bytes, .synced = std::move(bytes)});
    }
    copy->synced_names_ = copy->names_;
    return copy;
  }

  std::mutex mutex_;
  std::set<Path> folders_;
  Names names_;
  Names synced_names_;
  std::vector<NameChange> unsynced_names_;

  std::int64_t changes_before_cut_ = -1;
  std::uint64_t cut_seed_ = 0;
  std::unique_ptr<SimDisk> cut_;
  std::atomic<bool> power_was_cut_ = false;
  std::atomic<bool> failing_ = false;
  std::atomic<bool> full_ = false;
  std::atomic<bool> hung_ = false;
  bool has_large_sectors_ = false;
  std::optional<std::mt19937_64> disturbance_;
  unsigned one_read_fails_in_ = 0;
};

}  // namespace baton::test
