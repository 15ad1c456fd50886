#include "catalog/row_reader.h"

#include <utility>

#include "base/check.h"

namespace baton::catalog {

using types::Value;

namespace {

bool is_apart_in(const Slot& slot, std::string_view row) {
  return slot.place == Slot::Place::kVariable && is_apart(slot.load_variable(row.data()));
}

}  // namespace

RowReader::RowReader(const Table& table, std::span<const ColumnPosition> columns)
    : large_value_tree_(table.large_value_tree),
      columns_(columns.begin(), columns.end()),
      layouts_(table) {
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    if (layouts_.newest().slots[columns_[i]].storage.width() == 0) {
      variable_.push_back(i);
    }
  }
}

void RowReader::add_wanted(tree::Wanted& wanted) const {
  static_assert(tree::Wanted::kEndMask == Slot::kLargeFlag - 1);
  const RowLayout& layout = layouts_.newest();
  wanted.lead.clear();
  ByteWriter(wanted.lead).varint(layout.version);
  for (const ColumnPosition position : columns_) {
    const Slot& slot = layout.slots[position];
    if (slot.place == Slot::Place::kFixed) {
      wanted.add(slot.null_byte, 1);
      wanted.add(slot.offset, slot.storage.width());
    } else if (slot.place == Slot::Place::kVariable) {
      wanted.add(slot.null_byte, 1);
      if (slot.start == 0) {  // It starts where the one before it ends.
        wanted.add(slot.offset - sizeof(Slot::kLargeFlag), sizeof(Slot::kLargeFlag));
      }
      wanted.start_at =
          slot.start == 0 ? std::min(wanted.start_at, slot.offset - sizeof(Slot::kLargeFlag)) : 0;
      wanted.add_up_to(slot.offset, layout.head_bytes);
      wanted.require_unflagged(slot.offset);
    } else if (slot.place == Slot::Place::kKey) {
      wanted.key_end = std::max<std::size_t>(wanted.key_end, slot.offset + sizeof(std::uint64_t));
    }
  }
}

[[gnu::always_inline]] inline Value RowReader::read_value(const Slot& slot,
                                                          const txn::Entry& entry) {
  if (slot.place == Slot::Place::kFixed) {
    return slot.load_fixed(entry.value.data());
  }
  if (slot.place != Slot::Place::kVariable) {
    return slot.place == Slot::Place::kKey ? slot.load_key(entry.key.data()) : slot.missing;
  }
  const Cell cell = slot.load_variable(entry.value.data());
  if (cell.large) [[unlikely]] {
    has_left_some_out_ = !skips_side_tree_;
    return cell.value;
  }
  return cell.value.is_null() ? Value::null() : slot.storage.decode(cell.value.as_bytes());
}

bool RowReader::needs_side_entry(std::string_view row) {
  const RowLayout& layout = layouts_.of(row);
  return std::ranges::any_of(
      variable_, [&](std::size_t i) { return is_apart_in(layout.slots[columns_[i]], row); });
}

void RowReader::read_side_tree(std::span<const txn::Entry> entries, LargeValueSource source,
                               Arena& arena, const auto& place) {
  struct Wanted {
    std::uint32_t row;
    std::uint16_t column;
    const Slot* slot;
    std::string_view cell;
  };
  has_left_some_out_ = false;
  has_read_side_tree_ = true;
  const std::span wanted = arena.allocate_array<Wanted>(entries.size() * variable_.size());
  const std::span sides = arena.allocate_array<std::string_view>(entries.size());
  auto apart_end = wanted.begin();
  auto pointers = wanted.end();
  std::size_t side_count = 0;
  for (std::uint32_t row = 0; row < entries.size(); ++row) {
    const RowLayout& layout = layouts_.of(entries[row].value);
    const auto apart_before = apart_end;
    for (const std::uint16_t column : variable_) {
      const Slot& slot = layout.slots[columns_[column]];
      if (const Cell cell = slot.place == Slot::Place::kVariable
                                ? slot.load_variable(entries[row].value.data())
                                : Cell{};
          cell.large) {
        *(is_apart(cell) ? apart_end++ : --pointers) = {row, column, &slot, cell.value.as_bytes()};
      }
    }
    if (apart_end != apart_before) {
      sides[side_count++] = entries[row].key;
    }
  }

  source.read_sides(large_value_tree_, sides.first(side_count), arena);
  auto side = sides.begin();
  for (auto each = wanted.begin(); each != apart_end; ++each) {
    side += each != wanted.begin() && each->row != (each - 1)->row ? 1 : 0;
    place(each->row, each->column) =
        each->slot->storage.decode(side_value(*side, columns_[each->column]));
  }
  std::ranges::sort(pointers, wanted.end(), {},
                    [](const Wanted& each) { return place_of_large_value(each.cell); });
  for (const Wanted& each : std::span(pointers, wanted.end())) {
    place(each.row, each.column) =
        each.slot->storage.decode(source.read(large_value_tree_, each.cell, arena));
  }
}

// One pass does what read_side_tree() would, unless the column has large values too.
[[gnu::flatten]] bool RowReader::try_read_apart(const Slot slot, ColumnPosition position,
                                                std::span<const txn::Entry> entries,
                                                SideScan& sides, Arena& arena, Value* out) {
  if (std::ranges::any_of(entries, [&](const txn::Entry& entry) {
        const Cell cell = slot.load_variable(entry.value.data());
        return cell.large && !is_apart(cell);
      })) {
    return false;
  }
  for (const txn::Entry& entry : entries) {
    if (slot.load_variable(entry.value.data()).large) {
      const std::optional<std::string_view> side = sides.find(entry.key);
      *out = slot.storage.decode(
          arena.copy(side_value(side ? *side : throw missing_side_entry(), position)));
    }
    ++out;
  }
  return true;
}

// The slot is a copy so that it stays in registers across the stores to `out`.
[[gnu::flatten]] void RowReader::read_column(const Slot slot, std::span<const txn::Entry> entries,
                                             Value* out) {
  const auto read_each = [&](const auto& read) {
    for (const txn::Entry& entry : entries) {
      *out++ = read(entry);
    }
  };
  if (slot.place == Slot::Place::kFixed) {
    slot.storage.with_loader([&](const auto& load_fixed) {
      read_each([&](const txn::Entry& entry) {
        const char* row = entry.value.data();
        return slot.is_null(row) ? Value::null() : load_fixed(row + slot.offset);
      });
    });
  } else if (slot.place == Slot::Place::kKey) {
    read_each([&](const txn::Entry& entry) { return slot.load_key(entry.key.data()); });
  } else if (slot.place == Slot::Place::kVariable &&
             slot.storage.kind() == types::StorageKind::kBytes) {
    bool any_large = false;
    read_each([&](const txn::Entry& entry) {
      const Cell cell = slot.load_variable(entry.value.data());
      any_large |= cell.large;
      return cell.value;
    });
    has_left_some_out_ |= any_large && !skips_side_tree_;
  } else {
    read_each([&](const txn::Entry& entry) { return read_value(slot, entry); });
  }
}

void RowReader::read_batch(std::span<const txn::Entry> entries, LargeValueSource source,
                           Arena& arena, std::span<Value* const> out) {
  if (columns_.empty()) {
    return;
  }
  bool lacks_some = false;
  std::optional<std::size_t> only_lacking;  // A column, if the rows also have one layout.
  // Each run of rows with one layout is decoded a column at a time.
  for (std::size_t first = 0, end = 0; first < entries.size(); first = end) {
    const RowLayout& layout = layouts_.of(entries[first].value);
    end = layouts_.newest().version == 0 ? entries.size() : first + 1;
    while (end < entries.size() && layout_version_of(entries[end].value) == layout.version) {
      ++end;
    }
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      read_column(layout.slots[columns_[i]], entries.subspan(first, end - first), out[i] + first);
      if (std::exchange(has_left_some_out_, false)) {
        const bool is_only = !std::exchange(lacks_some, true) && end - first == entries.size();
        only_lacking = is_only ? std::optional(i) : std::nullopt;
      }
    }
  }
  if (only_lacking && source.scan() != nullptr) {
    const ColumnPosition position = columns_[*only_lacking];
    has_read_side_tree_ = true;
    if (try_read_apart(layouts_.of(entries.front().value).slots[position], position, entries,
                       *source.scan(), arena, out[*only_lacking])) {
      return;
    }
  }
  if (lacks_some) {
    read_side_tree(entries, source, arena,
                   [&](std::size_t row, std::size_t i) -> Value& { return out[i][row]; });
  }
}

void RowReader::read_run(tree::ColumnRun& run, std::size_t rows,
                         std::span<const std::uint16_t> picked, std::span<Value* const> out) {
  const std::size_t count = picked.empty() ? rows : picked.size();
  const auto keep_picked = [&](std::vector<std::uint64_t>& words) {
    std::ranges::transform(picked, words.begin(), [&](std::size_t row) { return words[row]; });
    return std::span<const std::uint64_t>(words.data(), count);
  };
  const auto read_words = [&](std::size_t offset, std::size_t bytes, auto& words) {
    words.resize(std::max(words.size(), rows));
    run.read_values(offset, bytes, {words.data(), rows});
    return keep_picked(words);
  };
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    Slot slot = layouts_.newest().slots[columns_[i]];
    const std::span values(out[i], count);
    const auto convert = [&](std::span<const std::uint64_t> words, const auto& load_value) {
      std::ranges::transform(words, values.begin(), [&](const std::uint64_t& word) {
        return load_value(reinterpret_cast<const char*>(&word));
      });
    };
    if (slot.place == Slot::Place::kAbsent) {
      std::ranges::fill(values, slot.missing);
      continue;
    }
    if (slot.place == Slot::Place::kKey) {
      words_.resize(std::max(words_.size(), rows));
      run.read_keys(std::exchange(slot.offset, 0), {words_.data(), rows});
      convert(keep_picked(words_), [&](const char* word) { return slot.load_key(word); });
      continue;
    }
    bool needs_decoding = false;
    if (slot.place == Slot::Place::kFixed) {
      const auto words = read_words(slot.offset, slot.storage.width(), words_);
      slot.storage.with_loader([&](const auto& load_value) { convert(words, load_value); });
    } else {
      constexpr std::size_t kEndBytes = sizeof(Slot::kLargeFlag);
      const char* const* stored = run.read_variable(rows, picked);
      const auto ends = read_words(slot.offset, kEndBytes, words_);
      const std::uint64_t* starts =
          slot.start == 0 ? read_words(slot.offset - kEndBytes, kEndBytes, starts_).data()
                          : nullptr;
      for (std::size_t row = 0; row < count; ++row) {
        const char* bytes = stored[picked.empty() ? row : picked[row]];
        values[row] = Value::of_bytes(
            {bytes + (starts != nullptr ? starts[row] & tree::Wanted::kEndMask : slot.start),
             bytes + (ends[row] & tree::Wanted::kEndMask)});
      }
      needs_decoding = slot.storage.kind() != types::StorageKind::kBytes;
    }
    if (run.may_have_bits(slot.null_byte, slot.null_mask)) {
      const auto nulls = read_words(slot.null_byte, 1, starts_);
      for (std::size_t row = 0; row < count; ++row) {
        values[row] = (nulls[row] & slot.null_mask) != 0 ? Value::null() : values[row];
      }
    }
    for (std::size_t row = 0; needs_decoding && row < count; ++row) {
      values[row] =
          values[row].is_null() ? values[row] : slot.storage.decode(values[row].as_bytes());
    }
  }
}

void RowReader::read(const txn::Entry& entry, LargeValueSource source, Arena& arena, Value* out) {
  const RowLayout& layout = layouts_.of(entry.value);
  for (Value* next = out; const ColumnPosition position : columns_) {
    *next++ = read_value(layout.slots[position], entry);
  }
  if (has_left_some_out_) [[unlikely]] {
    read_side_tree({&entry, 1}, source, arena,
                   [&](std::size_t, std::size_t i) -> Value& { return out[i]; });
  }
}

void RowReader::read_row(const txn::Entry& entry, LargeValueSource source, Arena& arena,
                         std::span<Value> row) {
  const RowLayout& layout = layouts_.of(entry.value);
  for (const ColumnPosition position : columns_) {
    const Slot& slot = layout.slots[position];
    if (slot.place == Slot::Place::kFixed && slot.storage.kind() == types::StorageKind::kWord &&
        !slot.is_null(entry.value.data())) {  // The general way goes through the stack, and stalls.
      row[position] = Value::of_int(load<std::int64_t>(entry.value.data() + slot.offset));
    } else {
      row[position] = read_value(slot, entry);
    }
  }
  if (has_left_some_out_) [[unlikely]] {
    read_side_tree({&entry, 1}, source, arena,
                   [&](std::size_t, std::size_t i) -> Value& { return row[columns_[i]]; });
  }
}

txn::View read_key_shared(txn::Transaction& transaction, const Table& table, std::string_view key,
                          std::string& value) {
  txn::View view = transaction.newest_view();
  const bool found = view.of(table.tree).read(key, value);
  CHECK(found, "a locked row of table {} is gone", table.oid);
  return view;
}

}  // namespace baton::catalog
