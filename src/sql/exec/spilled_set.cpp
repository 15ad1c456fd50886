#include "sql/exec/spilled_set.h"

#include <algorithm>

#include "base/bytes.h"
#include "types/ordering.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kSetBlockBytes = 2 << 10;
constexpr std::size_t kBlockToFirstKey = 64;  // So that long keys still leave few blocks.
constexpr std::size_t kWriteBytes = 128 << 10;

bool holds(std::string_view block, std::string_view key) {
  for (ByteReader in(block); !in.done();) {
    if (const int order = in.sized().compare(key); order >= 0) {
      return order == 0;
    }
  }
  return false;
}

}  // namespace

SpilledSet::SpilledSet(Workspace& workspace, std::span<const types::Type> types)
    : sorter_(std::in_place, workspace),
      file_(workspace),
      memory_(workspace),
      with_nulls_(std::in_place, types),
      nulls_memory_(workspace) {
  for (const types::Type type : types) {
    columns_.emplace_back(type.id, types::KeyColumn::Options{});
  }
}

std::optional<std::string> SpilledSet::key_of(const Batch& rows, std::size_t row) const {
  std::string key;
  for (std::size_t part = 0; part < columns_.size(); ++part) {
    if (rows.columns[part][row].is_null()) {
      return std::nullopt;
    }
    columns_[part].append(rows.columns[part][row], key);
  }
  return key;
}

void SpilledSet::add(const Batch& rows) {
  std::vector<const Value*> one(columns_.size());
  for (std::size_t row = 0; row < rows.rows; ++row) {
    if (const std::optional<std::string> key = key_of(rows, row)) {
      sorter_->add(*key, {});
    } else if (with_nulls_) {
      std::transform(rows.columns, rows.columns + one.size(), one.begin(),
                     [&](const Value* column) { return column + row; });
      with_nulls_->add({1, one.data()});
    }
  }
  if (with_nulls_ && !nulls_memory_.allows(with_nulls_->bytes())) {
    with_nulls_.reset();
    nulls_memory_.release();
  }
}

void SpilledSet::finish() {
  sorter_->finish();
  std::string unwritten;
  std::uint64_t written = 0;
  std::size_t held = 0;
  while (const std::optional<txn::Entry> entry = sorter_->next()) {
    if (blocks_.empty() ||
        blocks_.back().extent.bytes >=
            std::max(kSetBlockBytes, kBlockToFirstKey * blocks_.back().first_key.size())) {
      blocks_.push_back({std::string(entry->key), {written + unwritten.size(), 0}});
      memory_.require(held += sizeof(Block) + entry->key.size());
    }
    ByteWriter(unwritten).sized(entry->key);
    blocks_.back().extent.bytes = written + unwritten.size() - blocks_.back().extent.offset;
    if (unwritten.size() >= kWriteBytes) {
      written += file_.append(std::exchange(unwritten, {})).bytes;
    }
  }
  file_.append(unwritten);
  sorter_.reset();
}

void SpilledSet::find(std::vector<std::pair<std::string, RowIndex>> keys, Value* out) const {
  std::ranges::sort(keys);
  runtime::run_blocking([&] {  // Once for all the reads.
    std::string bytes;
    auto loaded = blocks_.begin();
    for (const auto& [key, row] : keys) {
      const auto after = std::ranges::upper_bound(blocks_, key, {}, &Block::first_key);
      if (std::exchange(loaded, after) != after) {
        file_.read(std::prev(after)->extent, bytes);
      }
      if (holds(bytes, key)) {
        out[row] = Value::of_bool(true);
      }
    }
  });
  runtime::yield_point();
}

void SpilledSet::test(const Batch& rows, Value* out, bool two_valued,
                      std::vector<RowIndex>& unanswered) {
  std::fill_n(out, rows.rows, Value::of_bool(false));
  if (with_nulls_ && !two_valued) {
    with_nulls_->test(rows, out);
  }
  std::vector<std::pair<std::string, RowIndex>> keys;
  std::vector<bool> is_partial(rows.rows);
  for (std::size_t row = 0; row < rows.rows; ++row) {
    if (std::optional<std::string> key = key_of(rows, row)) {
      keys.emplace_back(*std::move(key), row);
    } else {
      is_partial[row] = true;
    }
  }
  find(std::move(keys), out);
  for (std::size_t row = 0; row < rows.rows && !two_valued; ++row) {
    if (!out[row].is_null() && !out[row].as_bool() && (is_partial[row] || !with_nulls_)) {
      unanswered.push_back(row);
    }
  }
}

}  // namespace baton::sql::exec
