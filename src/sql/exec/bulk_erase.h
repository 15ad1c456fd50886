// Deletes many rows. Each goes at once, which locks it. Their index entries follow in key order.
//
// Entries that have not come in order are sorted all together, on disk if need be. Sorted a
// memoryful at a time, each lot would read and write every leaf of its index again.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/exec/held_entries.h"
#include "sql/exec/sorter.h"

namespace baton::sql::exec {

class BulkErase final : public HeldEntries {
 public:
  BulkErase(catalog::TableWriter& writer, Workspace& workspace)
      : HeldEntries(writer, workspace), workspace_(workspace) {}

  // Gives what takes a deleted row's index entries.
  catalog::EntrySink* sink() { return this; }
  // Erases all those that are left.
  void finish(const catalog::WriteContext& context) override;

 private:
  void add(std::size_t tree, const txn::Entry& entry) override;
  void make_room(const catalog::WriteContext& context) override;
  void write_some(const catalog::WriteContext& context, std::size_t tree,
                  std::span<const SortEntry> rising, std::size_t& done) override;

  Workspace& workspace_;
  // Once memory has been short, it takes the entries of each tree that is marked.
  std::optional<Sorter> sorter_;
  std::vector<bool> is_sorted_apart_;
  std::string record_;
};

}  // namespace baton::sql::exec
