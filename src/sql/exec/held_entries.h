// Holds back the entries that a large statement inserts or erases, and hands each tree's on in key
// order, so that a leaf is found and read once for all the entries that it gets.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "catalog/table_writer.h"
#include "sql/exec/radix_sort.h"
#include "sql/exec/workspace.h"

namespace baton::sql::exec {

class HeldEntries : protected catalog::EntrySink {
 public:
  // Call after each batch, and finish() after the last.
  void write_if_due(const catalog::WriteContext& context);
  virtual void finish(const catalog::WriteContext& context);

 protected:
  HeldEntries(catalog::TableWriter& writer, Workspace& workspace)
      : writer_(writer), memory_(workspace) {}

  void add(std::size_t tree, const txn::Entry& entry) override;
  bool came_in_order(std::size_t tree) const { return trees_[tree].rising; }
  virtual bool has_waited_long() const { return false; }
  // Called when memory is short.
  virtual void make_room(const catalog::WriteContext& context) { finish(context); }
  // Hands over, unsorted, and forgets the keys of each tree whose entries have not come in order.
  void give_up_unordered(absl::FunctionRef<void(std::size_t tree, std::string_view key)> take);
  // Call only while it holds no entries.
  void release_memory() { memory_.release(); }
  // Writes some of `rising` from `done` on, and moves that past them.
  virtual void write_some(const catalog::WriteContext& context, std::size_t tree,
                          std::span<const SortEntry> rising, std::size_t& done) = 0;

  catalog::TableWriter& writer_;

 private:
  struct Pending {
    Arena records;
    std::vector<SortEntry> entries;
    bool rising = true;
    std::size_t written = 0;
    std::string last_key;  // Written.
  };

  void write(const catalog::WriteContext& context, std::size_t tree);

  Reservation memory_;
  std::deque<Pending> trees_{1};
};

}  // namespace baton::sql::exec
