#include "sql/exec/row_sorter.h"

#include <utility>

#include "base/bytes.h"

namespace baton::sql::exec {

namespace {

// All that a user-space address has. With an integer after it, a key still fits in a SortEntry.
constexpr std::size_t kAddressBytes = 6;

}  // namespace

RowSorter::RowSorter(const State& state, Layout layout, std::span<const bound::SortKey> keys,
                     std::span<const ColumnId> kept)
    : workspace_(state.workspace()), kept_(positions_of(layout, kept)), output_(kept.size()) {
  for (const bound::SortKey& key : keys) {
    keys_.push_back({position_of(layout, key.column),
                     {state.type_of(key.column).id, {true, key.descending, key.nulls_first}}});
  }
  if (!keys.empty()) {
    first_key_ = keys.front();
    first_ordering_ = &types::ordering_of(state.type_of(first_key_.column).id);
  }
}

void RowSorter::start(std::optional<std::size_t> keep) {
  is_bounded_ = keep && !keys_.empty();
  has_given_row_ = false;
  sorter_.emplace(workspace_, keep);
}

void RowSorter::add(const Batch& batch, char* const* groups) {
  has_groups_ = groups != nullptr;
  std::optional<Value> cutoff;
  const auto read_cutoff = [&] {
    if (const std::optional<txn::Entry> record = is_bounded_ ? sorter_->cutoff() : std::nullopt) {
      ByteReader in(record->value);
      cutoff = types::unpack_value(in);
    }
  };
  read_cutoff();
  for (std::size_t row = 0; row < batch.rows; ++row) {
    if (cutoff && comes_after(batch.columns[keys_.front().position][row], *cutoff)) {
      continue;
    }
    key_.clear();
    value_.clear();
    if (groups != nullptr) {
      key_.append(reinterpret_cast<const char*>(&groups[row]), kAddressBytes);
    }
    for (const Key& key : keys_) {
      key.codec.append(batch.columns[key.position][row], key_);
    }
    if (is_bounded_) {
      types::pack_value(batch.columns[keys_.front().position][row], value_);
    }
    for (const std::size_t position : kept_) {
      types::pack_value(batch.columns[position][row], value_);
    }
    sorter_->add(key_, value_);
    read_cutoff();
  }
}

// One comparison of values is much cheaper than making a record.
bool RowSorter::comes_after(Value first_key, Value other) const {
  if (first_key.is_null() || other.is_null()) {
    return first_key.is_null() != other.is_null() && first_key.is_null() != first_key_.nulls_first;
  }
  const int order = first_ordering_->compare(first_key, other);
  return first_key_.descending ? order < 0 : order > 0;
}

Batch RowSorter::next(std::size_t limit, Arena& arena, bool distinct) {
  std::size_t rows = 0;
  groups_.reserve(has_groups_ ? limit : 0);
  while (sorter_ && rows < limit) {
    const std::optional<txn::Entry> record = sorter_->next();
    if (!record) {
      sorter_.reset();
      break;
    }
    if (distinct) {
      if (std::exchange(has_given_row_, true) && record->key == key_) {
        continue;
      }
      key_ = record->key;
    }
    if (has_groups_) {
      groups_[rows] = nullptr;
      record->key.copy(reinterpret_cast<char*>(&groups_[rows]), kAddressBytes);
    }
    ByteReader in(record->value);
    if (is_bounded_) {
      types::unpack_value(in);
    }
    output_.reserve(rows + 1, rows);
    for (Value* column : output_.starts()) {
      column[rows] = types::unpack_value(in).copy_to(arena);
    }
    ++rows;
  }
  return output_.batch(rows);
}

}  // namespace baton::sql::exec
