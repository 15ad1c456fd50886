// Finds each input row's group, in as many passes as memory requires.
//
// Once the table may not grow, a row whose group is not in it goes to disk, split by hash, and each
// part is the input of a later pass. So all of a group's rows come in one pass, in their order.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/exec/key_table.h"
#include "sql/exec/operator.h"
#include "sql/exec/spill.h"

namespace baton::sql::exec {

class Grouper {
 public:
  Grouper(Workspace& workspace, Operator& input, std::span<const ColumnId> keys,
          std::span<const types::Type> key_types, std::size_t payload_bytes);

  // Opens the input.
  void start();

  // More rows of this pass, in the input's layout.
  Batch next(std::size_t wanted);
  // For that batch: each row's group, and the rows that are the first of theirs.
  char* const* groups() const { return groups_; }
  std::span<const RowIndex> firsts() const { return table_.added(); }

  // Whether memory has run short in this pass.
  bool is_full() const { return overflow_.has_value(); }

  KeyTable& table() { return table_; }

  // Empties the table. Returns false if no rows are left.
  bool next_pass();

 private:
  struct Part {
    std::unique_ptr<SpilledRows> rows;
    int depth = 0;
  };

  void check_memory();
  Batch keep_known(const Batch& batch);

  Workspace& workspace_;
  Operator& input_;
  Picker keys_;
  KeyTable table_;
  Reservation memory_;
  Reservation late_growth_;  // Of payloads, after the table stopped taking groups.
  std::size_t full_bytes_ = 0;
  char* const* groups_ = nullptr;

  Part part_;  // With no file, the input itself.
  std::vector<Part> pending_;
  std::optional<Partitions> overflow_;
  Picker known_;
  std::vector<RowIndex> known_rows_;
  std::vector<char*> known_groups_;
};

}  // namespace baton::sql::exec
