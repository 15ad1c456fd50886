// A whole result kept in memory, within the node's budget for queries.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/arena.h"
#include "sql/exec/batch.h"
#include "sql/exec/workspace.h"

namespace baton::sql {

class StoredRows final : public exec::RowSource {
 public:
  StoredRows(exec::Workspace& workspace, std::size_t width)
      : memory_(workspace), columns_(width), window_(width) {}

  void add(const exec::Batch& batch) {
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      for (const types::Value value : std::span(batch.columns[column], batch.rows)) {
        columns_[column].push_back(value.copy_to(arena_));
      }
    }
    rows_ += batch.rows;
    memory_.require(arena_.reserved_bytes() + 2 * rows_ * columns_.size() * sizeof(types::Value));
  }

  void add_texts(std::initializer_list<std::string_view> texts) {
    for (auto column = columns_.begin(); const std::string_view text : texts) {
      column++->push_back(types::Value::of_bytes(arena_.copy(text)));
    }
    ++rows_;
  }

  exec::Batch next(std::size_t limit) override {
    std::ranges::transform(columns_, window_.begin(),
                           [&](const auto& column) { return column.data() + read_; });
    const std::size_t rows = std::min(limit, rows_ - read_);
    read_ += rows;
    return {rows, window_.data()};
  }

 private:
  exec::Reservation memory_;
  Arena arena_;
  std::vector<std::vector<types::Value>> columns_;
  std::vector<const types::Value*> window_;
  std::size_t rows_ = 0;
  std::size_t read_ = 0;
};

}  // namespace baton::sql
