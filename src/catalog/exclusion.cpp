#include "catalog/exclusion.h"

#include "catalog/row_reader.h"
#include "txn/scan.h"
#include "types/range.h"

namespace baton::catalog {

std::optional<Exclusion::Claim> Exclusion::claim_of(std::span<const types::Value> row) {
  const std::span<const types::Value> parts = entries_.parts_of(row, arena_);
  if (std::ranges::any_of(parts, &types::Value::is_null) ||
      (index_.excludes_overlaps && types::Range::unpack(parts.back()).is_empty)) {
    return std::nullopt;
  }
  Claim claim{.range = index_.excludes_overlaps ? parts.back().copy_to(arena_) : types::Value()};
  append_key(index_, parts.first(parts.size() - (index_.excludes_overlaps ? 1 : 0)), claim.prefix);
  return claim;
}

std::optional<Exclusion::Claim> Exclusion::claim_of(const txn::View& view,
                                                    const txn::Entry& entry) {
  const std::string_view key = row_key_of(index_, entry);
  std::string stored;
  if (!view.read(table_.tree, key, stored)) {
    throw SqlError(sqlstate::kIndexCorrupted, "index \"{}\" has an entry for a missing row",
                   index_.name);
  }
  std::vector<types::Value> row(table_.columns.size());
  RowReader(table_, index_.uses).read_row({key, stored}, view, arena_, row);
  return claim_of(row);
}

// It leaves a tombstone, whose stamp is the lock.
void Exclusion::lock(const std::optional<Claim>& claim) {
  if (claim) {
    std::string key = "\xFF the lock of a prefix";
    append_number(types::hash_bytes(claim->prefix), key);
    transaction_.insert(transaction_.newest_view(), index_.tree, key, {});
    std::string unused;
    transaction_.erase(transaction_.newest_view(), index_.tree, key, txn::Basis::kNewest, unused);
  }
}

void Exclusion::require_apart(const std::optional<Claim>& one,
                              const std::optional<Claim>& other) const {
  if (one && other && one->prefix == other->prefix &&
      (!index_.excludes_overlaps ||
       types::Range::unpack(one->range).overlaps(types::Range::unpack(other->range)))) {
    SqlError error(SqlState{"23P01"}, "conflicting key value violates exclusion constraint \"{}\"",
                   index_.name);
    error.table = table_.name;
    error.constraint = index_.name;
    throw SqlError(error);
  }
}

void Exclusion::admit(std::span<const types::Value> row) {
  const std::optional<Claim> claim = claim_of(row);
  if (!claim) {
    return;
  }
  lock(claim);
  std::string key;
  append_key(index_, entries_.parts_of(row, arena_), key);
  const txn::View view = transaction_.newest_view();
  for (const auto& [range, direction] :
       {std::pair(txn::KeyRange{key}, txn::Direction::kForward),
        {txn::KeyRange{claim->prefix, key}, txn::Direction::kBackward}}) {
    txn::Scan scan(view, index_.tree, range, direction);
    for (const txn::Entry& neighbour : scan.next(1)) {
      require_apart(claim, claim_of(view, neighbour));
    }
  }
}

void Exclusion::validate() {
  constexpr std::size_t kEntriesAtOnce = 256;
  const txn::View view = transaction_.newest_view();
  txn::Scan scan(view, index_.tree, {}, txn::Direction::kForward);
  std::optional<Claim> previous;
  Arena of_previous;
  for (std::span<const txn::Entry> batch; !(batch = scan.next(kEntriesAtOnce)).empty();) {
    for (const txn::Entry& entry : batch) {
      std::optional<Claim> claim = claim_of(view, entry);
      require_apart(previous, claim);
      previous = std::move(claim);
      std::swap(arena_, of_previous);
      arena_.reset();
    }
  }
}

}  // namespace baton::catalog
