#include "catalog/exclusion.h"

#include "catalog/keys.h"
#include "catalog/row_reader.h"
#include "runtime/task.h"
#include "txn/scan.h"
#include "types/range.h"

namespace baton::catalog {
namespace {

// Release 0.4.0 locked a prefix by a tombstone whose key begins so. After a failover its writer may
// still be being undone.
constexpr std::string_view kOldPrefixLock = "\xFF the lock of a prefix";
// Passing more open changes than this for each row would soon take longer than waiting for them.
constexpr int kMostEntriesPassed = 1000;

}  // namespace

std::optional<Exclusion::Claim> Exclusion::claim_of(std::string_view key) {
  std::string_view rest = key;
  std::string_view last_part;
  for (const IndexPart& part : index_.parts) {
    last_part = rest;
    key_column(part).skip(rest);
    if (part.nullable && last_part.size() - rest.size() == 1) {
      return std::nullopt;
    }
  }
  if (!index_.excludes_overlaps) {
    return Claim{std::string(key.data(), rest.data())};
  }
  const std::string_view prefix(key.data(), last_part.data());
  // A range is in a key as the bytes of its sort_key(): each end's value, and then one byte.
  const IndexPart& part = index_.parts.back();
  arena_.reset();
  const types::Value ends =
      types::KeyColumn(types::TypeId::kBytea, {part.nullable, part.descending, part.nulls_first})
          .take(last_part, arena_);
  std::string_view upper = ends.as_bytes();
  if (upper.empty()) {
    return std::nullopt;
  }
  types::KeyColumn(types::bound_type_of(part.type), {}).skip(upper);
  upper.remove_prefix(1);
  return Claim{std::string(prefix), std::string(ends.as_bytes().data(), upper.data()),
               std::string(upper)};
}

// Empty if there is none.
std::vector<types::Value> Exclusion::read_row(const txn::View& view, std::string_view row_key) {
  std::string stored;
  if (!view.of(table_.tree).read(row_key, stored)) {
    return {};
  }
  std::vector<types::Value> row(table_.columns.size());
  RowReader(table_, index_.uses)
      .read_row({rows_.copy(row_key), rows_.copy(stored)}, view, rows_, row);
  return row;
}

std::vector<types::Value> Exclusion::parts_of(Violations::Values row) {
  const Violations::Values parts = row.empty() ? row : entries_.parts_of(row, rows_);
  return {parts.begin(), parts.end()};
}

std::optional<Exclusion::Rival> Exclusion::find_rival(const txn::View& view, std::string_view key,
                                                      const Claim& claim,
                                                      txn::Direction direction) {
  txn::KeyRange range{claim.prefix, key};
  std::string end = claim.prefix;
  if (direction == txn::Direction::kForward) {
    range = skip_past(end) ? txn::KeyRange{key, end} : txn::KeyRange{key};
  }
  txn::Scan scan(view.of(index_.tree), range, direction);
  scan.show_unseen_changes();
  int passed = 0;
  for (std::span<const txn::Entry> found; !(found = scan.next(1)).empty();) {
    const txn::Entry& entry = found.front();
    const bool is_settled = !txn::Scan::is_unseen_change(entry);
    if (!is_settled && (++passed > kMostEntriesPassed || entry.key.starts_with(kOldPrefixLock))) {
      return Rival{std::string(entry.key)};
    }
    const std::optional<Claim> other = claim_of(entry.key);
    if (other && claim.conflicts_with(*other)) {
      return Rival{
          std::string(entry.key),
          is_settled ? std::optional<std::string>(row_key_of(index_, entry)) : std::nullopt};
    }
    if (!other || is_settled || claim.precedes(*other)) {
      break;
    }
  }
  return std::nullopt;
}

void Exclusion::admit(std::string_view key, Violations::Values row,
                      absl::FunctionRef<void()> insert) {
  const std::optional<Claim> claim = claim_of(key);
  if (!claim) {
    return insert();
  }
  // A prefix can be an entry's whole key, so an ID that no writer has keeps their locks apart.
  const txn::LockName prefix{index_.tree, claim->prefix, TxnId{UINT64_MAX}};
  for (;; runtime::yield_point()) {
    std::optional<Rival> rival;
    std::vector<types::Value> existing;
    transaction_.run_alone(prefix, [&] {
      const txn::View view = transaction_.newest_view();
      rival = find_rival(view, key, *claim, txn::Direction::kForward);
      if (!rival) {
        rival = find_rival(view, key, *claim, txn::Direction::kBackward);
      }
      if (!rival) {
        insert();
      } else if (rival->row_key) {
        existing = read_row(view, *rival->row_key);
      }
    });
    if (!rival) {
      return;
    }
    if (rival->row_key) {
      throw violations_.excluded(index_, parts_of(row), parts_of(existing));
    }
    transaction_.outwait_writers(index_.tree, rival->key);
  }
}

void Exclusion::validate() {
  constexpr std::size_t kEntriesAtOnce = 256;
  const txn::View view = transaction_.newest_view();
  txn::Scan scan(view.of(index_.tree), {}, txn::Direction::kForward);
  std::optional<Claim> previous;
  std::string previous_row;
  for (std::span<const txn::Entry> batch; !(batch = scan.next(kEntriesAtOnce)).empty();) {
    for (const txn::Entry& entry : batch) {
      std::optional<Claim> claim = claim_of(entry.key);
      if (previous && claim && previous->conflicts_with(*claim)) {
        throw violations_.existing_excluded(index_, parts_of(read_row(view, previous_row)),
                                            parts_of(read_row(view, row_key_of(index_, entry))));
      }
      previous = std::move(claim);
      previous_row = row_key_of(index_, entry);
    }
  }
}

}  // namespace baton::catalog
