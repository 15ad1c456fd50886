#include "sql/exec/spill.h"

#include <utility>

#include "runtime/heap.h"
#include "runtime/task.h"
#include "types/ordering.h"

namespace baton::sql::exec {

void SpillStream::end_block() {
  unwritten_.push_back(std::exchange(block_, {}));
  if (unwritten_.size() >= blocks_in_write_) {
    flush();
  } else {
    block_.reserve(unwritten_.back().capacity());
  }
}

void SpillStream::flush() {
  const std::vector<std::string_view> blocks(unwritten_.begin(), unwritten_.end());
  std::uint64_t offset = file_->append(blocks);
  for (const std::string_view block : blocks) {
    blocks_.push_back({offset, block.size()});
    offset += SpillFile::stored_bytes(1, block.size());
  }
  block_ = std::move(unwritten_.back());
  block_.clear();
  unwritten_.clear();
  runtime::heap::make_room();
}

void SpillStream::end_writing() {
  if (!block_.empty()) {
    unwritten_.push_back(std::exchange(block_, {}));
  }
  if (!unwritten_.empty()) {
    flush();
  }
  block_.shrink_to_fit();
}

bool SpillStream::advance() {
  if (in_.done() && blocks_read_ < blocks_.size()) {
    if (blocks_[blocks_read_].bytes > block_.capacity()) {
      runtime::heap::make_room(blocks_[blocks_read_].bytes);
    }
    const Extent extent = blocks_[blocks_read_++];
    file_->read(extent, block_, blocks_read_ < blocks_.size() ? blocks_[blocks_read_] : Extent());
    in_ = ByteReader(block_);
  }
  return !in_.done();
}

void SpilledRows::add(const Batch& batch, std::size_t row) {
  for (std::size_t column = 0; column < columns_.width(); ++column) {
    types::pack_value(batch.columns[column][row], stream_.out());
  }
  if (columns_.width() == 0) {
    stream_.out().push_back('\0');
  }
  stream_.end_record();
}

Batch SpilledRows::next(std::size_t limit) {
  runtime::yield_point();
  if (!stream_.advance()) {
    return {};
  }
  columns_.reserve(limit);
  std::size_t rows = 0;
  for (ByteReader& in = stream_.in(); rows < limit && !in.done(); ++rows) {
    for (Value* column : columns_.starts()) {
      column[rows] = types::unpack_value(in);
    }
    in.bytes(columns_.width() == 0 ? 1 : 0);
  }
  return columns_.batch(rows);
}

Partitions::Partitions(Workspace& workspace, std::size_t width, int depth) : depth_(depth) {
  const auto file = std::make_shared<SpillFile>(workspace);
  for (std::size_t i = 0; i < kCount; ++i) {
    parts_.push_back(std::make_unique<SpilledRows>(file, width));
  }
}

void Partitions::add(const Batch& batch, std::size_t row, std::uint64_t hash) {
  parts_[(types::combine_hashes(depth_, hash) >> 32) % kCount]->add(batch, row);
}

std::vector<std::unique_ptr<SpilledRows>> Partitions::finish() {
  for (const auto& part : parts_) {
    part->end_writing();
  }
  return std::move(parts_);
}

}  // namespace baton::sql::exec
