#include "stream/commit_reader.h"

#include <algorithm>

#include "base/error.h"
#include "log/frame.h"
#include "runtime/task.h"
#include "txn/records.h"

namespace baton::stream {
namespace {

using log::RecordType;

constexpr std::size_t kBufferBytes = 2 << 20;
// Log this near the end is still in memory on any node.
constexpr std::uint64_t kRecentBytes = 512 << 10;
constexpr Duration kPauseForATurn = std::chrono::milliseconds(5);

[[noreturn]] void throw_incomplete(const Commit& commit) {
  throw SqlError(sqlstate::kDataCorrupted, "the log lacks changes of the commit at {}",
                 log::format_position(commit.position));
}

bool has_length(std::string_view bytes) {
  return std::ranges::any_of(bytes, [](char byte) { return (byte & 0x80) == 0; });
}

// The change at the front, if all of it is there.
std::optional<std::string_view> whole_change(std::string_view bytes) {
  if (!has_length(bytes)) {
    return std::nullopt;
  }
  ByteReader in(bytes);
  const std::uint64_t length = in.varint();
  return length <= in.remaining() ? std::optional(in.bytes(length)) : std::nullopt;
}

}  // namespace

CommitReader::CommitReader(log::Log& log, Lsn restart, Lsn after)
    : log_(log),
      after_(after),
      reader_(std::make_unique<log::Reader>(log, restart)),
      position_(restart),
      period_start_(restart),
      restarts_{{Lsn{}, restart}} {}

std::span<const log::Record> CommitReader::next_records(std::unique_ptr<log::Reader>& reader,
                                                        Lsn position, Lsn limit) {
  if (!reader) {
    reader = std::make_unique<log::Reader>(log_, position);
  }
  if (position >= limit || log_.appended() - position <= kRecentBytes) {
    return reader->next(limit);
  }
  std::span<const log::Record> records;
  runtime::run_blocking([&] { records = reader->next(limit); });
  return records;
}

bool CommitReader::read(Lsn limit, ChangeSink& sink) {
  if (std::exchange(has_given_, false)) {
    turn_.end();
  }
  if (giving_) {
    return give(sink);
  }
  if (unread_.empty()) {
    unread_ = next_records(reader_, position_, std::min(limit, log_.saved()));
  }
  if (unread_.empty()) {
    return false;
  }
  while (!unread_.empty() && !giving_ && !sink.is_full()) {
    const log::Record& record = unread_.front();
    unread_ = unread_.subspan(1);
    if (!handle(record, sink)) {
      return false;
    }
  }
  return true;
}

void CommitReader::let_log_go() {
  turn_.end();
  unread_ = {};
  reader_.reset();
  if (giving_) {
    giving_->reader.reset();
  }
}

bool CommitReader::handle(const log::Record& record, ChangeSink& sink) {
  if (txn::period_of(record.end) != txn::period_of(position_)) [[unlikely]] {
    period_start_ = position_;
    note_restart(position_);
  }
  if (record.type == RecordType::kCommit || record.type == RecordType::kAbort) {
    return end_transaction(record, sink);
  }
  if (record.type == RecordType::kChanges) {
    add_piece(record);
  } else if (record.type == RecordType::kChangeShape) {
    add_shape(record);
  }
  position_ = record.end;
  return true;
}

void CommitReader::add_piece(const log::Record& record) {
  const auto piece = txn::ChangePiece::decode(record.payload);
  Open& open = open_.try_emplace(piece.writer, Open{period_start_, position_}).first->second;
  open.has_gap = open.has_gap || piece.offset > open.size;
  if (piece.offset < open.size) {
    while (!open.cuts.empty() && open.cuts.back().offset >= piece.offset) {
      open.cuts.pop_back();
    }
    open.cuts.push_back({record.end, piece.offset});
  }
  while (!open.pieces.empty() && open.pieces.back().offset >= piece.offset) {
    open.pieces.pop_back();
  }
  open.pieces.push_back({piece.offset, Lsn{raw(record.end) - piece.bytes.size()}});
  open.size = piece.offset + piece.bytes.size();
  open.commit_time = piece.commit_time;

  buffered_bytes_ -= open.bytes.size();
  // A transaction's only piece is about to be given, so it is kept even past the budget.
  const bool only_piece = piece.offset == 0 && piece.commit_time != 0;
  const std::size_t budget = only_piece ? 2 * kBufferBytes : kBufferBytes;
  open.buffered = open.buffered && !open.has_gap && buffered_bytes_ + open.size <= budget;
  if (open.buffered) {
    open.bytes.resize(piece.offset);
    open.bytes += piece.bytes;
  } else {
    std::string().swap(open.bytes);
  }
  buffered_bytes_ += open.bytes.size();
}

void CommitReader::add_shape(const log::Record& record) {
  const auto [known, is_new] = shapes_.try_emplace(txn::ChangeShape::id_of(record.payload));
  if (is_new) {
    known->second.shape = catalog::StreamShape::decode(record.payload);
  }
  known->second.logged_at = record.end;
}

bool CommitReader::end_transaction(const log::Record& record, ChangeSink& sink) {
  const txn::Ending ending = txn::decode_ending(record);
  const auto found = open_.find(ending.id);
  if (found == open_.end()) {
    if (record.type == RecordType::kCommit && record.end > after_) {
      sink.pass(record.end);
    }
    position_ = record.end;
    return true;
  }
  Open open = std::move(found->second);
  open_.erase(found);
  buffered_bytes_ -= open.bytes.size();
  restart_may_move_ = open.restart < period_start_;
  if (record.type != RecordType::kCommit || record.end <= after_) {
    pass_ending(record.end);
    return true;
  }
  const Commit commit{ending.id, record.end, std::max(ending.commit_time, open.commit_time)};
  if (open.has_gap) {
    throw_incomplete(commit);
  }
  giving_.emplace(Giving{commit, std::move(open.pieces), std::move(open.cuts),
                         open.buffered ? commit.position : open.first, std::move(open.bytes)});
  return give(sink);
}

void CommitReader::pass_ending(Lsn end) {
  position_ = end;
  if (restart_may_move_) {
    note_restart(position_);
  }
}

bool CommitReader::give(ChangeSink& sink) {
  Giving& giving = *giving_;
  const Commit commit = giving.commit;
  const auto rest = [&] { return std::string_view(giving.bytes).substr(giving.given); };
  while (const std::optional<std::string_view> change = whole_change(rest())) {
    if (sink.is_full()) {
      return true;
    }
    const Piece& piece =
        *std::prev(std::ranges::upper_bound(giving.pieces, giving.offset, {}, &Piece::offset));
    sink.change(commit, piece.position + (giving.offset - piece.offset), *change);
    const std::size_t bytes = change->data() + change->size() - rest().data();
    giving.given += bytes;
    giving.offset += bytes;
    has_given_ = true;
  }
  if (giving.read_to < commit.position) {
    if (has_given_) {  // Its turn ends before the next one is asked for.
      return true;
    }
    const std::uint64_t length = has_length(rest()) ? ByteReader(rest()).varint() : 0;
    turn_.try_begin(length) ? reread(length)
                            : runtime::sleep_for(kPauseForATurn, runtime::Interruptible::kYes);
    return true;
  }
  if (!rest().empty()) {
    throw_incomplete(commit);
  }
  giving_.reset();
  const bool goes_on = sink.end(commit);
  pass_ending(commit.position);
  return goes_on;
}

void CommitReader::reread(std::uint64_t next_length) {
  Giving& giving = *giving_;
  if (giving.given != 0) {
    giving.bytes.substr(std::exchange(giving.given, 0))
        .swap(giving.bytes);  // Frees a large row's room.
  }
  if (next_length > giving.bytes.capacity()) {
    giving.bytes.reserve(next_length + std::min(next_length, kBufferBytes));
  }
  for (const log::Record& record :
       next_records(giving.reader, giving.read_to, giving.commit.position)) {
    giving.read_to = record.end;
    if (record.type != RecordType::kChanges) {
      continue;
    }
    const auto piece = txn::ChangePiece::decode(record.payload);
    if (piece.writer != giving.commit.id) {
      continue;
    }
    const auto cut = std::ranges::upper_bound(giving.cuts, record.end, {}, &Cut::position);
    const std::uint64_t kept_end = cut == giving.cuts.end() ? UINT64_MAX : cut->offset;
    giving.bytes += piece.bytes.substr(0, kept_end - std::min(kept_end, piece.offset));
  }
}

void CommitReader::note_restart(Lsn position) {
  Lsn restart = period_start_;
  for (const auto& [id, open] : open_) {
    restart = std::min(restart, open.restart);
  }
  if (restart > restarts_.back().position) {
    restarts_.push_back({position, restart});
    absl::erase_if(shapes_, [&](const auto& known) { return known.second.logged_at <= restart; });
  }
}

Lsn CommitReader::restart_for(Lsn confirmed) {
  while (restarts_.size() > 1 && restarts_[1].once_confirmed <= confirmed) {
    restarts_.pop_front();
  }
  return restarts_.front().position;
}

const catalog::StreamShape& CommitReader::shape(std::uint64_t id) const {
  const auto found = shapes_.find(id);
  if (found == shapes_.end()) {
    throw SqlError(sqlstate::kDataCorrupted, "the log lacks the shape of a change before {}",
                   log::format_position(position_));
  }
  return found->second.shape;
}

}  // namespace baton::stream
