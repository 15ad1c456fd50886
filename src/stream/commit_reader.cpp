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

[[noreturn]] void throw_incomplete(const Commit& commit) {
  throw SqlError(sqlstate::kDataCorrupted, "the log lacks changes of the commit at {}",
                 log::format_position(commit.position));
}

// Gives the whole changes at the front of `bytes`, and returns what is left.
std::string_view give_changes(std::string_view bytes, const Commit& commit, ChangeSink& sink) {
  const auto ends_varint = [](char byte) { return (byte & 0x80) == 0; };
  while (std::ranges::any_of(bytes, ends_varint)) {
    ByteReader in(bytes);
    const std::uint64_t length = in.varint();
    if (length > in.remaining()) {
      break;
    }
    sink.change(commit, in.bytes(length));
    bytes = in.rest();
  }
  return bytes;
}

}  // namespace

CommitReader::CommitReader(log::Log& log, Lsn restart, Lsn after)
    : log_(log),
      after_(after),
      reader_(log, restart),
      position_(restart),
      period_start_(restart),
      restarts_{{Lsn{}, restart}} {}

std::span<const log::Record> CommitReader::next_records(log::Reader& reader, Lsn position,
                                                        Lsn limit) {
  if (position >= limit || log_.appended() - position <= kRecentBytes) {
    return reader.next(limit);
  }
  std::span<const log::Record> records;
  runtime::run_blocking([&] { records = reader.next(limit); });
  return records;
}

bool CommitReader::read(Lsn limit, ChangeSink& sink) {
  if (rereading_) {
    return reread(sink);
  }
  if (unread_.empty()) {
    unread_ = next_records(reader_, position_, std::min(limit, log_.saved()));
  }
  if (unread_.empty()) {
    return false;
  }
  while (!unread_.empty() && !rereading_) {
    const log::Record& record = unread_.front();
    unread_ = unread_.subspan(1);
    if (!handle(record, sink)) {
      return false;
    }
  }
  return true;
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
    position_ = record.end;
    return true;
  }
  const Open open = std::move(found->second);
  open_.erase(found);
  buffered_bytes_ -= open.bytes.size();
  bool goes_on = true;
  if (record.type == RecordType::kCommit && record.end > after_) {
    const Commit commit{ending.id, record.end, std::max(ending.commit_time, open.commit_time)};
    if (open.has_gap) {
      throw_incomplete(commit);
    }
    if (!open.buffered) {
      rereading_.emplace(Rereading{std::make_unique<log::Reader>(log_, open.first),
                                   open.first,
                                   commit,
                                   {open.cuts.begin(), open.cuts.end()}});
      return true;
    }
    give_changes(open.bytes, commit, sink);
    goes_on = sink.end(commit);
  }
  position_ = record.end;
  if (open.restart < period_start_) {
    note_restart(position_);
  }
  return goes_on;
}

bool CommitReader::reread(ChangeSink& sink) {
  auto& [reader, position, commit, cuts, unread] = *rereading_;
  for (const log::Record& record : next_records(*reader, position, commit.position)) {
    position = record.end;
    if (record.type != RecordType::kChanges) {
      continue;
    }
    const auto piece = txn::ChangePiece::decode(record.payload);
    if (piece.writer != commit.id) {
      continue;
    }
    if (!cuts.empty() && cuts.front().position == record.end) {
      cuts.pop_front();
    }
    const std::uint64_t kept_end = cuts.empty() ? UINT64_MAX : cuts.front().offset;
    unread += piece.bytes.substr(0, kept_end - std::min(kept_end, piece.offset));
    unread.erase(0, unread.size() - give_changes(unread, commit, sink).size());
  }
  if (position < commit.position) {
    return true;
  }
  if (!unread.empty()) {
    throw_incomplete(commit);
  }
  const bool goes_on = sink.end(commit);
  position_ = commit.position;
  rereading_.reset();
  note_restart(position_);
  return goes_on;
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
