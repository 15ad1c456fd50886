#include "txn/snapshot.h"

#include "base/check.h"

namespace baton::txn {

void Snapshot::advance(const Ending& ending) {
  position = ending.position;
  commit_time = ending.commit_time != 0 ? ending.commit_time : commit_time;
  clock = ending.clock.boot != 0 ? ending.clock : clock;
  if (ending.changed_schema) {
    schema_version = ending.position;
  }
  if (ending.is_unmarked) {
    last_unmarked = std::max(last_unmarked, ending.id);
  }
  if (ending.strands) {
    for (; xmax <= ending.id; xmax = successor(xmax)) {
      unfinished.push_back(xmax);
    }
    stranded.push_back(ending.id);
    return;
  }
  if (ending.id < xmax) {
    std::erase(stranded, ending.id);
    const bool was_unfinished = unfinished.erase(ending.id);
    CHECK(was_unfinished, "transaction {} ends twice", raw(ending.id));
    return;
  }
  const TxnId end = ending.skipped_from != TxnId{} ? ending.skipped_from : ending.id;
  for (; xmax < end; xmax = successor(xmax)) {
    unfinished.push_back(xmax);
  }
  xmax = successor(ending.id);
}

TxnId Snapshot::first_not_stranded() const {
  const std::vector<TxnId> ids = unfinished.list();
  const auto first = std::ranges::find_if_not(ids, [this](TxnId id) { return is_stranded(id); });
  return first == ids.end() ? xmax : *first;
}

// A stranded ID is there twice.
void Snapshot::encode(ByteWriter& to) const {
  to.varint(position).varint(schema_version).varint(xmax);
  const std::vector<TxnId> ids = unfinished.list();
  to.varint(ids.size() + stranded.size());
  TxnId before{};
  for (const TxnId id : ids) {
    to.varint(raw(id) - raw(before));
    before = id;
    if (is_stranded(id)) {
      to.varint(0);
    }
  }
}

Snapshot Snapshot::decode(ByteReader& from) {
  Snapshot snapshot{from.varint<Lsn>(), from.varint<Lsn>(), from.varint<TxnId>()};
  std::uint64_t id = 0;
  for (auto left = from.varint(); left > 0; --left) {
    const std::uint64_t step = from.varint();
    id += step;
    step == 0 ? snapshot.stranded.push_back(TxnId{id}) : snapshot.unfinished.push_back(TxnId{id});
  }
  return snapshot;
}

SqlError left_by_stranded(TxnId writer) {
  return SqlError(sqlstate::kDataCorrupted,
                  "a damaged page keeps transaction {} from being rolled back in this row",
                  raw(writer))
      .with_hint("Run \"baton check\". The row comes back if that page reads well again.");
}

}  // namespace baton::txn
