// A whole result, written and then read once. What exceeds the memory budget goes to a file.
#pragma once

#include <initializer_list>
#include <optional>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "sql/exec/batch.h"
#include "sql/exec/spill.h"
#include "sql/exec/workspace.h"

namespace baton::sql {

class StoredRows final : public exec::RowSource {
 public:
  // With kNever, exceeding the budget throws 53200. kIfNeeded is for rows that may lie idle for
  // long, so they take memory only while the node has plenty.
  enum class Spill : bool { kNever, kIfNeeded };

  StoredRows(exec::Workspace& workspace, std::size_t width, Spill spill = Spill::kNever);

  void add(const exec::Batch& batch);
  void end_writing();
  void add_all(exec::RowSource& source);  // And ends writing.
  void add_texts(std::initializer_list<std::string_view> texts);

  exec::Batch next(std::size_t limit) override;

  // For rows that never spill, which can be read in any order.
  std::size_t size() const { return rows_; }
  exec::Batch slice(std::size_t first, std::size_t count);

 private:
  void spill();

  exec::Workspace& workspace_;
  Spill spill_;
  exec::Reservation memory_;
  Arena arena_;
  std::vector<std::vector<types::Value>> columns_;
  std::vector<const types::Value*> window_;
  std::size_t rows_ = 0;
  std::size_t read_ = 0;
  std::optional<exec::SpilledRows> spilled_;  // All of the rows, or none.
};

}  // namespace baton::sql
