#include "stream/progress.h"

#include <xxhash.h>

#include "base/bytes.h"
#include "base/forms.h"
#include "catalog/keys.h"
#include "txn/scan.h"
#include "txn/store.h"

namespace baton::stream {
namespace {

// A row's key is its kind and a table. No table stands for the subscription itself.
enum class RowKind : std::uint8_t {
  kPosition,
  kHistory,
  kSource,
  kDoubt,
  kFingerprint,
  kRemembers,
  kStanding
};

std::string progress_key(RowKind kind, std::uint64_t table = catalog::kNoOid) {
  std::string key;
  catalog::append_number((std::uint64_t{raw(kind)} << 32) + table, key);
  return key;
}

// No value leaves no row.
void replace_progress_row(txn::Transaction& transaction, TreeId tree, std::string_view key,
                          std::string_view value) {
  const txn::View view = transaction.newest_view();
  std::string stored;
  const auto change = [&] {
    return value.empty() ? transaction.erase(view, tree, key, txn::Basis::kView, stored)
                         : transaction.update(view, tree, key, value, txn::Basis::kView, stored);
  };
  if (view.of(tree).read(key, stored)
          ? change() != txn::Outcome::kDone
          : !value.empty() && !transaction.insert(view, tree, key, value)) {
    throw txn::concurrent_change("update");
  }
}

void visit_table_rows(const txn::View& view, TreeId tree, RowKind kind, const auto& visit) {
  constexpr std::size_t kBatch = 256;
  const std::string first = progress_key(kind, 1);
  const std::string end = progress_key(kind, std::uint64_t{1} << 32);
  txn::Scan scan(view.of(tree), {first, end}, txn::Direction::kForward);
  for (auto entries = scan.next(kBatch); !entries.empty(); entries = scan.next(kBatch)) {
    for (const txn::Entry& entry : entries) {
      visit(static_cast<catalog::Oid>(__builtin_bswap64(load<std::uint64_t>(entry.key.data()))),
            entry.value);
    }
  }
}

template <typename Value>
std::map<catalog::Oid, Value> read_table_rows(const txn::View& view, TreeId tree, RowKind kind,
                                              Value (*decode)(ByteReader)) {
  std::map<catalog::Oid, Value> rows;
  visit_table_rows(view, tree, kind, [&](catalog::Oid table, std::string_view value) {
    rows.emplace(table, decode(ByteReader(value)));
  });
  return rows;
}

// A text takes as many rows as it needs, whose keys end with a number.
std::map<catalog::Oid, std::string> read_texts(const txn::View& view, TreeId tree, RowKind kind) {
  std::map<catalog::Oid, std::string> texts;
  visit_table_rows(view, tree, kind,
                   [&](catalog::Oid table, std::string_view piece) { texts[table] += piece; });
  return texts;
}

void replace_text(txn::Transaction& transaction, TreeId tree, RowKind kind, catalog::Oid table,
                  std::string_view text) {
  constexpr std::size_t kBytesInAPiece = 2000;
  std::string stored;
  for (std::uint64_t number = 0;; ++number) {
    std::string key = progress_key(kind, table);
    catalog::append_number(number, key);
    if (text.empty() && !transaction.newest_view().of(tree).read(key, stored)) {
      return;
    }
    const std::string_view piece = text.substr(0, kBytesInAPiece);
    replace_progress_row(transaction, tree, key, piece);
    text.remove_prefix(piece.size());
  }
}

// Never zero.
std::uint32_t hash_of_column(std::string_view name) {
  return static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size())) | 1U;
}

}  // namespace

void TableSource::feed(const catalog::Table& table, std::string_view column) {
  names.resize(std::max(names.size(), table.columns.size()));
  numbers.resize(names.size());
  if (const auto position = table.find_column(column)) {
    names[*position] = hash_of_column(column);
  }
}

bool TableSource::rename(const catalog::Table& table, std::string_view from, std::string_view to) {
  const auto position = table.find_column(to);
  const std::uint32_t fed_by = position && *position < names.size() ? names[*position] : 0;
  std::ranges::replace(names, hash_of_column(to), 0U);
  std::ranges::replace(names, hash_of_column(from), hash_of_column(to));
  feed(table, to);
  return fed_by == 0 || fed_by == hash_of_column(from);
}

bool TableSource::feeds_another(const catalog::Table& table, std::string_view column) const {
  const std::uint32_t hash = hash_of_column(column);
  const auto position = table.find_column(column);
  return std::ranges::count(names, hash) != 0 &&
         (!position || *position >= names.size() || names[*position] != hash);
}

bool TableSource::identify(const catalog::Table& table, std::string_view column,
                           std::uint16_t number) {
  const auto position = table.find_column(column);
  const std::uint16_t earlier = position ? std::exchange(numbers.at(*position), number) : 0;
  return earlier == 0 || earlier == number;
}

bool TableSource::is_same_as(const TableSource& later) const {
  const auto [own, other] = std::ranges::mismatch(
      numbers, later.numbers, [](auto was, auto is) { return was == is || was == 0 || is == 0; });
  return remote == later.remote && (own == numbers.end() || other == later.numbers.end());
}

bool can_store_fingerprints(txn::Transaction& transaction) {
  return admits(transaction.store().log().version(), NewForm::kFingerprints);
}

bool can_store_standing(txn::Transaction& transaction) {
  return admits(transaction.store().log().version(), NewForm::kSubscriptionStanding);
}

std::optional<Standing> read_standing(const txn::View& view,
                                      const catalog::Subscription& subscription) {
  std::string stored;
  if (!view.of(subscription.progress).read(progress_key(RowKind::kStanding), stored)) {
    return std::nullopt;
  }
  ByteReader in(stored);
  return Standing{in.varint<bool>(), in.varint<Lsn>(), in.varint<bool>()};
}

void write_standing(txn::Transaction& transaction, const catalog::Subscription& subscription,
                    const Standing& standing) {
  std::string value;
  ByteWriter(value)
      .varint(standing.is_stopped)
      .varint(standing.failed_commit)
      .varint(standing.is_checking);
  replace_progress_row(transaction, subscription.progress, progress_key(RowKind::kStanding), value);
}

std::set<catalog::Oid> read_replacements(const txn::View& view,
                                         const catalog::Subscription& subscription) {
  std::set<catalog::Oid> tables;
  visit_table_rows(view, subscription.progress, RowKind::kPosition,
                   [&](catalog::Oid table, std::string_view value) {
                     if (ByteReader in(value); in.varint<Lsn>() == kAwaitsCopy && !in.done()) {
                       tables.insert(table);
                     }
                   });
  return tables;
}

void write_replacement(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table) {
  std::string value;
  ByteWriter(value).varint(kAwaitsCopy).varint(true);
  replace_progress_row(transaction, subscription.progress, progress_key(RowKind::kPosition, table),
                       value);
}

Doubts read_doubts(const txn::View& view, const catalog::Subscription& subscription) {
  Doubts doubts = read_texts(view, subscription.progress, RowKind::kDoubt);
  for (const auto& [table, source] : read_sources(view, subscription)) {
    if (source.remote == catalog::kNoOid) {
      doubts.emplace(table, "it has changed there in a way that the stream does not carry");
    }
  }
  return doubts;
}

void write_doubt(txn::Transaction& transaction, const catalog::Subscription& subscription,
                 catalog::Oid table, std::string_view reason) {
  if (can_store_fingerprints(transaction)) {
    replace_text(transaction, subscription.progress, RowKind::kDoubt, table, reason);
  } else if (!reason.empty()) {
    write_source(transaction, subscription, table, TableSource());
  }
}

bool remembers_departures(const txn::View& view, const catalog::Subscription& subscription) {
  std::string stored;
  return view.of(subscription.progress).read(progress_key(RowKind::kRemembers), stored);
}

void start_remembering_departures(txn::Transaction& transaction,
                                  const catalog::Subscription& subscription) {
  if (can_store_fingerprints(transaction)) {
    replace_progress_row(transaction, subscription.progress, progress_key(RowKind::kRemembers),
                         "1");
  }
}

std::map<catalog::Oid, std::string> read_fingerprints(const txn::View& view,
                                                      const catalog::Subscription& subscription) {
  return read_texts(view, subscription.progress, RowKind::kFingerprint);
}

void write_fingerprint(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table, std::string_view bytes) {
  replace_text(transaction, subscription.progress, RowKind::kFingerprint, table, bytes);
}

Progress read_progress(const txn::View& view, const catalog::Subscription& subscription) {
  std::string stored;
  if (!view.of(subscription.progress).read(progress_key(RowKind::kPosition), stored)) {
    return {};
  }
  ByteReader in(stored);
  Progress progress{in.varint<Lsn>(), in.varint<std::int64_t>(), in.varint<Lsn>(),
                    in.varint<Lsn>(), std::string(in.sized()),   in.varint()};
  for (Lsn* later :
       {&progress.resend_from, &progress.slot_named_at, &progress.passed_in_lost_log}) {
    *later = in.done() ? Lsn{} : in.varint<Lsn>();
  }
  return progress;
}

TableStarts read_table_starts(const txn::View& view, const catalog::Subscription& subscription) {
  return read_table_rows<Lsn>(view, subscription.progress, RowKind::kPosition,
                              [](ByteReader in) { return in.varint<Lsn>(); });
}

TableSources read_sources(const txn::View& view, const catalog::Subscription& subscription) {
  return read_table_rows<TableSource>(
      view, subscription.progress, RowKind::kSource, [](ByteReader in) {
        TableSource source{in.varint<catalog::Oid>(), in.varint<Lsn>(),
                           in.varint<TableSource::Basis>()};
        while (!in.done()) {
          source.names.push_back(in.fixed<std::uint32_t>());
          source.numbers.push_back(in.varint<std::uint16_t>());
        }
        return source;
      });
}

TableHistory read_history(const txn::View& view, const catalog::Subscription& subscription) {
  std::string stored;
  if (!view.of(subscription.progress).read(progress_key(RowKind::kHistory), stored)) {
    return {.known_from = read_progress(view, subscription).listed};
  }
  ByteReader own(stored);
  TableHistory history{
      read_table_rows<Departure>(
          view, subscription.progress, RowKind::kHistory,
          [](ByteReader in) { return Departure{in.varint<Lsn>(), in.varint<Lsn>()}; }),
      own.varint<Lsn>(), own.varint<Lsn>(), own.varint()};
  history.given_up_at = own.varint<Lsn>();
  history.given_up = own.rest();
  return history;
}

void write_progress(txn::Transaction& transaction, const catalog::Subscription& subscription,
                    const Progress& progress) {
  std::string value;
  ByteWriter out(value);
  out.varint(progress.applied).varint(progress.applied_time).varint(progress.passed);
  out.varint(progress.listed).sized(progress.system).varint(progress.timeline);
  out.varint(progress.resend_from)
      .varint(progress.slot_named_at)
      .varint(progress.passed_in_lost_log);
  replace_progress_row(transaction, subscription.progress, progress_key(RowKind::kPosition), value);
}

void write_table_start(txn::Transaction& transaction, const catalog::Subscription& subscription,
                       catalog::Oid table, std::optional<Lsn> start) {
  std::string value;
  if (start) {
    ByteWriter(value).varint(*start);
  }
  replace_progress_row(transaction, subscription.progress, progress_key(RowKind::kPosition, table),
                       value);
}

void write_source(txn::Transaction& transaction, const catalog::Subscription& subscription,
                  catalog::Oid table, const std::optional<TableSource>& source) {
  std::string value;
  if (source) {
    ByteWriter out(value);
    out.varint(source->remote).varint(source->since).varint(source->basis);
    for (std::size_t position = 0; position < source->names.size(); ++position) {
      out.fixed(source->names[position]).varint(source->numbers[position]);
    }
  }
  replace_progress_row(transaction, subscription.progress, progress_key(RowKind::kSource, table),
                       value);
}

void write_history(txn::Transaction& transaction, const catalog::Subscription& subscription,
                   const TableHistory& history) {
  const auto replace = [&](catalog::Oid table, std::initializer_list<Lsn> fields,
                           std::string_view rest = {}) {
    std::string value;
    for (const Lsn field : fields) {
      ByteWriter(value).varint(field);
    }
    value += rest;
    replace_progress_row(transaction, subscription.progress, progress_key(RowKind::kHistory, table),
                         value);
  };
  for (const auto& [table, left] :
       read_history(transaction.newest_view(), subscription).departures) {
    if (!history.departures.contains(table)) {
      replace(table, {});
    }
  }
  for (const auto& [table, left] : history.departures) {
    replace(table, {left.start, left.noticed_at});
  }
  replace(catalog::kNoOid,
          {history.known_from, history.witness, Lsn{history.fingerprint}, history.given_up_at},
          history.given_up);
}

}  // namespace baton::stream
