// Reading the log back, as bytes for a peer or as records for replay, and mending it.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "log/frame.h"
#include "log/log.h"
#include "log/tail.h"

namespace baton::log {
namespace {

constexpr std::size_t kReadBytes = 512 << 10;
static_assert(kReadBytes >= kMaxRecordBytes);

Hold hold_or_throw(Log& log, Lsn from) {
  if (auto hold = log.hold(from)) {
    return std::move(*hold);
  }
  throw_missing_log(from);
}

}  // namespace

std::size_t Log::readable_bytes(Lsn from, Lsn limit) const {
  const Lsn end = limit <= batched() ? limit : std::min(limit, std::max(batched(), ring_.filled()));
  return end > from ? end - from : 0;
}

// Returns whether any of it came from the disk.
bool Log::copy(Lsn from, std::span<char> out) {
  const std::shared_lock lock(cut_mutex_);
  const Lsn start = from;
  while (!out.empty() && !ring_.copy(from, out)) {
    // The ring lets go only of whole blocks that are durable, so these are not being written.
    const Hold hold = hold_or_throw(*this, from);
    const Lsn first{io::round_down_to_block(raw(from))};
    const Lsn end = std::min(from + out.size(), Lsn{io::round_down_to_block(raw(durable()))});
    const io::Mapping blocks(io::round_up_to_block(end - first));
    segments_.read(first, blocks.first(blocks.size()));
    std::memcpy(out.data(), blocks.data() + (from - first), end - from);
    out = out.subspan(end - from);
    from = end;
  }
  return from != start;
}

// Stops before a damaged record. Returns the length that it tried, and `out` shows what it got.
std::size_t Log::append_sound(Lsn from, Lsn limit, std::size_t max_bytes, std::string& out) {
  const std::size_t readable = readable_bytes(from, limit);
  const std::size_t bytes = std::min(max_bytes, readable);
  const std::size_t before = out.size();
  out.resize(before + bytes);
  if (copy(from, std::span(out).last(bytes)) || bytes < readable) {
    std::vector<Record> records;
    out.resize(before + parse_records(std::string_view(out).substr(before), from, records).bytes);
  }
  return bytes;
}

std::size_t Log::read_bytes(Lsn from, Lsn limit, std::size_t max_bytes, std::string& out) {
  CHECK(max_bytes >= kMaxRecordBytes, "{} bytes may not hold a record", max_bytes);
  const std::size_t before = out.size();
  if (const std::size_t tried = append_sound(from, limit, max_bytes, out);
      tried != 0 && out.size() == before) {
    out += mend_or_throw(from, tried);
  }
  return out.size() - before;
}

// It mends nothing, or two nodes with the same damage would ask each other for ever.
std::string Log::lend(Lsn from, const History& theirs) {
  std::string records;
  if (const std::optional<Hold> held = hold(from)) {
    const Lsn limit = saved();  // First, since only what is saved cannot change its history.
    const Lsn shared = std::min(limit, shared_prefix(history(), theirs));
    if (append_sound(from, shared, kReadBytes, records) != 0 && records.empty()) {
      spdlog::error("the log is damaged at position {}", format_position(from));
      failed_to_lend_ = true;
    }
  }
  return records;
}

Mark Log::mark_at(Lsn position) {
  std::optional<Mark> mark = checksums_.at_or_before(position);
  if (!mark || position > appended() ||
      (mark->position < position && mark->position < holds_.oldest())) {
    return {position};
  }
  try {
    std::string records;
    for (runtime::Backoff backoff; mark->position < position; records.clear()) {
      const Lsn from = mark->position;
      if (append_sound(from, position, kReadBytes, records) == 0) {
        backoff.pause();  // An appender is still copying.
      } else if (mark = checksums_.extend(*mark, records); mark->position == from) {
        records.clear();
        append_sound(from, appended(), kReadBytes, records);
        return {position, records.empty() ? Checksum::kUnknown : Checksum::kInsideRecord};
      }
    }
  } catch (const SqlError& error) {
    spdlog::debug("the log has no checksum at {}: {}", format_position(position), error.message);
    return {position};
  }
  return *mark;
}

void Log::pin_mark_at(Lsn position) {
  if (const Mark mark = mark_at(position);
      mark.checksum != Checksum::kUnknown && mark.checksum != Checksum::kInsideRecord) {
    checksums_.pin(mark);
  }
}

Mark Log::mark_from(Lsn position) {
  const Mark mark = mark_at(position);
  const Mark first = checksums_.at_or_after(holds_.oldest());
  return mark.checksum == Checksum::kUnknown && first.checksum != Checksum::kUnknown &&
                 position < first.position
             ? first
             : mark;
}

void Log::extend_checksums(Lsn end) {
  if (mark_at(end); checksums_.newest().position < end) {
    checksums_.skip_to(end);
  }
}

Lsn Log::boundary_from(Lsn from, Lsn limit) {
  std::string bytes(std::min(limit - from, 2 * kMaxRecordBytes), '\0');
  copy(from, bytes);
  return find_record(bytes, from, 1).value_or(limit);
}

// Returns the mirror's or a peer's records from `from` on, and writes them over ours up to a block
// boundary.
std::string Log::mend(Lsn from, const History& history, Lsn writable_end) {
  spdlog::error("the log is damaged at position {}", format_position(from));
  std::string bytes = mirror_      ? read_records(mirror_->segments(), from)
                      : on_damage_ ? on_damage_(from, history)
                                   : "";
  std::vector<Record> records;
  bytes.resize(parse_records(bytes, from, records).bytes);
  if (const Lsn end = std::min(from + bytes.size(), writable_end); end > from) {
    const std::scoped_lock lock(mending_);
    const std::shared_lock no_cut(cut_mutex_);
    splice(segments_, from, std::string_view(bytes).substr(0, end - from));
    spdlog::info("the log at {} is mended from {}", format_position(from),
                 mirror_ ? "its mirror" : "another node");
  }
  return bytes;
}

std::string Log::mend_or_throw(Lsn from, std::size_t max_bytes) {
  const Hold hold = hold_or_throw(*this, from);  // Or it was recycled, and is not damaged.
  std::string bytes = mend(from, history(), Lsn{io::round_down_to_block(raw(durable()))});
  std::vector<Record> records;
  bytes.resize(parse_records(std::string_view(bytes).substr(0, max_bytes), from, records).bytes);
  if (bytes.empty()) {
    io::raise(sound_from_, from + 1);
    throw_damaged_log(from);
  }
  return bytes;
}

// Whoever comes first lets them go.
ReadAhead::Parts Log::take_checked(Lsn from) {
  const std::scoped_lock lock(checked_mutex_);
  ReadAhead::Parts parts = std::exchange(checked_, {});
  if (!parts.empty() && raw(parts.front().start) != io::round_down_to_block(raw(from))) {
    parts.clear();
  }
  return parts;
}

Reader::Reader(Log& log, Lsn from)
    : log_(log), hold_(hold_or_throw(log, from)), position_(from), buffer_(kReadBytes) {
  if (ReadAhead::Parts checked = log.take_checked(from); !checked.empty()) {
    ahead_.emplace(log.segments_, from, std::min(log.saved(), log.durable()), std::move(checked));
  }
}

// May return fewer bytes, but never so few that the first record is cut short.
std::string_view Reader::read(std::size_t bytes) {
  const Lsn settled = std::min(log_.saved(), log_.durable());
  if (!ahead_ && position_ + ReadAhead::kLeastBytes < settled && !log_.ring_.holds(position_) &&
      !log_.is_in_memory()) {
    ahead_.emplace(log_.segments_, position_, settled);
  }
  if (const std::string_view ready = ahead_ ? ahead_->at(position_) : ""; !ready.empty()) {
    return ready.substr(0, bytes);
  }
  ahead_.reset();
  log_.copy(position_, buffer_.first(bytes));
  return {buffer_.data(), bytes};
}

std::span<const Record> Reader::next(Lsn limit) {
  const std::string_view bytes = read(std::min(kReadBytes, log_.readable_bytes(position_, limit)));
  Parsed parsed = parse_records(bytes, position_, records_);
  // A damaged length can also make a record seem to run past the log's end.
  const bool stuck = !bytes.empty() && position_ + bytes.size() == log_.saved();
  if (records_.empty() && (parsed.damaged || stuck)) {
    ahead_.reset();
    const std::size_t length =
        log_.mend_or_throw(position_, bytes.size()).copy(buffer_.data(), bytes.size());
    parsed = parse_records({buffer_.data(), length}, position_, records_);
  }
  position_ = position_ + parsed.bytes;
  hold_.advance(position_);
  return records_;
}

}  // namespace baton::log
