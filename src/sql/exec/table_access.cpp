#include "sql/exec/table_access.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "catalog/keys.h"

namespace baton::sql::exec {

const catalog::Table& holder_of(Value row, const catalog::Table& scanned, const plan::Plan& plan) {
  return scanned.partitioning ? plan.catalog->table(load<catalog::Oid>(row.as_bytes().data()))
                              : scanned;
}

std::vector<ColumnId> table_columns(const bound::Scan& table, const bound::ColumnSet& columns) {
  std::vector<ColumnId> found;
  std::ranges::copy_if(table.columns, std::back_inserter(found),
                       [&](ColumnId id) { return columns.contains(id); });
  if (columns.contains(table.row)) {
    found.push_back(table.row);
  }
  return found;
}

std::vector<catalog::ColumnPosition> column_positions(Layout table, std::span<const ColumnId> ids) {
  const std::vector<std::size_t> positions = positions_of(table, ids);
  return {positions.begin(), positions.end()};
}

EntryDecoder::EntryDecoder(const plan::TableScan& scan, std::vector<ColumnId> columns,
                           const State& state)
    : columns_(std::move(columns)),
      with_row_(!columns_.empty() && columns_.back() == scan.table->row),
      table_(*scan.table->table),
      index_(scan.index),
      direction_(scan.direction) {
  if (with_row_ && state.plan->statement.hashes_rows) {
    hashed_layouts_ = std::make_unique<catalog::RowLayouts>(table_);
  }
  const bound::Scan& table = *scan.table;
  const Layout stored = layout().first(columns_.size() - (with_row_ ? 1 : 0));
  if (!scan.index_only) {
    if (!stored.empty()) {
      reader_.emplace(*table.table, column_positions(table.columns, stored));
    }
    return;
  }
  const auto number_of = [&](catalog::ColumnPosition column) -> std::optional<std::size_t> {
    const auto found = std::ranges::find(stored, table.columns[column]);
    return found != stored.end() ? std::optional(found - stored.begin()) : std::nullopt;
  };
  if (index_->stores_included) {
    std::ranges::transform(index_->included, std::back_inserter(included_), number_of);
  }
  while (!included_.empty() && !included_.back()) {
    included_.pop_back();
  }
  for (const catalog::IndexPart& part : index_->parts) {
    const types::KeyColumn codec = catalog::key_column(part);
    key_parts_.push_back(
        {codec, part.column && codec.reversible() ? number_of(*part.column) : std::nullopt});
  }
  while (!key_parts_.empty() && !key_parts_.back().column) {
    key_parts_.pop_back();
  }
}

bool EntryDecoder::add_wanted(tree::Wanted& wanted) const {
  if (reader_) {
    reader_->add_wanted(wanted);
  }
  return !with_row_;
}

void EntryDecoder::follow(const txn::View& view, const txn::KeyRange& range) {
  if (hashed_layouts_ || (reader_ && reader_->has_variable_columns())) {
    (sides_ ? *sides_ : sides_.emplace(view, table_, direction_)).restart(range);
  }
}

void EntryDecoder::skip_side_tree() {
  if (reader_) {
    reader_->skip_side_tree();
  }
}

void EntryDecoder::decode(std::span<const txn::Entry> entries, std::size_t scanned,
                          const txn::View& view, Arena& arena, std::span<Value* const> out) {
  constexpr std::size_t kScannedForLookup = 16;
  const auto source = sides_ && entries.size() * kScannedForLookup >= scanned
                          ? catalog::LargeValueSource(*sides_)
                          : view;
  if (reader_) {
    reader_->read_batch(entries, source, arena, out.first(columns_.size() - (with_row_ ? 1 : 0)));
  } else if (!key_parts_.empty()) {
    decode_keys(entries, arena, out);
  }
  if (!included_.empty()) {
    decode_included(entries, view, arena, out);
  }
  for (std::size_t row = 0; with_row_ && row < entries.size(); ++row) {
    out[columns_.size() - 1][row] =
        hashed_layouts_ ? pack_hashed_row(table_, *hashed_layouts_, entries[row], source, arena)
                        : bound::pack_entry(table_.oid, entries[row], arena);
  }
}

Value pack_hashed_row(const catalog::Table& table, catalog::RowLayouts& layouts,
                      const txn::Entry& entry, catalog::LargeValueSource source, Arena& arena) {
  const catalog::RowLayout& layout = layouts.of(entry.value);
  if (!catalog::has_side_entry(layout, entry.value)) {
    return bound::pack_entry(table.oid, entry, arena);
  }
  const std::string whole = catalog::with_values_inline(
      layout, entry.value, source.read_side(table.large_value_tree, entry.key, arena));
  const Value with_values = bound::pack_entry(table.oid, {entry.key, whole}, arena);
  return bound::pack_entry(table.oid, entry, arena, bound::hash_of_row(with_values));
}

void EntryDecoder::decode_keys(std::span<const txn::Entry> entries, Arena& arena,
                               std::span<Value* const> out) {
  for (std::size_t row = 0; row < entries.size(); ++row) {
    std::string_view key = entries[row].key;
    for (const KeyPart& part : key_parts_) {
      if (part.column) {
        out[*part.column][row] = part.codec.take(key, arena);
      } else {
        part.codec.skip(key);
      }
    }
  }
}

void EntryDecoder::decode_included(std::span<const txn::Entry> entries, const txn::View& view,
                                   Arena& arena, std::span<Value* const> out) {
  for (std::size_t row = 0; row < entries.size(); ++row) {
    if (ByteReader values(catalog::included_in(entries[row])); !values.done()) [[likely]] {
      for (const std::optional<std::size_t> column : included_) {
        if (const Value value = types::unpack_value(values); column) {
          out[*column][row] = value;
        }
      }
      continue;
    }
    if (!reader_of_included_) {
      reader_of_included_ = std::make_unique<catalog::RowReader>(
          table_, std::span(index_->included).first(included_.size()));
    }
    RowFetcher fetcher(table_, *index_);
    const txn::Entry found = fetcher.rows_of(entries.subspan(row, 1), view, arena).front();
    const std::span<Value> values = arena.allocate_array<Value>(included_.size());
    reader_of_included_->read({found.key, arena.copy(found.value)}, view, arena, values.data());
    for (std::size_t i = 0; i < included_.size(); ++i) {
      if (included_[i]) {
        out[*included_[i]][row] = values[i];
      }
    }
  }
}

void RowFetcher::add_key(std::span<const Value> parts, RowIndex label, Arena& arena) {
  labels_.resize(keys_.size());
  key_.clear();
  catalog::append_key(index_, parts, key_);
  if (key_.size() > txn::kMaxKeyBytes) {  // No entry has such a key.
    key_ = std::string();
    return;
  }
  keys_.push_back(arena.copy(key_));
  labels_.push_back(label);
}

void RowFetcher::read_keys(TreeId tree, const txn::View& view, Arena& arena) {
  values_.resize(keys_.size());
  if (keys_.size() != 1) {
    view.of(tree).for_use(use_).read_many(keys_, arena, values_);
  } else if (std::string& value = tree == index_.tree ? index_value_ : row_value_;
             view.of(tree).for_use(use_).read(keys_[0], value)) {
    values_[0] = value;
  } else {
    values_[0].reset();
  }
  entries_.clear();
}

std::span<const txn::Entry> RowFetcher::fetch_queued(const txn::View& view, Arena& arena) {
  read_keys(index_.tree, view, arena);
  for (std::size_t i = 0; i < keys_.size(); ++i) {
    if (values_[i]) {
      labels_[entries_.size()] = labels_[i];
      entries_.push_back({keys_[i], *values_[i]});
    }
  }
  labels_.resize(entries_.size());
  keys_.clear();
  return index_.is_primary() ? std::span<const txn::Entry>(entries_)
                             : rows_of(entries_, view, arena);
}

std::span<const txn::Entry> RowFetcher::rows_of(std::span<const txn::Entry> entries,
                                                const txn::View& view, Arena& arena) {
  keys_.reserve(entries.size());
  entries_.reserve(entries.size());
  for (const txn::Entry& entry : entries) {
    keys_.push_back(catalog::row_key_of(index_, entry));
  }
  read_keys(table_.tree, view, arena);
  for (std::size_t i = 0; i < keys_.size(); ++i) {
    if (!values_[i]) {
      throw SqlError(sqlstate::kIndexCorrupted, "index \"{}\" has an entry for a missing row",
                     index_.name);
    }
    entries_.push_back({keys_[i], *values_[i]});
  }
  keys_.clear();
  return entries_;
}

}  // namespace baton::sql::exec
