#include "sql/exec/row_store.h"

#include <algorithm>
#include <string>

namespace baton::sql::exec {
namespace {

constexpr std::size_t kChunkBytes = 1 << 20;

}  // namespace

struct RowStore::Chunk {
  Value* column(std::size_t index) const { return values + index * capacity; }
  bool is_full() const { return rows == kBatchRows || arena.reserved_bytes() > kChunkBytes; }

  // The old arrays stay in the arena, since a reader's batch may point to them.
  void reserve(std::size_t width, std::size_t wanted) {
    if (wanted <= capacity) {
      return;
    }
    const std::size_t larger = std::bit_ceil(wanted);
    Value* moved = arena.allocate_array<Value>(width * larger).data();
    for (std::size_t index = 0; index < width; ++index) {
      std::copy_n(column(index), rows, moved + index * larger);
    }
    values = moved;
    capacity = larger;
  }

  std::size_t first = 0;  // The number of its first row.
  std::size_t rows = 0;
  Arena arena;
  std::string block;  // Of a chunk that was read back from disk.
  Value* values = nullptr;
  std::size_t capacity = 0;
};

void RowStore::append(const Batch& batch) {
  for (std::size_t done = 0; done < batch.rows;) {
    if (slots_.empty() || slots_.back().resident->is_full()) {
      seal_last();
      slots_.push_back({size_, std::make_shared<Chunk>(Chunk{.first = size_})});
    }
    Chunk& chunk = *slots_.back().resident;
    const std::size_t count = std::min(batch.rows - done, kBatchRows - chunk.rows);
    chunk.reserve(width_, chunk.rows + count);
    for (std::size_t column = 0; column < width_; ++column) {
      const Value* values = batch.columns[column] + done;
      std::transform(values, values + count, chunk.column(column) + chunk.rows,
                     [&](Value value) { return value.copy_to(chunk.arena); });
    }
    chunk.rows += count;
    done += count;
    size_ += count;
  }
}

void RowStore::seal_last() {
  if (slots_.empty()) {
    return;
  }
  Slot& slot = slots_.back();
  const Chunk& chunk = *slot.resident;
  if (memory_.allows(resident_bytes_ + chunk.arena.reserved_bytes())) {
    resident_bytes_ += chunk.arena.reserved_bytes();
    return;
  }
  std::string block;
  ByteWriter(block).varint(chunk.rows);
  for (std::size_t column = 0; column < width_; ++column) {
    for (const Value value : std::span(chunk.column(column), chunk.rows)) {
      types::pack_value(value, block);
    }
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
  auto chunk = std::make_shared<Chunk>(Chunk{.first = slot.first});
  file_->read(slot.on_disk, chunk->block);
  ByteReader in(chunk->block);
  const std::size_t rows = in.varint();
  chunk->reserve(width_, rows);
  chunk->rows = rows;
  for (std::size_t column = 0; column < width_; ++column) {
    std::generate_n(chunk->column(column), rows, [&] { return types::unpack_value(in); });
  }
  slot.loaded = chunk;
  return chunk;
}

void RowStore::clear() {
  slots_.clear();
  size_ = resident_bytes_ = 0;
  ++generation_;
  memory_.release();
  file_.reset();
}

const RowStore::Chunk& RowStore::Reader::chunk_of(RowStore& store, std::size_t row) {
  if (!chunk_ || generation_ != store.generation_ || row - chunk_->first >= chunk_->rows) {
    Slot& slot = *std::prev(std::ranges::upper_bound(store.slots_, row, {}, &Slot::first));
    chunk_ = slot.resident ? slot.resident : store.load(slot);
    generation_ = store.generation_;
  }
  return *chunk_;
}

Batch RowStore::Reader::read(RowStore& store, std::size_t first, std::size_t limit) {
  const Chunk& chunk = chunk_of(store, first);
  const std::size_t offset = first - chunk.first;
  columns_.resize(store.width_);
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    columns_[column] = chunk.column(column) + offset;
  }
  return {std::min(limit, chunk.rows - offset), columns_.data()};
}

Value RowStore::Reader::value(RowStore& store, std::size_t row, std::size_t column) {
  const Chunk& chunk = chunk_of(store, row);
  return chunk.column(column)[row - chunk.first];
}

}  // namespace baton::sql::exec
