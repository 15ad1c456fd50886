#include "sql/exec/row_sorter.h"

#include <utility>

#include "base/bytes.h"
#include "types/numeric.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kMostBatchBytes = 1 << 20;
constexpr std::size_t kMostIntegerKeyBytes = 9;

// A byte that orders by sign and length, then only the bytes that matter, so that two integers
// usually fit in a SortEntry. The first byte is never 0 or 255, which are left for NULL.
char* put_integer_key(char* to, std::int64_t value) {
  const int bytes =
      (static_cast<int>(std::bit_width(static_cast<std::uint64_t>(value ^ (value >> 63)) | 1)) +
       7) /
      8;
  *to = static_cast<char>(value < 0 ? 0x7F - bytes : 0x80 + bytes);
  store(to + 1, __builtin_bswap64(static_cast<std::uint64_t>(value) << (64 - 8 * bytes)));
  return to + 1 + bytes;
}

}  // namespace

RowSorter::RowSorter(const State& state, Layout layout, std::span<const bound::SortKey> keys,
                     std::span<const ColumnId> kept)
    : workspace_(state.workspace()), kept_(positions_of(layout, kept)), output_(kept.size()) {
  for (const bound::SortKey& key : keys) {
    const types::TypeId type = state.type_of(key.column).id;
    first_key_is_numeric_ |= keys_.empty() && type == types::TypeId::kNumeric;
    keys_.push_back({position_of(layout, key.column),
                     key,
                     &types::ordering_of(type),
                     {type, {true, key.descending, key.nulls_first}}});
  }
}

void RowSorter::start(std::optional<std::size_t> keep) {
  is_bounded_ = keep && !keys_.empty();
  has_given_row_ = false;
  sorter_.emplace(workspace_, keep);
}

inline void RowSorter::append_key(const Key& key, Value value) {
  if (key.ordering->kind != types::OrderKind::kInteger) {
    scratch_.clear();
    key.codec.append(value, scratch_);
    key_.append(scratch_);
    return;
  }
  char* to = key_.reserve(kMostIntegerKeyBytes);
  key_.commit(value.is_null()
                  ? packing::put<std::uint8_t>(to, key.order.nulls_first ? 0 : 0xFF)
                  : put_integer_key(to, key.order.descending ? ~value.as_int() : value.as_int()));
}

inline void RowSorter::add_row(const Batch& batch, std::size_t row, const std::uint32_t* groups) {
  key_.clear();
  value_.clear();
  if (groups != nullptr) {
    key_.commit(packing::put(key_.reserve(sizeof *groups), __builtin_bswap32(groups[row])));
  }
  for (const Key& key : keys_) {
    append_key(key, batch.columns[key.position][row]);
  }
  if (keys_.empty()) {
    key_.commit(put_integer_key(key_.reserve(kMostIntegerKeyBytes), rows_added_++));
  }
  if (is_bounded_) {
    value_.pack(batch.columns[keys_.front().position][row]);
  }
  for (const std::size_t position : kept_) {
    value_.pack(batch.columns[position][row]);
  }
  sorter_->add(key_.bytes(), value_.bytes());
}

std::optional<Value> RowSorter::cutoff() const {
  const std::optional<txn::Entry> record = is_bounded_ ? sorter_->cutoff() : std::nullopt;
  const char* from = record ? record->value.data() : nullptr;
  return record ? std::optional(unpack(from)) : std::nullopt;
}

// One comparison of values is much cheaper than making a record.
inline bool RowSorter::comes_after(Value first_key, Value other) const {
  const Key& key = keys_.front();
  if (first_key.is_null() || other.is_null()) {
    return first_key.is_null() != other.is_null() && first_key.is_null() != key.order.nulls_first;
  }
  const int order = first_key_is_numeric_ ? types::numeric::compare(first_key, other)
                                          : key.ordering->compare(first_key, other);
  return key.order.descending ? order < 0 : order > 0;
}

void RowSorter::add(const Batch& batch, const std::uint32_t* groups) {
  has_groups_ = groups != nullptr;
  std::optional<Value> last_kept = cutoff();
  for (std::size_t row = 0; row < batch.rows; ++row) {
    if (!last_kept || !comes_after(batch.columns[keys_.front().position][row], *last_kept)) {
      add_row(batch, row, groups);
      last_kept = cutoff();
    }
  }
}

Batch RowSorter::next(std::size_t limit, Arena& arena, bool distinct) {
  std::size_t rows = 0;
  groups_.reserve(has_groups_ ? limit : 0);
  for (std::size_t bytes = 0; sorter_ && rows < limit && bytes < kMostBatchBytes;) {
    const std::optional<txn::Entry> record = sorter_->next();
    if (!record) {
      sorter_.reset();
      break;
    }
    if (distinct) {
      if (std::exchange(has_given_row_, true) && record->key == scratch_) {
        continue;
      }
      scratch_ = record->key;
    }
    if (has_groups_) {
      groups_[rows] = __builtin_bswap32(load<std::uint32_t>(record->key.data()));
    }
    const char* from = record->value.data();
    if (is_bounded_) {
      unpack(from);
    }
    output_.reserve(rows + 1, rows);
    for (Value* column : output_.starts()) {
      column[rows] = unpack(from).copy_to(arena);
    }
    bytes += record->value.size();
    ++rows;
  }
  return output_.batch(rows);
}

}  // namespace baton::sql::exec
