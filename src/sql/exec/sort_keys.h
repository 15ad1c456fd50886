// Encodes rows' sort keys as bytes that sort as the rows do. They last only for a statement.
#pragma once

#include <bit>
#include <span>
#include <string>
#include <vector>

#include "sql/bound/rel.h"
#include "sql/exec/packing.h"
#include "sql/exec/state.h"
#include "types/ordering.h"

namespace baton::sql::exec {

class SortKeys {
 public:
  struct Key {
    std::size_t position;
    bound::SortKey order;
    types::TypeId type;
    const types::Ordering* ordering;
    types::KeyColumn codec;
  };

  SortKeys(const State& state, Layout layout, std::span<const bound::SortKey> keys) {
    for (const bound::SortKey& key : keys) {
      const types::TypeId type = state.type_of(key.column).id;
      keys_.push_back({position_of(layout, key.column),
                       key,
                       type,
                       &types::ordering_of(type),
                       {type, {true, key.descending, key.nulls_first}}});
    }
  }

  bool empty() const { return keys_.empty(); }
  const Key& front() const { return keys_.front(); }

  void append(const Batch& batch, std::size_t row, PackBuffer& out) {
    for (const Key& key : keys_) {
      const Value value = batch.columns[key.position][row];
      const bool is_numeric = key.type == types::TypeId::kNumeric;
      if (key.ordering->kind != types::OrderKind::kInteger && !is_numeric) {
        scratch_.clear();
        key.codec.append(value, scratch_);
        out.append(scratch_);
      } else if (value.is_null()) {
        out.commit(packing::put<std::uint8_t>(out.reserve(1), key.order.nulls_first ? 0 : 0xFF));
      } else if (is_numeric) {
        append_numeric(value, key.order.descending, out);
      } else {
        append_integer(key.order.descending ? ~value.as_int() : value.as_int(), out);
      }
    }
  }

  // A byte that orders by sign and length, then only the bytes that matter, so that two integers
  // usually fit in a SortEntry. The first byte is never 0 or 255, which are left for NULL.
  static void append_integer(std::int64_t value, PackBuffer& out) {
    const auto magnitude = static_cast<std::uint64_t>(value < 0 ? ~value : value);
    const int bytes = (static_cast<int>(std::bit_width(magnitude | 1)) + 7) / 8;
    char* to = out.reserve(1 + sizeof value);
    *to = static_cast<char>(value < 0 ? 0x7F - bytes : 0x80 + bytes);
    store(to + 1, __builtin_bswap64(static_cast<std::uint64_t>(value) << (64 - 8 * bytes)));
    out.commit(to + 1 + bytes);
  }

 private:
  void append_numeric(Value value, bool descending, PackBuffer& out);

  std::vector<Key> keys_;
  std::string scratch_;
};

}  // namespace baton::sql::exec
