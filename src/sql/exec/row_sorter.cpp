#include "sql/exec/row_sorter.h"

#include <utility>

#include "base/bytes.h"
#include "types/numeric.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kMostBatchBytes = 1 << 20;

}  // namespace

RowSorter::RowSorter(const State& state, Layout layout, std::span<const bound::SortKey> keys,
                     std::span<const ColumnId> kept)
    : workspace_(state.workspace()),
      keys_(state, layout, keys),
      kept_(positions_of(layout, kept)),
      output_(kept.size()) {}

void RowSorter::start(std::optional<std::size_t> keep) {
  is_bounded_ = keep && !keys_.empty();
  has_given_row_ = false;
  sorter_.emplace(workspace_, keep);
}

inline void RowSorter::add_row(const Batch& batch, std::size_t row, const std::uint32_t* groups) {
  key_.clear();
  value_.clear();
  if (groups != nullptr) {
    key_.commit(packing::put(key_.reserve(sizeof *groups), __builtin_bswap32(groups[row])));
  }
  keys_.append(batch, row, key_);
  if (keys_.empty()) {
    SortKeys::append_integer(rows_added_++, key_);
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
  const SortKeys::Key& key = keys_.front();
  if (first_key.is_null() || other.is_null()) {
    return first_key.is_null() != other.is_null() && first_key.is_null() != key.order.nulls_first;
  }
  const int order = key.type == types::TypeId::kNumeric ? types::numeric::compare(first_key, other)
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
      if (std::exchange(has_given_row_, true) && record->key == last_key_) {
        continue;
      }
      last_key_ = record->key;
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
