#include "sql/exec/bulk_insert.h"

#include <vector>

#include "base/error.h"
#include "sql/exec/batch.h"

namespace baton::sql::exec {
namespace {

// The leaf where two groups meet is logged twice.
constexpr std::size_t kEntriesAtOnce = 4096;
constexpr std::size_t kScatteredEntriesAtOnce = 256;
constexpr std::size_t kNumberBytes = sizeof(std::uint64_t);

std::uint64_t row_of(const SortEntry& entry) {
  return load<std::uint64_t>(entry.value().end() - kNumberBytes);
}

// The sort does not keep twins in order, and the later of the two is the one to blame.
std::uint64_t latest_row_with_key(std::span<const SortEntry> entries, std::size_t index) {
  const bool has_twin = index > 0 && entries[index - 1].key() == entries[index].key();
  return std::max(row_of(entries[index]), has_twin ? row_of(entries[index - 1]) : 0);
}

}  // namespace

void BulkInsert::add(std::size_t tree, const txn::Entry& entry) {
  value_ = entry.value;
  ByteWriter(value_).fixed(row_number_);
  HeldEntries::add(tree, {entry.key, value_});
}

bool BulkInsert::has_waited_long() const {
  return row_number_ - first_held_ + kBatchRows > kMostRowsHeldBack;
}

void BulkInsert::finish(const catalog::WriteContext& context) {
  HeldEntries::finish(context);
  first_held_ = row_number_;
}

void BulkInsert::write_some(const catalog::WriteContext& context, std::size_t tree,
                            std::span<const SortEntry> rising, std::size_t& done) {
  const std::size_t count = std::min(came_in_order(tree) ? kEntriesAtOnce : kScatteredEntriesAtOnce,
                                     rising.size() - done);
  std::vector<txn::Entry> group(count);
  for (std::size_t i = 0; i < count; ++i) {
    prefetch_ahead(rising, done + i);
    const SortEntry& entry = rising[done + i];
    group[i] = {entry.key(), entry.value().substr(0, entry.value().size() - kNumberBytes)};
  }
  try {
    writer_.write_entries(context, tree, group, done);
  } catch (const SqlError&) {
    row_number_ = latest_row_with_key(rising, std::min(done, rising.size() - 1));
    throw;
  }
}

}  // namespace baton::sql::exec
