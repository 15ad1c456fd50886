#include "sql/exec/bulk_insert.h"

#include <array>

#include "base/error.h"
#include "runtime/task.h"
#include "sql/exec/batch.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kEntriesAtOnce = 256;
constexpr std::size_t kNumberBytes = sizeof(std::uint64_t);

std::uint64_t row_of(const SortEntry& entry) {
  return load<std::uint64_t>(entry.value().end() - kNumberBytes);
}

}  // namespace

void BulkInsert::add(std::size_t tree, const txn::Entry& entry) {
  if (tree >= trees_.size()) {
    trees_.resize(tree + 1);
  }
  Pending& pending = trees_[tree];
  pending.rising =
      pending.rising &&
      entry.key > (pending.entries.empty() ? pending.last_key : pending.entries.back().key());
  value_ = entry.value;
  ByteWriter(value_).fixed(row_number_);
  reserve_one_more(pending.entries);
  pending.entries.emplace_back(entry.key, value_, pending.records);
}

// Entries that come in order gain nothing by waiting. A row goes before its index entries.
void BulkInsert::write_if_due(const catalog::WriteContext& context) {
  std::size_t bytes = 0;
  for (std::size_t tree = 0; tree < trees_.size(); ++tree) {
    const Pending& pending = trees_[tree];
    if (pending.rising && (tree == 0 || trees_[0].entries.empty())) {
      write(context, tree);
    }
    bytes += pending.records.reserved_bytes() + 2 * pending.entries.capacity() * sizeof(SortEntry);
  }
  if (row_number_ - first_held_ + kBatchRows > kMostRowsHeldBack || !memory_.allows(bytes)) {
    finish(context);
  }
}

void BulkInsert::finish(const catalog::WriteContext& context) {
  for (std::size_t tree = 0; tree < trees_.size(); ++tree) {
    write(context, tree);
    trees_[tree].entries.shrink_to_fit();
  }
  first_held_ = row_number_;
}

void BulkInsert::write(const catalog::WriteContext& context, std::size_t tree) {
  Pending& pending = trees_[tree];
  if (pending.entries.empty()) {
    return;
  }
  if (!pending.rising) {
    radix_sort(pending.entries);
  }
  std::array<txn::Entry, kEntriesAtOnce> group;
  for (std::size_t done = 0; done < pending.entries.size();) {
    const std::size_t count = std::min(kEntriesAtOnce, pending.entries.size() - done);
    for (std::size_t i = 0; i < count; ++i) {
      prefetch_ahead(pending.entries, done + i);
      const SortEntry& entry = pending.entries[done + i];
      group[i] = {entry.key(), entry.value().substr(0, entry.value().size() - kNumberBytes)};
    }
    try {
      writer_.write_entries(context, tree, std::span(group).first(count), done);
    } catch (const SqlError&) {
      row_number_ = latest_row_with_key(pending, std::min(done, pending.entries.size() - 1));
      throw;
    }
    context.arena.reset();
    runtime::yield_point();
  }
  pending.last_key = pending.entries.back().key();
  pending.entries.clear();
  pending.records.reset();
  pending.rising = true;
}

// The sort does not keep twins in order, and the later of the two is the one to blame.
std::uint64_t BulkInsert::latest_row_with_key(const Pending& pending, std::size_t index) {
  const SortEntry& entry = pending.entries[index];
  const bool has_twin = index > 0 && pending.entries[index - 1].key() == entry.key();
  return std::max(row_of(entry), has_twin ? row_of(pending.entries[index - 1]) : 0);
}

}  // namespace baton::sql::exec
