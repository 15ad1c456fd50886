#include "txn/change_log.h"

#include <xxhash.h>

#include <algorithm>
#include <mutex>

#include "base/bytes.h"

namespace baton::txn {
namespace {

constexpr std::size_t kPieceBytes = 32 << 10;
constexpr std::size_t kIdleBytes = 4 << 10;

}  // namespace

std::uint64_t ChangeShape::id_of(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

ChangePiece ChangePiece::decode(std::string_view payload) {
  ByteReader in(payload);
  return {in.varint<TxnId>(), in.varint(), in.varint<std::int64_t>(), in.rest()};
}

void LoggedShapes::require(const ChangeShape& shape, Lsn first_piece) {
  {
    const std::scoped_lock lock(lock_);
    const auto found = logged_at_.find(shape.id);
    if (found != logged_at_.end() && found->second > afresh_at_ &&
        period_ >= period_of(first_piece)) [[likely]] {
      return;
    }
  }
  const Lsn position = log_.append(log::RecordType::kChangeShape, shape.bytes);
  const std::scoped_lock lock(lock_);
  if (period_of(position) > period_) {
    period_ = period_of(position);
    logged_at_.clear();
  }
  if (period_of(position) == period_) {
    logged_at_[shape.id] = position;
  }
}

void LoggedShapes::start_afresh() {
  const std::scoped_lock lock(lock_);
  afresh_at_ = log_.appended();
}

void ChangeBuffer::name_shape(const ChangeShapePtr& shape) {
  const auto is_same = [&](const ChangeShapePtr& known) { return known->id == shape->id; };
  if (std::none_of(shapes_.rbegin(), shapes_.rend(), is_same)) {
    shapes_.push_back(shape);
  }
}

void ChangeBuffer::add(TxnId writer, std::string_view change) {
  ByteWriter(pending_).varint(change.size());
  append(writer, change);
}

void ChangeBuffer::append(TxnId writer, std::string_view bytes) {
  while (pending_.size() + bytes.size() > kPieceBytes) {
    const std::size_t room = kPieceBytes - std::min(pending_.size(), kPieceBytes);
    pending_ += bytes.substr(0, room);
    bytes.remove_prefix(room);
    log_piece(writer, false);
  }
  pending_ += bytes;
}

void ChangeBuffer::cut_to(std::uint64_t size) {
  logged_bytes_ = std::min(logged_bytes_, size);
  pending_.resize(size - logged_bytes_);
}

void ChangeBuffer::log_piece(TxnId writer, bool is_last) {
  record_.clear();
  ByteWriter(record_).varint(writer).varint(logged_bytes_).varint(is_last ? 1 : 0).bytes(pending_);
  const Lsn position = log_.append(log::RecordType::kChanges, record_);
  if (first_piece_ == Lsn{}) {
    first_piece_ = position;
  }
  logged_bytes_ += pending_.size();
  pending_.clear();
}

void ChangeBuffer::log_rest(TxnId writer, LoggedShapes& logged) {
  log_piece(writer, true);
  for (const ChangeShapePtr& shape : shapes_) {
    logged.require(*shape, first_piece_);
  }
}

void ChangeBuffer::clear() {
  shapes_.clear();
  logged_bytes_ = 0;
  first_piece_ = {};
  pending_.clear();
  if (pending_.capacity() > kIdleBytes) {
    pending_.shrink_to_fit();
    std::string().swap(record_);
  }
}

}  // namespace baton::txn
