#include "catalog/side_entry.h"

#include <algorithm>

#include "base/bytes.h"

namespace baton::catalog {

bool has_side_entry(const RowLayout& layout, std::string_view row) {
  return std::ranges::any_of(layout.variable, [&](ColumnPosition position) {
    return is_apart(layout.slots[position].load_variable(row.data()));
  });
}

std::size_t stored_bytes_of(const RowLayout& layout, std::string_view joined) {
  return layout.variable.empty()
             ? layout.head_bytes
             : load<std::uint16_t>(joined.data() + layout.head_bytes - sizeof(Slot::kLargeFlag)) &
                   (Slot::kLargeFlag - 1);
}

std::string side_key(std::string_view row_key) { return std::string(kSideKeyPrefix) += row_key; }

std::string_view side_key(std::string_view row_key, Arena& arena) {
  const std::size_t bytes = kSideKeyPrefix.size() + row_key.size();
  char* const key = arena.allocate(bytes);
  key[0] = kSideKeyPrefix[0];
  tree::copy_bytes(row_key, key + 1);
  return {key, bytes};
}

void move_apart(std::span<const ColumnPosition> chosen, std::span<Cell> cells, std::string& entry) {
  entry.clear();
  ByteWriter out(entry);
  for (const ColumnPosition position : chosen) {
    const std::string_view bytes = cells[position].value.as_bytes();
    const bool is_last = position == chosen.back();
    out.varint(2U * position + (is_last ? 1U : 0U));
    is_last ? out.bytes(bytes) : out.sized(bytes);
    cells[position] = cell_apart();
  }
}

std::string with_values_inline(const RowLayout& layout, std::string_view row,
                               std::string_view entry) {
  std::string whole(row.substr(0, layout.head_bytes));
  whole.resize(row.size() + entry.size());
  std::size_t end = layout.head_bytes;
  for (const ColumnPosition position : layout.variable) {
    const Slot& slot = layout.slots[position];
    const Cell cell = slot.load_variable(row.data());
    end = slot.store_variable(
        is_apart(cell) ? Cell{types::Value::of_bytes(side_value(entry, position))} : cell,
        whole.data(), end);
  }
  whole.resize(end);
  return whole;
}

SqlError missing_side_entry() {
  return {sqlstate::kDataCorrupted, "a value that is kept apart from its row is missing"};
}

bool read_joined(const txn::View& view, const Table& table, std::string_view key,
                 std::string& joined) {
  if (!view.of(table.tree).read(key, joined)) {
    return false;
  }
  if (std::string side;
      fits_side_key(key) && side_tree_in(view, table.large_value_tree).read(side_key(key), side)) {
    joined += side;
  }
  return true;
}

void SideScan::restart(const txn::KeyRange& rows) {
  end_ = direction_ == txn::Direction::kForward ? rows.upper : rows.lower;
  is_placed_ = false;
}

bool SideScan::is_before(const txn::Entry& entry, std::string_view row_key) const {
  const std::string_view key = entry.key.substr(prefix_.size());
  return direction_ == txn::Direction::kForward ? key < row_key : key > row_key;
}

void SideScan::seek(std::string_view row_key) {
  const bool is_forward = direction_ == txn::Direction::kForward;
  const std::string start = std::string(prefix_).append(row_key).append(is_forward ? 0 : 1, '\0');
  const std::string end = std::string(prefix_) + end_.value_or("");
  const txn::KeyRange range =
      is_forward ? txn::KeyRange{start, end_ ? std::optional<std::string_view>(end) : std::nullopt}
                 : txn::KeyRange{end, start};
  ahead_ = {};
  if (scan_) {
    scan_->restart(range);
  } else {
    scan_.emplace(side_tree_in(view_, tree_), range, direction_).only_read();
  }
  is_placed_ = true;
}

std::optional<std::string_view> SideScan::search(std::string_view row_key) {
  constexpr std::size_t kEntriesAtOnce = 256;
  constexpr int kBatchesWalked = 2;  // Past those, it is quicker to start again at the key.
  bool has_sought = !is_placed_;
  if (has_sought) {
    seek(row_key);
  }
  for (int batches = 0;;) {
    if (is_next(row_key)) {
      return take_next();
    }
    if (!ahead_.empty() && is_before(ahead_.front(), row_key)) {
      const auto is_passed = [&](const txn::Entry& entry) { return is_before(entry, row_key); };
      ahead_ = {std::ranges::partition_point(ahead_, is_passed), ahead_.end()};
      continue;
    }
    if (ahead_.empty() && batches++ < kBatchesWalked) {
      ahead_ = scan_->next(kEntriesAtOnce);
    } else if (std::exchange(has_sought, true)) {
      return std::nullopt;
    } else {
      seek(row_key);
      batches = 0;
    }
  }
}

// Rows may take numbers from the same counter, and a filter may leave out a few.
SideScan* SideScan::for_chunks_of(std::uint64_t number) {
  constexpr std::uint64_t kNear = 3;
  constexpr int kEnoughInARow = 3;
  in_a_row_ = number - std::exchange(last_asked_, number) <= kNear ? in_a_row_ + 1 : 0;
  if (in_a_row_ < kEnoughInARow && (!chunks_ || number - last_scanned_ > kNear)) {
    return nullptr;
  }
  if (!chunks_) {
    chunks_.reset(new SideScan(view_, tree_, txn::Direction::kForward, ""));
    chunks_->restart({"", kSideKeyPrefix});
  }
  in_a_row_ = std::min(in_a_row_, kEnoughInARow);
  last_scanned_ = number;
  return chunks_.get();
}

txn::Entry SideInserts::take(const txn::Entry& joined) {
  const std::size_t stored = stored_bytes_of(layouts_.of(joined.value), joined.value);
  if (stored != joined.value.size()) {
    entries_.push_back({side_key(joined.key, bytes_), bytes_.copy(joined.value.substr(stored))});
  }
  return {joined.key, joined.value.substr(0, stored)};
}

void SideInserts::write(txn::Transaction& transaction, const txn::View& view) {
  transaction.put_for_rows(view, table_.large_value_tree, entries_, txn::Expect::kEntry);
  clear();
}

void SideInserts::clear() {
  entries_.clear();
  bytes_.reset();
}

}  // namespace baton::catalog
