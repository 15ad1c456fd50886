#include "txn/records.h"

namespace baton::txn {
namespace {

// Both of the frequent records are a number and a flag, in one varint.
std::string encode_flagged(TxnId id, bool flag) {
  std::string payload;
  ByteWriter(payload).varint(raw(id) << 1 | (flag ? 1 : 0));
  return payload;
}

std::pair<TxnId, bool> decode_flagged(std::string_view payload) {
  const std::uint64_t packed = ByteReader(payload).varint();
  return {TxnId{packed >> 1}, (packed & 1) != 0};
}

}  // namespace

std::string encode_ending(TxnId id, bool changed_schema) {
  return encode_flagged(id, changed_schema);
}

Ending decode_ending(const log::Record& record) {
  const auto [id, changed_schema] = decode_flagged(record.payload);
  return {id, record.end, changed_schema};
}

std::string FloorRecord::encode() const { return encode_flagged(floor, forced); }

FloorRecord FloorRecord::decode(std::string_view payload) {
  const auto [floor, forced] = decode_flagged(payload);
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
    state.writers[id] = {from.varint(), from.varint()};
  }
  return state;
}

}  // namespace baton::txn
