#include "sql/exec/exchanged_rows.h"

#include <array>
#include <mutex>
#include <utility>

namespace baton::sql::exec {
namespace {

constexpr std::size_t kSegmentBytes = 1 << 20;

}  // namespace

void ExchangedRows::reset(std::size_t pieces) {
  pieces_.clear();
  pieces_.resize(pieces);
  rows_ = bytes_ = resident_bytes_ = 0;
  memory_.release();
  file_.reset();
}

void ExchangedRows::keep(std::size_t piece, Segment segment) {
  const std::size_t bytes = segment.starts.back();
  bytes_ += bytes;
  std::unique_lock lock(mutex_);
  if (memory_.allows(resident_bytes_ + bytes)) {
    resident_bytes_ += bytes;
  } else {
    SpillFile& file = file_ ? *file_ : file_.emplace(workspace_);
    lock.unlock();
    std::array<std::string_view, kParts> parts;
    for (std::size_t part = 0; part < kParts; ++part) {
      parts[part] = {segment.resident.get() + segment.starts[part],
                     segment.resident.get() + segment.starts[part + 1]};
    }
    segment.file_offset = file.append(parts);
    segment.resident.reset();
  }
  pieces_[piece].push_back(std::move(segment));
}

void ExchangedRows::Writer::add(std::size_t piece, const Batch& batch, const Part* parts) {
  const std::span columns(batch.columns, rows_.width_);
  for (std::size_t row = 0; row < batch.rows; ++row) {
    PackBuffer& part = parts_[parts[row]];
    const std::size_t before = part.bytes().size();
    for (const Value* column : columns) {
      part.pack(column[row]);
    }
    if (columns.empty()) {
      part.pack({});
    }
    pending_bytes_ += part.bytes().size() - before;
  }
  pending_rows_ += batch.rows;
  if (pending_bytes_ >= kSegmentBytes) {
    flush(piece);
  }
}

void ExchangedRows::Writer::flush(std::size_t piece) {
  if (pending_rows_ == 0) {
    return;
  }
  Segment segment{{0}, std::make_unique_for_overwrite<char[]>(std::exchange(pending_bytes_, 0))};
  segment.starts.reserve(kParts + 1);
  std::size_t largest_kept = kSegmentBytes * 2;
  for (PackBuffer& part : parts_) {
    const std::string_view bytes = part.bytes();
    const std::size_t start = segment.starts.back();
    segment.starts.push_back(start + bytes.copy(segment.resident.get() + start, bytes.size()));
    part.clear();
    // Skew that moves from part to part would leave every buffer large.
    if (part.capacity() > largest_kept) {
      part = PackBuffer();
    }
    largest_kept -= part.capacity();
  }
  rows_.rows_ += std::exchange(pending_rows_, 0);
  rows_.keep(piece, std::move(segment));
}

void ExchangedRows::Reader::open(std::size_t first_part, std::size_t end_part) {
  first_part_ = first_part;
  end_part_ = end_part;
  piece_ = segment_ = 0;
  unread_ = {};
}

bool ExchangedRows::Reader::load_next_block() {
  for (; piece_ < rows_.pieces_.size(); ++piece_, segment_ = 0) {
    while (segment_ < rows_.pieces_[piece_].size()) {
      const Segment& segment = rows_.pieces_[piece_][segment_++];
      const std::size_t start = segment.starts[first_part_];
      const std::size_t bytes = segment.starts[end_part_] - start;
      if (bytes == 0) {
        continue;
      }
      if (!segment.resident) {
        std::vector<std::size_t> lengths;
        for (std::size_t part = first_part_; part < end_part_; ++part) {
          lengths.push_back(segment.starts[part + 1] - segment.starts[part]);
        }
        rows_.file_->read(segment.file_offset + SpillFile::stored_bytes(first_part_, start),
                          lengths, loaded_);
      }
      unread_ = {segment.resident ? segment.resident.get() + start : loaded_.data(), bytes};
      return true;
    }
  }
  return false;
}

Batch ExchangedRows::Reader::next(std::size_t limit) {
  if (unread_.empty() && !load_next_block()) {
    return {};
  }
  columns_.reserve(limit);
  const std::span<Value* const> columns = columns_.starts();
  const char* from = unread_.begin();
  const char* const end = unread_.end();
  std::size_t rows = 0;
  for (; rows < limit && from != end; ++rows) {
    for (Value* column : columns) {
      column[rows] = unpack(from);
    }
    from += columns.empty() ? 1 : 0;
  }
  unread_ = {from, end};
  return columns_.batch(rows);
}

}  // namespace baton::sql::exec
