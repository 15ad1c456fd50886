#include "cluster/recovery/shut_folder.h"

#include <algorithm>

#include "base/error.h"
#include "log/control.h"
#include "log/tail.h"

namespace baton::cluster {

ShutFolder ShutFolder::survey(const std::filesystem::path& dir) try {
  const log::Control control = log::ControlFile::read(io::system_disk(), dir / "log");
  const log::Segments segments(io::system_disk(), dir / "log", control.segment_bytes);
  const Lsn sound = log::find_end(segments, control.saved, control.saved);
  const log::Beyond beyond = log::look_beyond(segments, sound);
  const bool is_end_hidden = (beyond.synced > sound || beyond.has_hole) && beyond.sealed < sound;
  const Lsn end =
      is_end_hidden ? Lsn{UINT64_MAX} : std::max({sound, beyond.written, beyond.sealed});
  return {.state = State::kSurveyed,
          .history = control.history_to(end),
          .saved = control.is_all_saved ? sound : control.saved};
} catch (const SqlError&) {
  return {.state = State::kUnknown};
}

log::Checksum ShutFolder::checksum_at(const std::filesystem::path& dir, Lsn position) try {
  const log::Control control = log::ControlFile::read(io::system_disk(), dir / "log");
  const log::Segments segments(io::system_disk(), dir / "log", control.segment_bytes);
  log::Checksums checksums(control.segment_bytes, control.marks, {control.saved, control.checksum});
  std::optional<log::Mark> mark = checksums.at_or_before(position);
  while (mark && mark->position < position) {
    const Lsn from = mark->position;
    const std::string records = log::read_records(segments, from);
    mark = checksums.extend(*mark, std::string_view(records).substr(0, position - from));
    if (mark->position == from) {
      return records.empty() ? log::Checksum::kUnknown : log::Checksum::kInsideRecord;
    }
  }
  return mark.value_or(log::Mark{}).checksum;
} catch (const SqlError&) {
  return log::Checksum::kUnknown;
}

}  // namespace baton::cluster
