#include "txn/records.h"

#include <cstring>

namespace baton::txn {
namespace {

// Enough for microseconds until the year 4253. An ending then fits in a string without a heap.
constexpr std::size_t kTimeBytes = 7;

// Both of the frequent records start with a number and a flag, in one varint.
std::string encode_flagged(TxnId id, bool flag) {
  std::string payload;
  ByteWriter(payload).varint(raw(id) << 1 | (flag ? 1 : 0));
  return payload;
}

std::pair<TxnId, bool> decode_flagged(ByteReader& from) {
  const std::uint64_t packed = from.varint();
  return {TxnId{packed >> 1}, (packed & 1) != 0};
}

std::uint64_t encode_loss(Loss loss) { return loss ? loss->count() + 1 : 0; }

Loss decode_loss(ByteReader& from) {
  const std::uint64_t stored = from.varint();
  return stored == 0 ? std::nullopt : Loss(stored - 1);
}

}  // namespace

std::string encode_ending(const Ending& ending) {
  std::string payload = encode_flagged(ending.id, ending.changed_schema || ending.strands);
  if (ending.commit_time != 0) {
    payload.append(reinterpret_cast<const char*>(&ending.commit_time), kTimeBytes);
  }
  if (ending.notified_from != Lsn{} || ending.clock.boot != 0) {
    ByteWriter(payload).varint(ending.notified_from);
  }
  if (ending.clock.boot != 0) {
    ByteWriter(payload).fixed(ending.clock).fixed(ending.clock_step);
  }
  if (ending.skipped_from != TxnId{} || ending.is_unmarked) {
    ByteWriter(payload).varint(ending.skipped_from).varint(encode_loss(ending.after_loss));
  }
  return payload;
}

Ending decode_ending(const log::Record& record) {
  ByteReader from(record.payload);
  const auto [id, flag] = decode_flagged(from);
  Ending ending{id, record.end};
  (record.type == log::RecordType::kCommit ? ending.changed_schema : ending.strands) = flag;
  if (!from.done() && record.type == log::RecordType::kAbort) {
    ending.skipped_from = from.varint<TxnId>();
    ending.after_loss = decode_loss(from);
    ending.is_unmarked = ending.skipped_from == TxnId{};
  } else if (!from.done()) {
    std::memcpy(&ending.commit_time, from.bytes(kTimeBytes).data(), kTimeBytes);
    ending.notified_from = from.done() ? Lsn{} : from.varint<Lsn>();
    if (!from.done()) {
      ending.clock = from.fixed<ClockSetting>();
      ending.clock_step = from.fixed<std::int64_t>();
    }
  }
  return ending;
}

std::string FloorRecord::encode() const { return encode_flagged(floor, forced); }

FloorRecord FloorRecord::decode(std::string_view payload) {
  ByteReader from(payload);
  const auto [floor, forced] = decode_flagged(from);
  return {floor, forced};
}

std::string encode_versions_dropped(tree::VersionPageNumber end) {
  std::string payload;
  ByteWriter(payload).varint(end);
  return payload;
}

tree::VersionPageNumber decode_versions_dropped(std::string_view payload) {
  return ByteReader(payload).varint();
}

std::string ReplayState::encode() const {
  std::string bytes;
  ByteWriter to(bytes);
  snapshot.encode(to);
  to.varint(floor).varint(next_id).varint(versions_begin).varint(versions_end).sized(slots);
  to.sized(deletions);
  for (const auto& [id, span] : writers) {
    to.varint(id).varint(span.first).varint(span.last);
  }
  to.varint(TxnId{}).varint(snapshot.commit_time);
  for (const auto& [first, last, after_loss] : skipped) {
    to.varint(first).varint(last).varint(encode_loss(after_loss));
  }
  to.varint(TxnId{}).varint(snapshot.last_unmarked);
  for (const auto& [id, span] : writers) {
    to.varint(span.undo_log_bytes);
  }
  if (snapshot.clock.boot != 0 || !kept.empty()) {
    to.fixed(snapshot.clock).bytes(kept);
  }
  return bytes;
}

ReplayState ReplayState::decode(std::string_view bytes) {
  if (bytes.empty()) {
    return {};
  }
  ByteReader from(bytes);
  ReplayState state{Snapshot::decode(from), from.varint<TxnId>(), from.varint<TxnId>(),
                    from.varint(), from.varint()};
  state.slots = from.sized();
  state.deletions = from.sized();
  while (!from.done()) {
    const auto id = from.varint<TxnId>();
    if (id == TxnId{}) {  // The writers end here. The first release wrote nothing after them.
      state.snapshot.commit_time = from.varint<std::int64_t>();
      break;
    }
    state.writers[id] = {from.varint(), from.varint()};
  }
  while (!from.done()) {
    const auto first = from.varint<TxnId>();
    if (first == TxnId{}) {
      state.snapshot.last_unmarked = from.varint<TxnId>();
      break;
    }
    state.skipped.push_back({first, from.varint<TxnId>(), decode_loss(from)});
  }
  for (auto& [id, span] : state.writers) {
    span.undo_log_bytes = from.done() ? 0 : from.varint();
  }
  state.snapshot.clock = from.done() ? ClockSetting{} : from.fixed<ClockSetting>();
  state.kept = from.rest();
  return state;
}

}  // namespace baton::txn
