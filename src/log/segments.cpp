#include "log/segments.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "log/file_format.h"
#include "log/memory.h"

namespace baton::log {
namespace {

constexpr FileFormat kSegmentFormat{"BATONLOG", 1};

constexpr const char* kUnwantedSuffix = ".old";

constexpr std::size_t kPreparedAhead = 2;
constexpr std::size_t kMostAhead = 12;

// Filling a new file is paced, because a commit's sync waits for whatever the disk has queued.
constexpr std::size_t kFillStepBytes = 256 << 10;
constexpr auto kFillPause = std::chrono::microseconds(500);

}  // namespace

Segments::Segments(Disk& disk, Path dir, std::uint64_t segment_bytes)
    : disk_(disk), dir_(std::move(dir)), bytes_(segment_bytes), remover_(disk) {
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

std::unique_ptr<File> Segments::open(Lsn start) const {
  const Path path = path_of(start);
  auto file = disk_.open(path, Disk::Create::kNo);
  kSegmentFormat.read(*file, path);
  return file;
}

std::unique_ptr<File> Segments::create_draft(const Path& path) const {
  disk_.remove(path);
  auto file = disk_.open(path, Disk::Create::kIfMissing);
  file->resize(kBlockBytes + bytes_);
  kSegmentFormat.write(*file, {});
  return file;
}

void Segments::read(Lsn from, std::span<char> blocks) const {
  while (!blocks.empty()) {
    const Lsn start = segment_start(from);
    const auto part = blocks.first(std::min(blocks.size(), (start + bytes_) - from));
    if (has(start)) {
      open(start)->read(kBlockBytes + (from - start), part);
    } else {
      std::ranges::fill(part, 0);
    }
    from = from + part.size();
    blocks = blocks.subspan(part.size());
  }
}

void Segments::write(Lsn from, std::span<const char> blocks) {
  while (!blocks.empty()) {
    const Lsn start = segment_start(from);
    const auto part = blocks.first(std::min(blocks.size(), (start + bytes_) - from));
    file_for_writing(start).write_and_sync(kBlockBytes + (from - start), part);
    from = from + part.size();
    blocks = blocks.subspan(part.size());
  }
}

File& Segments::file_for_writing(Lsn start) {
  if (writing_ && writing_start_ == start) {
    return *writing_;
  }
  std::unique_lock lock(mutex_);
  const bool missing = !present_.contains(start);
  if (missing) {
    // Nothing was ready. An unwritten file syncs more slowly, but filling it would take far longer.
    const Path draft = dir_ / "urgent.new";
    create_draft(draft)->sync();
    disk_.rename(draft, path_of(start));
    present_.insert(start);
  }
  const bool name_is_durable = !missing && !unsynced_names_.contains(start);
  lock.unlock();
  if (!name_is_durable) {
    disk_.sync_folder(dir_);
  }
  writing_ = open(start);
  writing_start_ = start;
  return *writing_;
}

void Segments::sync(Lsn from, Lsn to) const {
  for (Lsn start = segment_start(from); start < to; start = start + bytes_) {
    if (has(start)) {
      open(start)->sync();
    }
  }
}

std::size_t Segments::count_ahead(Lsn end) const {
  const std::scoped_lock lock(mutex_);
  return std::distance(present_.upper_bound(end), present_.end());
}

void Segments::install_ahead(const Path& file, Lsn end) {
  std::unique_lock lock(mutex_);
  Lsn start = segment_start(end) + bytes_;
  while (present_.contains(start)) {
    start = start + bytes_;
  }
  disk_.rename(file, path_of(start));
  present_.insert(start);
  unsynced_names_.insert(start);
  lock.unlock();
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
    if (count_ahead(end) < kMostAhead) {
      install_ahead(file, end);
    } else {
      const Path unwanted = file.string() + kUnwantedSuffix;
      disk_.rename(file, unwanted);
      disk_.sync_folder(dir_);
      remover_.add(unwanted);
    }
  }
}

bool Segments::prepare_ahead(Lsn end) {
  if (count_ahead(end) >= kPreparedAhead) {
    return false;
  }
  const Path draft = dir_ / "prepared.new";
  const auto file = create_draft(draft);
  const Mapping zeros(kFillStepBytes);
  for (std::uint64_t done = 0; done < bytes_; done += kFillStepBytes) {
    file->write(kBlockBytes + done, zeros.first(std::min(kFillStepBytes, bytes_ - done)));
    std::this_thread::sleep_for(kFillPause);
  }
  file->sync();
  install_ahead(draft, end);
  return true;
}

}  // namespace baton::log
