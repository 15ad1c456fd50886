#include "catalog/deferrable_key.h"

#include "base/bytes.h"
#include "base/check.h"
#include "catalog/keys.h"
#include "catalog/row_reader.h"
#include "catalog/violations.h"
#include "runtime/task.h"
#include "txn/scan.h"

namespace baton::catalog {
namespace {

std::string key_aside(const txn::Entry& entry) { return std::string(entry.key) += entry.value; }

}  // namespace

bool is_set_aside(const txn::View& view, const Index& index, std::string_view key) {
  const std::string first = std::string(key) + '\0';
  txn::Scan scan(view.of(index.tree), {first}, txn::Direction::kForward);
  const std::span<const txn::Entry> next = scan.next(1);
  return !next.empty() && next.front().key.starts_with(key);
}

void DeferrableKey::set_aside(const txn::Entry& entry, std::uint64_t turn,
                              KeyQueue& immediate) const {
  const std::string key = key_aside(entry);
  check_key_size(index_, key);
  if (!context_.transaction().insert(context_.view, index_.tree, key, entry.value)) {
    throw SqlError(sqlstate::kIndexCorrupted, "index \"{}\" has two entries for a row",
                   index_.name);
  }
  std::string item;
  ByteWriter(item).sized(entry.key).sized(entry.value);
  DeferredChecks& deferred = context_.session.deferred();
  KeyQueue& queue = deferred.defers(index_.constraint_oid, index_.timing)
                        ? deferred.queue({DeferredChecks::Kind::kUnique, table_.oid,
                                          index_.constraint_oid, table_.oid})
                        : immediate;
  queue.add(turn, item, deferred.make_overflow);
}

bool DeferrableKey::erase_aside(const txn::Entry& entry) const {
  const std::string key = key_aside(entry);
  std::string unused;
  return key.size() <= txn::kMaxKeyBytes &&
         context_.transaction().erase(context_.view, index_.tree, key, txn::Basis::kNewest,
                                      unused) == txn::Outcome::kDone;
}

void DeferrableKey::verify(const Catalog& catalog, KeyQueue& queued,
                           std::uint64_t last_turn) const {
  txn::Transaction& transaction = context_.transaction();
  for (; queued.has_due(last_turn); runtime::yield_point()) {
    ByteReader in(queued.take());
    const txn::Entry entry{in.sized(), in.sized()};
    if (!erase_aside(entry) ||
        transaction.insert(context_.view, index_.tree, entry.key, entry.value)) {
      continue;
    }
    std::string row;
    const bool found = transaction.newest_view().of(table_.tree).read(entry.value, row);
    CHECK(found, "a row of table {} left its entry behind", table_.oid);
    std::vector<types::Value> parts(index_.uses.size());
    RowReader(table_, index_.uses)
        .read({entry.value, row}, transaction, context_.arena, parts.data());
    throw Violations(catalog, table_, context_.printing).duplicate(index_, parts);
  }
}

}  // namespace baton::catalog
