#include "sql/exec/held_entries.h"

#include "runtime/task.h"

namespace baton::sql::exec {

void HeldEntries::add(std::size_t tree, const txn::Entry& entry) {
  if (tree >= trees_.size()) {
    trees_.resize(tree + 1);
  }
  Pending& pending = trees_[tree];
  pending.rising =
      pending.rising &&
      entry.key > (pending.entries.empty() ? pending.last_key : pending.entries.back().key());
  reserve_one_more(pending.entries);
  pending.entries.emplace_back(entry.key, entry.value, pending.records);
}

// Entries that come in order gain little by waiting, and only in a long load. A row goes before its
// index entries.
void HeldEntries::write_if_due(const catalog::WriteContext& context) {
  constexpr std::size_t kMostHeldInOrder = 3072;
  std::size_t bytes = 0;
  for (std::size_t tree = 0; tree < trees_.size(); ++tree) {
    const Pending& pending = trees_[tree];
    const std::size_t rows = writer_.rows_tree_of(tree);
    if (pending.rising &&
        pending.entries.size() >= std::min(pending.written / 16, kMostHeldInOrder) &&
        (tree == rows || trees_[rows].entries.empty())) {
      write(context, tree);
    }
    bytes += pending.records.reserved_bytes() + 2 * pending.entries.capacity() * sizeof(SortEntry);
  }
  if (has_waited_long()) {
    finish(context);
  } else if (!memory_.allows(bytes)) {
    make_room(context);
  }
}

void HeldEntries::give_up_unordered(
    absl::FunctionRef<void(std::size_t tree, std::string_view key)> take) {
  for (std::size_t tree = 0; tree < trees_.size(); ++tree) {
    if (Pending& pending = trees_[tree]; !pending.rising) {
      for (const SortEntry& entry : pending.entries) {
        take(tree, entry.key());
      }
      pending.entries.clear();
      pending.records.reset();
      pending.rising = true;
    }
  }
}

void HeldEntries::finish(const catalog::WriteContext& context) {
  for (std::size_t tree = 0; tree < trees_.size(); ++tree) {
    write(context, tree);
    trees_[tree].entries.shrink_to_fit();
  }
}

void HeldEntries::write(const catalog::WriteContext& context, std::size_t tree) {
  Pending& pending = trees_[tree];
  if (pending.entries.empty()) {
    return;
  }
  if (!pending.rising) {
    radix_sort(pending.entries);
  }
  for (std::size_t done = 0; done < pending.entries.size();) {
    write_some(context, tree, pending.entries, done);
    context.arena.reset();
    runtime::yield_point();
  }
  pending.last_key = pending.entries.back().key();
  pending.written += pending.entries.size();
  pending.entries.clear();
  pending.records.reset();
  pending.rising = true;
}

}  // namespace baton::sql::exec
