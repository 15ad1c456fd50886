// Reading the log back, as bytes for a peer or as records for replay.

#include <algorithm>
#include <cstring>

#include "log/frame.h"
#include "log/log.h"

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

void Log::copy(Lsn from, std::span<char> out) {
  const std::shared_lock lock(cut_mutex_);
  while (!out.empty() && !ring_.copy(from, out)) {
    // The ring lets go only of whole blocks that are durable, so these are not being written.
    const Hold hold = hold_or_throw(*this, from);
    const Lsn first{round_down_to_block(raw(from))};
    const Lsn end = std::min(from + out.size(), Lsn{round_down_to_block(raw(durable()))});
    const Mapping blocks(round_up_to_block(end - first));
    segments_.read(first, blocks.first(blocks.size()));
    std::memcpy(out.data(), blocks.data() + (from - first), end - from);
    out = out.subspan(end - from);
    from = end;
  }
}

std::size_t Log::read_bytes(Lsn from, Lsn limit, std::size_t max_bytes, std::string& out) {
  const std::size_t bytes = std::min(max_bytes, readable_bytes(from, limit));
  out.resize(out.size() + bytes);
  copy(from, std::span(out).last(bytes));
  return bytes;
}

Reader::Reader(Log& log, Lsn from)
    : log_(log), hold_(hold_or_throw(log, from)), position_(from), buffer_(kReadBytes) {}

// May return fewer bytes, but never so few that the first record is cut short.
std::string_view Reader::read(std::size_t bytes) {
  const Lsn settled = std::min(log_.saved(), log_.durable());
  if (!ahead_ && position_ + ReadAhead::kLeastBytes < settled && !log_.ring_.holds(position_)) {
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
  const Parsed parsed = parse_records(bytes, position_, records_);
  // A damaged length can also make a record seem to run past the log's end.
  const bool stuck = !bytes.empty() && position_ + bytes.size() == log_.saved();
  if (records_.empty() && (parsed.damaged || stuck)) {
    log_.on_damage_();
    throw_damaged_log(position_);
  }
  position_ = position_ + parsed.bytes;
  hold_.advance(position_);
  return records_;
}

}  // namespace baton::log
