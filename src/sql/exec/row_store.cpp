#include "sql/exec/row_store.h"

#include <algorithm>
#include <string>

namespace baton::sql::exec {

struct RowStore::Chunk {
  Value* column(std::size_t index) const { return values + index * capacity; }

  // The old arrays stay in the arena, since a reader's batch may point to them.
  void reserve(std::size_t width, std::size_t rows, std::size_t kept) {
    if (rows <= capacity) {
      return;
    }
    const std::size_t larger = std::bit_ceil(rows);
    Value* moved = arena.allocate_array<Value>(width * larger).data();
    for (std::size_t index = 0; index < width; ++index) {
      std::copy_n(column(index), kept, moved + index * larger);
    }
    values = moved;
    capacity = larger;
  }

  Arena arena;
  std::string block;  // Of a chunk that was read back from disk.
  Value* values = nullptr;
  std::size_t capacity = 0;
};

void RowStore::append(const Batch& batch) {
  for (std::size_t done = 0; done < batch.rows;) {
    const std::size_t used = size_ % kBatchRows;
    if (used == 0) {
      seal_last();
      slots_.push_back({std::make_shared<Chunk>()});
    }
    Chunk& chunk = *slots_.back().resident;
    const std::size_t count = std::min(batch.rows - done, kBatchRows - used);
    chunk.reserve(width_, slots_.size() == 1 ? used + count : kBatchRows, used);
    for (std::size_t column = 0; column < width_; ++column) {
      const Value* values = batch.columns[column] + done;
      std::transform(values, values + count, chunk.column(column) + used,
                     [&](Value value) { return value.copy_to(chunk.arena); });
    }
    done += count;
    size_ += count;
  }
}

void RowStore::seal_last() {
  if (slots_.empty()) {
    return;
  }
  Slot& slot = slots_.back();
  const std::size_t bytes = slot.resident->arena.reserved_bytes();
  if (memory_.allows(resident_bytes_ + bytes)) {
    resident_bytes_ += bytes;
    return;
  }
  std::string block;
  for (const Value value : std::span(slot.resident->values, width_ * kBatchRows)) {
    types::pack_value(value, block);
  }
  if (!file_) {
    file_ = std::make_unique<SpillFile>(workspace_);
  }
  slot.on_disk = file_->append(block);
  slot.loaded = slot.resident;
  slot.resident.reset();
}

std::shared_ptr<RowStore::Chunk> RowStore::load(Slot& slot) const {
  if (std::shared_ptr<Chunk> shared = slot.loaded.lock()) {
    return shared;
  }
  auto chunk = std::make_shared<Chunk>();
  file_->read(slot.on_disk, chunk->block);
  chunk->reserve(width_, kBatchRows, 0);
  ByteReader in(chunk->block);
  std::generate_n(chunk->values, width_ * kBatchRows, [&] { return types::unpack_value(in); });
  slot.loaded = chunk;
  return chunk;
}

void RowStore::clear() {
  slots_.clear();
  size_ = resident_bytes_ = 0;
  memory_.release();
  file_.reset();
}

const RowStore::Chunk& RowStore::Reader::chunk_of(RowStore& store, std::size_t row) {
  Slot& slot = store.slots_[row / kBatchRows];
  if (!slot.resident) {
    chunk_ = store.load(slot);
  } else if (chunk_ != slot.resident) {
    chunk_ = slot.resident;
  }
  return *chunk_;
}

Batch RowStore::Reader::read(RowStore& store, std::size_t first, std::size_t limit) {
  const Chunk& chunk = chunk_of(store, first);
  const std::size_t offset = first % kBatchRows;
  columns_.resize(store.width_);
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    columns_[column] = chunk.column(column) + offset;
  }
  return {std::min({limit, kBatchRows - offset, store.size_ - first}), columns_.data()};
}

Value RowStore::Reader::value(RowStore& store, std::size_t row, std::size_t column) {
  return chunk_of(store, row).column(column)[row % kBatchRows];
}

}  // namespace baton::sql::exec
