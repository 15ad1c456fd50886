#include "tree/column_run.h"

#include <algorithm>
#include <array>

#include "tree/packed_node.h"
#include "tree/stamp.h"

namespace baton::tree {
namespace {

bool all_live(const PackedNode& node, int first, int end) {
  const auto is_live = [](std::uint64_t flags) { return (flags & Stamp::kDeleted) == 0; };
  if (const std::optional<std::uint8_t> shared = node.shared_byte(PackedNode::kFlagsOffset)) {
    return is_live(*shared);
  }
  std::array<std::uint64_t, 256> room;
  for (; first < end; first += room.size()) {
    const std::span flags(room.data(), std::min<std::size_t>(room.size(), end - first));
    node.read_column({false, PackedNode::kFlagsOffset, 1}, first, flags);
    if (!std::ranges::all_of(flags, is_live)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool ColumnRun::try_copy(const char* packed, int first, int end, const Wanted& wanted,
                         TxnId seen_below) {
  const PackedNode node(packed);
  const std::size_t head = node.layout().payload_head;
  const std::size_t bytes = node.layout().symbols_at + PackedNode::kPaddingBytes;  // No tails.
  if (wanted.end_at != 0 || first >= end || bytes > pages::kPageBytes ||
      node.newest_writer() >= seen_below || !node.fits(wanted) ||
      head < Stamp::kLongBytes + wanted.fixed_end || node.layout().key_head < wanted.key_end ||
      !all_live(node, first, end)) {
    return false;
  }
  if (!packed_) {
    packed_ = std::make_unique_for_overwrite<char[]>(pages::kPageBytes);
  }
  std::copy_n(packed, bytes, packed_.get());
  first_ = first;
  end_ = end;
  return true;
}

void ColumnRun::read_values(std::size_t offset, std::size_t bytes,
                            std::span<std::uint64_t> out) const {
  PackedNode(packed_.get()).read_column({false, Stamp::kLongBytes + offset, bytes}, first_, out);
}

void ColumnRun::read_keys(std::size_t offset, std::span<std::uint64_t> out) const {
  PackedNode(packed_.get()).read_column({true, offset}, first_, out);
}

std::optional<std::uint8_t> ColumnRun::shared_byte(std::size_t offset) const {
  return PackedNode(packed_.get()).shared_byte(Stamp::kLongBytes + offset);
}

}  // namespace baton::tree
