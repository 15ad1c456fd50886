#include "stream/progress.h"

#include "base/bytes.h"
#include "catalog/keys.h"
#include "txn/scan.h"

namespace baton::stream {
namespace {

// No table stands for the subscription itself.
std::string progress_key(catalog::Oid table) {
  std::string key;
  catalog::append_number(table, key);
  return key;
}

// No value leaves no row.
void replace_progress_row(txn::Transaction& transaction, TreeId tree, catalog::Oid table,
                          std::string_view value) {
  const txn::View view = transaction.newest_view();
  const std::string key = progress_key(table);
  std::string stored;
  const auto change = [&] {
    return value.empty() ? transaction.erase(view, tree, key, txn::Basis::kView, stored)
                         : transaction.update(view, tree, key, value, txn::Basis::kView, stored);
  };
  if (view.read(tree, key, stored)
          ? change() != txn::Outcome::kDone
          : !value.empty() && !transaction.insert(view, tree, key, value)) {
    throw txn::concurrent_change("update");
  }
}

std::pair<TableStarts, Departures> read_table_rows(const txn::View& view,
                                                   const catalog::Subscription& subscription) {
  constexpr std::size_t kBatch = 256;
  TableStarts starts;
  Departures departures;
  txn::Scan scan(view, subscription.progress, {progress_key(1)}, txn::Direction::kForward);
  for (auto entries = scan.next(kBatch); !entries.empty(); entries = scan.next(kBatch)) {
    for (const txn::Entry& entry : entries) {
      const catalog::Oid table = __builtin_bswap64(load<std::uint64_t>(entry.key.data()));
      ByteReader in(entry.value);
      if (const auto start = in.varint<Lsn>(); in.done()) {
        starts[table] = start;
      } else {
        departures[table] = {in.varint<Lsn>(), in.varint<Lsn>()};
      }
    }
  }
  return {starts, departures};
}

}  // namespace

Progress read_progress(const txn::View& view, const catalog::Subscription& subscription) {
  std::string stored;
  if (!view.read(subscription.progress, progress_key(catalog::kNoOid), stored)) {
    return {};
  }
  ByteReader in(stored);
  return {in.varint<Lsn>(),
          in.varint<std::int64_t>(),
          in.varint<Lsn>(),
          in.varint<Lsn>(),
          std::string(in.sized()),
          in.varint(),
          !in.done() && in.varint<bool>(),
          in.done() ? Lsn{} : in.varint<Lsn>()};
}

TableStarts read_table_starts(const txn::View& view, const catalog::Subscription& subscription) {
  return read_table_rows(view, subscription).first;
}

Departures read_departures(const txn::View& view, const catalog::Subscription& subscription) {
  return read_table_rows(view, subscription).second;
}

void write_progress(txn::Transaction& transaction, const catalog::Subscription& subscription,
                    const Progress& progress) {
  std::string value;
  ByteWriter out(value);
  out.varint(progress.applied).varint(progress.applied_time).varint(progress.passed);
  out.varint(progress.listed).sized(progress.system).varint(progress.timeline);
  out.varint(progress.has_parted).varint(progress.resend_from);
  replace_progress_row(transaction, subscription.progress, catalog::kNoOid, value);
}

void write_table_start(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table, std::optional<Lsn> start) {
  std::string value;
  if (start) {
    ByteWriter(value).varint(*start);
  }
  replace_progress_row(transaction, subscription.progress, table, value);
}

// Release 0.4.0 reads only the first field, finds nothing to copy, and forgets the table.
void write_departure(txn::Transaction& transaction, const catalog::Subscription& subscription,
                     catalog::Oid table, Departure departure) {
  std::string value;
  ByteWriter(value).varint(kAwaitsCopy).varint(departure.start).varint(departure.noticed_at);
  replace_progress_row(transaction, subscription.progress, table, value);
}

}  // namespace baton::stream
