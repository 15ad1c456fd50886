#include "sql/session/queries/stored_rows.h"

#include <algorithm>
#include <span>

#include "runtime/heap_sizes.h"
#include "runtime/task.h"

namespace baton::sql {
namespace {

// An idle reader keeps one block.
constexpr std::size_t kShortBlockBytes = 7 << 10;

bool has_plenty(const exec::Workspace& workspace, std::size_t bytes) {
  constexpr std::size_t kNotWorthAFile = 128 << 10;
  if (!runtime::heap::has_plenty()) {
    return bytes <= 2 * kShortBlockBytes;
  }
  return bytes <= kNotWorthAFile ||
         workspace.memory_in_use() + bytes <= workspace.memory_bytes() / 8;
}

}  // namespace

StoredRows::StoredRows(exec::Workspace& workspace, std::size_t width, Spill spill)
    : workspace_(workspace), spill_(spill), memory_(workspace), columns_(width), window_(width) {}

void StoredRows::add(const exec::Batch& batch) {
  if (spilled_) {
    for (std::size_t row = 0; row < batch.rows; ++row) {
      spilled_->add(batch, row);
    }
    return;
  }
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    for (const types::Value value : std::span(batch.columns[column], batch.rows)) {
      columns_[column].push_back(value.copy_to(arena_));
    }
  }
  rows_ += batch.rows;
  // A vector may have room for twice what it holds.
  const std::size_t bytes =
      arena_.reserved_bytes() + 2 * rows_ * columns_.size() * sizeof(types::Value);
  if (spill_ == Spill::kNever) {
    memory_.require(bytes);
  } else if (!has_plenty(workspace_, bytes) || !memory_.allows(bytes)) {
    spill();
  }
}

void StoredRows::spill() {
  spilled_.emplace(std::make_shared<exec::SpillFile>(workspace_), columns_.size(),
                   runtime::heap::has_plenty() ? exec::SpillStream::kBlockBytes : kShortBlockBytes);
  add(slice(0, rows_));
  rows_ = 0;
  columns_ = std::vector<std::vector<types::Value>>(columns_.size());
  arena_ = Arena();
  memory_.release();
}

void StoredRows::add_all(exec::RowSource& source) {
  while (const exec::Batch batch = source.next(exec::kBatchRows)) {
    add(batch);
    runtime::yield_point();
  }
  end_writing();
}

void StoredRows::end_writing() {
  if (spilled_) {
    spilled_->end_writing();
  }
}

void StoredRows::add_texts(std::initializer_list<std::string_view> texts) {
  for (auto column = columns_.begin(); const std::string_view text : texts) {
    column++->push_back(types::Value::of_bytes(arena_.copy(text)));
  }
  ++rows_;
}

exec::Batch StoredRows::next(std::size_t limit) {
  if (spilled_) {
    return spilled_->next(limit);
  }
  const exec::Batch batch = slice(read_, std::min(limit, rows_ - read_));
  read_ += batch.rows;
  return batch;
}

exec::Batch StoredRows::slice(std::size_t first, std::size_t count) {
  std::ranges::transform(columns_, window_.begin(),
                         [&](const auto& column) { return column.data() + first; });
  return {count, window_.data()};
}

}  // namespace baton::sql
