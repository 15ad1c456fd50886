#include "log/mirror.h"

#include "log/frame.h"
#include "log/tail.h"

namespace baton::log {
namespace {

std::filesystem::path created(io::Disk& disk, const std::filesystem::path& dir) {
  disk.create_folder(dir);
  return dir;
}

}  // namespace

Mirror::Mirror(io::Disk& disk, const std::filesystem::path& dir, Segments& original)
    : original_(original), segments_(disk, created(disk, dir), original.bytes_in_each()) {
  original_.pair_with(segments_);
}

bool Mirror::goes_past(Lsn end) const { return look_beyond(segments_, end).written > end; }

// The last batch may be in the original alone, and the seal here is then at that batch's start.
bool Mirror::ends_by(Lsn end, Lsn earlier) const {
  const auto is_sealed_at = [&](Lsn own_end) {
    return own_end <= end && look_beyond(segments_, own_end).sealed == own_end;
  };
  return is_sealed_at(end) || is_sealed_at(find_end(segments_, earlier, earlier));
}

// A full disk must not keep the node shut. The next write's seal vouches for what is left out.
void Mirror::catch_up(Lsn from, Lsn end) {
  for (from = find_end(segments_, from, end, end);
       from < end && segments_.allows(io::DiskUse::kSlack);) {
    const std::string records = read_records(original_, from);
    if (records.empty()) {
      return;  // The disk did not keep what it was mended with.
    }
    splice(segments_, from, records);
    from = find_end(segments_, from + records.size(), from, end);
  }
  left_out_until_ = from < end ? end : Lsn{};
  segments_.sync(Lsn{raw(end) - std::min(raw(end), kMaxWriteBytes)}, end);
}

std::optional<Lsn> Mirror::find_damage(Lsn from, Lsn end) const {
  from = std::max(from, left_out_until_);
  const Lsn sound = find_end(segments_, from, end, end);
  return sound < end && from >= oldest_.load() ? std::optional(sound) : std::nullopt;
}

void Mirror::recycle_before(Lsn oldest, Lsn end) {
  oldest_.store(segments_.segment_start(oldest));
  segments_.recycle_before(oldest, end);
}

}  // namespace baton::log
