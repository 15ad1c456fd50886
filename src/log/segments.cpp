#include "log/segments.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/error.h"
#include "base/schedule_point.h"
#include "io/background.h"
#include "io/waiting_disk.h"
#include "log/file_format.h"

namespace baton::log {
namespace {

constexpr FileFormat kSegmentFormat{"BATONLOG", 1};

constexpr const char* kUnwantedSuffix = ".old";

constexpr std::size_t kPreparedAhead = 2;
constexpr std::size_t kMostAhead = 12;

constexpr auto kFillPause = std::chrono::microseconds(200);
constexpr auto kOldFilePause = std::chrono::milliseconds(20);

}  // namespace

Segments::Segments(io::Disk& disk, Path dir, std::uint64_t segment_bytes,
                   std::function<void(Lsn)> on_entering, Awaits awaits)
    : disk_(disk),
      dir_(std::move(dir)),
      bytes_(segment_bytes),
      on_entering_(std::move(on_entering)),
      awaits_(awaits),
      remover_(disk) {
  disk_.sync_folder(dir_);
  for (const std::string& name : disk_.list(dir_)) {
    if (const auto start = parse_numbered_name(name)) {
      present_.insert(Lsn{*start});
    } else if (name.ends_with(kUnwantedSuffix)) {
      remover_.add(dir_ / name);
    }
  }
}

Segments::Path Segments::path_of(Lsn start) const { return dir_ / numbered_name(raw(start)); }

bool Segments::has(Lsn position) const {
  const std::scoped_lock lock(mutex_);
  return present_.contains(segment_start(position));
}

bool Segments::is_first(Lsn start) const {
  const std::scoped_lock lock(mutex_);
  return present_.lower_bound(start) == present_.begin();
}

void Segments::await_file(Lsn position) {
  if (awaits_ == Awaits::kRoom) {
    return;
  }
  const auto await = [this](Lsn start) {
    if (!has(start)) {
      io::stop_node_on_failure([&] { open_or_create(start); });
    }
  };
  await(segment_start(position));
  // With one file, none could ever become an old one.
  if (is_first(segment_start(position)) && disk_.allows(io::DiskUse::kNewData)) {
    await(segment_end(position));
  }
}

std::optional<Lsn> Segments::first_after(Lsn position) const {
  const std::scoped_lock lock(mutex_);
  const auto next = present_.upper_bound(position);
  return next == present_.end() ? std::nullopt : std::optional(*next);
}

Lsn Segments::files_end(Lsn position) const {
  const std::scoped_lock lock(mutex_);
  Lsn end = segment_start(position);
  while (end <= segment_end(position) && present_.contains(end) && !unsynced_names_.contains(end)) {
    end = end + bytes_;
  }
  return end == segment_start(position) ? Lsn{} : end;
}

bool Segments::lacks_part_of(Lsn from, Lsn to, Lsn files_end) const {
  for (Lsn start = segment_start(from); start < to; start = start + bytes_) {
    if (has(start) ? open(start)->size() < io::kBlockBytes + std::min(bytes_, to - start)
                   : start < files_end) {
      return true;
    }
  }
  return false;
}

// The header holds nothing but the version, and each record has a checksum of its own.
std::unique_ptr<io::File> Segments::open(Lsn start) const {
  const Path path = path_of(start);
  auto file = disk_.open(path, io::Disk::Create::kNo);
  kSegmentFormat.require_known(*file, path);
  return file;
}

std::unique_ptr<io::File> Segments::create_draft(const Path& path) const {
  disk_.remove(path);
  auto file = disk_.open(path, io::Disk::Create::kIfMissing);
  file->resize(io::kBlockBytes + bytes_);
  kSegmentFormat.write(*file, {});
  return file;
}

template <typename Bytes, typename Visit>
void Segments::for_each_part(Lsn from, std::span<Bytes> blocks, Visit visit) const {
  while (!blocks.empty()) {
    const Lsn start = segment_start(from);
    const auto part = blocks.first(std::min(blocks.size(), (start + bytes_) - from));
    visit(start, io::kBlockBytes + (from - start), part);
    from = from + part.size();
    blocks = blocks.subspan(part.size());
  }
}

bool Segments::read_from_twin(Lsn position, std::span<char> block) const {
  if (twin_ == nullptr || !twin_->has(position) || twin_->read(position, block, Twin::kIgnored)) {
    return false;
  }
  if (blocks_from_twin_++ == 0) {
    spdlog::error("a block of \"{}\" cannot be read, and its second copy is used",
                  path_of(segment_start(position)).string());
  }
  return true;
}

std::optional<Lsn> Segments::read(Lsn from, std::span<char> blocks, Twin twin) const {
  std::optional<Lsn> unreadable;
  for_each_part(from, blocks, [&](Lsn start, std::uint64_t offset, std::span<char> part) {
    std::unique_ptr<io::File> file;
    if (!has(start) || !disk_.exists(path_of(start)) ||
        !is_undamaged([&] { file = open(start); })) {
      std::ranges::fill(part, 0);
    } else if (!is_undamaged([&] { file->read(offset, part); })) {
      for (; !part.empty(); part = part.subspan(io::kBlockBytes), offset += io::kBlockBytes) {
        const std::span block = part.first(io::kBlockBytes);
        const Lsn position = start + (offset - io::kBlockBytes);
        if (!is_undamaged([&] { file->read(offset, block); }) &&
            (twin == Twin::kIgnored || !read_from_twin(position, block))) {
          std::ranges::fill(block, 0);
          unreadable = position;
        }
      }
    }
  });
  return unreadable;
}

void Segments::write(Lsn from, std::span<const char> blocks, Sync sync) {
  for_each_part(from, blocks, [&](Lsn start, std::uint64_t offset, std::span<const char> part) {
    if (!writing_ || writing_start_ != start) {
      writing_ = open_or_create(start);
      writing_start_ = start;
      if (on_entering_) {
        on_entering_(start + bytes_);
      }
    }
    sync == Sync::kYes ? writing_->write_and_sync(offset, part) : writing_->write(offset, part);
  });
}

void Segments::overwrite(Lsn from, std::span<const char> blocks) {
  for_each_part(from, blocks, [&](Lsn start, std::uint64_t offset, std::span<const char> part) {
    open_or_create(start)->write_and_sync(offset, part);
  });
}

// Nothing was ready. An unwritten file syncs more slowly, but filling it would take far longer.
bool Segments::try_create(Lsn start) {
  const Path draft = dir_ / "urgent.new";
  const auto create = [&] { create_draft(draft)->sync(); };
  if (awaits_ == Awaits::kRoom) {
    create();
  } else if (!io::try_without_waiting(create)) {
    return false;
  }
  disk_.rename(draft, path_of(start));
  return true;
}

std::unique_ptr<io::File> Segments::open_or_create(Lsn start) {
  std::unique_lock adds(adding_);
  std::unique_lock lock(mutex_);
  last_entered_ = std::max(last_entered_, start);
  while (!present_.contains(start) || !disk_.exists(path_of(start))) {
    schedule_point("log.segment_missing");
    lock.unlock();
    const bool is_created = try_create(start);
    if (!is_created) {
      adds.unlock();
      std::this_thread::sleep_for(kOldFilePause);
      adds.lock();
    }
    lock.lock();
    if (is_created) {
      present_.insert(start);
      unsynced_names_.insert(start);
    }
  }
  const bool name_is_durable = !unsynced_names_.contains(start);
  lock.unlock();
  adds.unlock();
  if (!name_is_durable) {
    disk_.sync_folder(dir_);
    lock.lock();
    unsynced_names_.erase(start);
    lock.unlock();
  }
  std::unique_ptr<io::File> file = open(start);
  if (file->size() < io::kBlockBytes + bytes_) {
    file->resize(io::kBlockBytes + bytes_);
    file->sync();
  }
  return file;
}

void Segments::sync(Lsn from, Lsn to) const {
  for (Lsn start = segment_start(from); start < to; start = start + bytes_) {
    if (has(start)) {
      open(start)->sync();
    }
  }
}

std::size_t Segments::count_ahead(Lsn end) const {
  const std::scoped_lock adds(adding_);
  const std::scoped_lock lock(mutex_);
  return std::distance(present_.upper_bound(end), present_.end());
}

void Segments::install_ahead(const Path& file, Lsn end) {
  std::unique_lock adds(adding_);
  std::unique_lock lock(mutex_);
  Lsn start = segment_start(end) + bytes_;
  while (present_.contains(start)) {
    start = start + bytes_;
  }
  disk_.rename(file, path_of(start));
  present_.insert(start);
  unsynced_names_.insert(start);
  lock.unlock();
  adds.unlock();
  disk_.sync_folder(dir_);
  lock.lock();
  unsynced_names_.erase(start);
}

void Segments::recycle_before(Lsn oldest, Lsn end) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (present_.empty() || *present_.begin() >= segment_start(oldest)) {
      return;
    }
    const Path file = path_of(present_.extract(present_.begin()).value());
    lock.unlock();
    if (!disk_.exists(file)) {
      continue;
    }
    if (count_ahead(end) < (disk_.allows(io::DiskUse::kSpares) ? kMostAhead : kPreparedAhead)) {
      install_ahead(file, end);
    } else {
      const Path unwanted = file.string() + kUnwantedSuffix;
      disk_.rename(file, unwanted);
      disk_.sync_folder(dir_);
      remover_.add(unwanted);
    }
  }
}

// The name changes under the lock, or the writer could take the file for its own in between.
void Segments::shed_spares(Lsn end, Lsn files_end) {
  while (!disk_.allows(io::DiskUse::kSpares)) {
    std::unique_lock lock(mutex_);
    const Lsn last_kept = std::max(last_entered_, segment_start(end)) + kPreparedAhead * bytes_;
    if (present_.empty() || *present_.rbegin() <= last_kept || *present_.rbegin() < files_end) {
      return;
    }
    const Path file = path_of(present_.extract(std::prev(present_.end())).value());
    if (disk_.exists(file)) {
      const Path unwanted = file.string() + kUnwantedSuffix;
      disk_.rename(file, unwanted);
      lock.unlock();
      disk_.sync_folder(dir_);
      remover_.add(unwanted);
    }
  }
}

// It must not wait for room, which perhaps only recycling by the same thread can give.
bool Segments::prepare_ahead(Lsn end) {
  bool finished = false;
  if (draft_ || count_ahead(end) < (disk_.allows(io::DiskUse::kSlack) ? kPreparedAhead : 1)) {
    io::try_without_waiting([&] { finished = fill_ahead(end); });
  }
  return finished;
}

bool Segments::fill_ahead(Lsn end) {
  const Path draft = dir_ / "prepared.new";
  std::unique_ptr<io::File> file = std::move(draft_);
  if (!file || !disk_.exists(draft)) {
    filled_bytes_ = 0;
    file = create_draft(draft);
  }
  const bool has_time = count_ahead(end) > 0 && disk_.allows(io::DiskUse::kSpares);
  const std::uint64_t due =
      has_time ? std::min(bytes_, (end - segment_start(end)) / 4 * 5) : bytes_;
  for (; filled_bytes_ < due; filled_bytes_ += kFillStepBytes) {
    file->write(io::kBlockBytes + filled_bytes_,
                zeros_.first(std::min(kFillStepBytes, bytes_ - filled_bytes_)));
    std::this_thread::sleep_for(kFillPause);
  }
  if (filled_bytes_ < bytes_) {
    draft_ = std::move(file);
    return false;
  }
  file->sync();
  install_ahead(draft, end);
  return true;
}

}  // namespace baton::log
