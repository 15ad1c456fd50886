#include "txn/past_chunks.h"

#include <algorithm>
#include <memory>

#include "base/schedule_point.h"
#include "tree/descent.h"
#include "tree/latched_entry.h"
#include "txn/commit_time.h"
#include "txn/counter_keys.h"
#include "txn/records.h"
#include "txn/types.h"

// A chunk is cut into pieces, each under the chunk's run, its last commit's time, its end in the
// log and the piece's number. The first piece is stored last and removed first, so a chunk is whole
// while it has that.

namespace baton::txn {
namespace {

constexpr std::size_t kFullChunkBytes = 15'000;
constexpr std::size_t kPastPieceBytes = 2000;

// Plain ones are told from the one before. Any other is as in the log.
enum class Form : std::uint8_t { kPlainCommit, kPlainAbort, kCommit, kAbort };
constexpr int kFormBits = 2;

bool is_commit(const Ending& ending) { return ending.commit_time != 0; }

Form form_of(const Ending& ending, const Snapshot& before) {
  if (is_commit(ending)) {
    return ending.changed_schema || ending.clock.boot != 0 ||
                   ending.commit_time < before.commit_time
               ? Form::kCommit
               : Form::kPlainCommit;
  }
  return ending.strands || ending.is_unmarked || ending.skipped_from != TxnId{} ? Form::kAbort
                                                                                : Form::kPlainAbort;
}

std::uint64_t step_between(TxnId from, TxnId to) {
  return to >= from ? (raw(to) - raw(from)) << 1 : (raw(from) - raw(to)) << 1 | 1;
}

TxnId after_step(TxnId from, std::uint64_t step) {
  return TxnId{(step & 1) == 0 ? raw(from) + (step >> 1) : raw(from) - (step >> 1)};
}

void encode_moment(const Moment& moment, ByteWriter& out) {
  moment.snapshot.encode(out);
  out.varint(moment.snapshot.commit_time).fixed(moment.snapshot.clock);
  out.varint(moment.elapsed).varint(moment.follows_loss);
}

Moment decode_moment(ByteReader& in) {
  Moment moment{Snapshot::decode(in)};
  moment.snapshot.commit_time = in.varint<std::int64_t>();
  moment.snapshot.clock = in.fixed<ClockSetting>();
  moment.elapsed = in.varint<std::int64_t>();
  moment.follows_loss = in.varint<bool>();
  return moment;
}

std::string past_key(std::uint64_t run, std::int64_t time, Lsn through, std::uint32_t piece) {
  std::string key(kPastPrefix);
  ByteWriter out(key);
  out.fixed(__builtin_bswap64(run)).fixed(__builtin_bswap64(time));
  out.fixed(__builtin_bswap64(raw(through))).fixed(__builtin_bswap32(piece));
  return key;
}

std::string past_key(const PastChunk& chunk, std::uint32_t piece) {
  return past_key(chunk.run(), chunk.end().snapshot.commit_time, chunk.through(), piece);
}

std::optional<std::string> if_of_past(std::string_view key) {
  return key.starts_with(kPastPrefix) ? std::optional(std::string(key)) : std::nullopt;
}

}  // namespace

std::int64_t Moment::elapsed_at(const Ending& commit) const {
  const std::int64_t since = commit.commit_time - snapshot.commit_time - commit.clock_step;
  return elapsed + (snapshot.commit_time == 0 || changes_boot(snapshot, commit)
                        ? 0
                        : std::max<std::int64_t>(since, 0));
}

void Moment::advance(const Ending& ending) {
  elapsed = is_commit(ending) ? elapsed_at(ending) : elapsed;
  follows_loss = !is_commit(ending) && (follows_loss || ending.after_loss);
  snapshot.advance(ending);
}

bool PastChunk::takes(const Ending& ending) const {
  return !is_commit(ending) || (ending.clock_step == 0 && !changes_boot(end_.snapshot, ending) &&
                                ending.commit_time >= end_.snapshot.commit_time);
}

bool PastChunk::is_full() const { return endings_.size() >= kFullChunkBytes; }

void PastChunk::add(const Ending& ending) {
  const Snapshot& before = end_.snapshot;
  const Form form = form_of(ending, before);
  ByteWriter out(endings_);
  out.varint((ending.position - before.position) << kFormBits | raw(form));
  if (form >= Form::kCommit) {
    out.sized(encode_ending(ending));
  } else {
    out.varint(step_between(last_id_, ending.id));
  }
  if (form == Form::kPlainCommit) {
    out.varint(ending.commit_time - before.commit_time);
  }
  last_id_ = ending.id;
  through_ = ending.position;
  end_.advance(ending);
}

void PastChunk::replay(absl::FunctionRef<void(const Moment&, const Ending&)> visit) const {
  Moment moment = start_;
  Ending ending{};
  for (ByteReader in(endings_); !in.done(); moment.advance(ending)) {
    const std::uint64_t head = in.varint();
    const auto form = static_cast<Form>(head & ((1 << kFormBits) - 1));
    const Lsn position = moment.snapshot.position + (head >> kFormBits);
    if (form >= Form::kCommit) {
      const auto type = form == Form::kCommit ? log::RecordType::kCommit : log::RecordType::kAbort;
      ending = decode_ending({type, position, in.sized()});
    } else {
      ending = {after_step(ending.id, in.varint()), position};
    }
    if (form == Form::kPlainCommit) {
      ending.commit_time = moment.snapshot.commit_time + in.varint<std::int64_t>();
    }
    visit(moment, ending);
  }
}

std::string PastChunk::encode() const {
  std::string bytes;
  ByteWriter out(bytes);
  encode_moment(start_, out.varint(run_).varint(through_));
  encode_moment(end_, out);
  out.sized(endings_);
  return bytes;
}

PastChunk PastChunk::decode(std::string_view bytes) {
  ByteReader in(bytes);
  const std::uint64_t run = in.varint();
  const auto through = in.varint<Lsn>();
  PastChunk chunk(run, decode_moment(in), through);
  chunk.end_ = decode_moment(in);
  chunk.endings_ = in.sized();
  return chunk;
}

std::optional<std::string> StoredPast::key_from(std::string_view from) {
  const auto copy = std::make_unique_for_overwrite<tree::PageBuffer>();
  const tree::NodeView leaf(copy->bytes);
  for (std::optional<std::string> next(from); next; next = leaf.fences().upper) {
    tree::copy_leaf(forest_, kCounterTree, {*next}, *copy).value();
    if (const int slot = leaf.lower_bound(*next); slot < leaf.count()) {
      return if_of_past(leaf.key(slot));
    }
  }
  return std::nullopt;
}

std::optional<std::string> StoredPast::last_key() {
  using Side = tree::Target::Side;
  const auto copy = std::make_unique_for_overwrite<tree::PageBuffer>();
  const tree::NodeView leaf(copy->bytes);
  std::string end = past_key(UINT64_MAX, 0, {}, 0);
  tree::copy_leaf(forest_, kCounterTree, {end, Side::kJustBefore}, *copy).value();
  while (leaf.lower_bound(end) == 0 && leaf.fences().lower > kPastPrefix) {
    end = leaf.fences().lower;
    tree::copy_leaf(forest_, kCounterTree, {end, Side::kJustBefore}, *copy).value();
  }
  const int slot = leaf.lower_bound(end) - 1;
  return slot >= 0 ? if_of_past(leaf.key(slot)) : std::nullopt;
}

// None if it lacks its first piece.
std::optional<PastChunk> StoredPast::read(std::string_view any_key) {
  std::string key(any_key);
  std::string bytes;
  tree::Stamp stamp;
  std::string piece;
  for (std::uint32_t number = 0;; ++number, bytes += piece) {
    store(&key[key.size() - sizeof number], __builtin_bswap32(number));
    if (!tree::read_entry(forest_, kCounterTree, key, stamp, piece)) {
      return number == 0 ? std::nullopt : std::optional(PastChunk::decode(bytes));
    }
  }
}

std::optional<PastChunk> StoredPast::last() {
  while (const std::optional<std::string> key = last_key()) {
    if (std::optional<PastChunk> chunk = read(*key)) {
      return chunk;
    }
    tree::remove_entry(forest_, kCounterTree, *key);
  }
  return std::nullopt;
}

std::optional<PastChunk> StoredPast::first_after(std::uint64_t run, std::int64_t time) {
  for (auto key = key_from(past_key(run, time == 0 ? 0 : time + 1, {}, 0)); key;
       key = key_from(*key + '\0')) {
    if (std::optional<PastChunk> chunk = read(*key)) {
      return chunk;
    }
  }
  return std::nullopt;
}

void StoredPast::add(const PastChunk& chunk) {
  const std::string bytes = chunk.encode();
  const auto pieces = static_cast<std::uint32_t>((bytes.size() - 1) / kPastPieceBytes + 1);
  forest_.pool.room().await();
  for (std::uint32_t turn = 1; turn <= pieces; ++turn) {
    const std::uint32_t number = turn % pieces;
    const std::string key = past_key(chunk, number);
    const auto piece = std::string_view(bytes).substr(number * kPastPieceBytes, kPastPieceBytes);
    schedule_point("past.before_piece");
    tree::PageChange change(forest_);
    tree::LatchedEntry::find(forest_, kCounterTree, key, piece.size())
        .value()
        .put(change, {}, piece);
    change.commit();
  }
}

void StoredPast::remove_through(const PastChunk& chunk) {
  const std::string end = past_key(chunk, UINT32_MAX);
  forest_.pool.room().await();
  for (auto key = key_from(kPastPrefix); key && *key < end; key = key_from(*key)) {
    tree::remove_entry(forest_, kCounterTree, *key);
  }
}

}  // namespace baton::txn
