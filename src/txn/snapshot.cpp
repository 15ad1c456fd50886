#include "txn/snapshot.h"

#include "base/check.h"

namespace baton::txn {

void Snapshot::advance(const Ending& ending) {
  position = ending.position;
  commit_time = ending.commit_time != 0 ? ending.commit_time : commit_time;
  if (ending.changed_schema) {
    schema_version = ending.position;
  }
  if (ending.id < xmax) {
    const auto* found = std::ranges::lower_bound(unfinished, ending.id);
    CHECK(found != unfinished.end() && *found == ending.id, "transaction {} ends twice",
          raw(ending.id));
    unfinished.erase(found);
    return;
  }
  const TxnId end = ending.skipped_from != TxnId{} ? ending.skipped_from : ending.id;
  for (; xmax < end; xmax = successor(xmax)) {
    unfinished.push_back(xmax);
  }
  xmax = successor(ending.id);
}

void Snapshot::encode(ByteWriter& to) const {
  to.varint(position).varint(schema_version).varint(xmax).varint(unfinished.size());
  TxnId before{};
  for (const TxnId id : unfinished) {
    to.varint(raw(id) - raw(before));
    before = id;
  }
}

Snapshot Snapshot::decode(ByteReader& from) {
  Snapshot snapshot{from.varint<Lsn>(), from.varint<Lsn>(), from.varint<TxnId>()};
  std::uint64_t id = 0;
  for (auto left = from.varint(); left > 0; --left) {
    id += from.varint();
    snapshot.unfinished.push_back(TxnId{id});
  }
  return snapshot;
}

}  // namespace baton::txn
