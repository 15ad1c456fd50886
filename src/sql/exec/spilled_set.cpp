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
  std::vector<std::string> unwritten;
  std::size_t unwritten_bytes = 0;
  const auto write = [&] {
    std::uint64_t offset =
        file_.append(std::vector<std::string_view>(unwritten.begin(), unwritten.end()));
    for (auto block = blocks_.end() - std::ssize(unwritten); const std::string& keys : unwritten) {
      (block++)->extent = {offset, keys.size()};
      offset += SpillFile::stored_bytes(1, keys.size());
    }
    unwritten.clear();
    unwritten_bytes = 0;
  };
  std::size_t held = 0;
  while (const std::optional<txn::Entry> entry = sorter_->next()) {
    if (unwritten.empty() ||
        unwritten.back().size() >=
            std::max(kSetBlockBytes, kBlockToFirstKey * blocks_.back().first_key.size())) {
      if (unwritten_bytes >= kWriteBytes) {
        write();
      }
      unwritten.emplace_back();
      blocks_.push_back({std::string(entry->key), {}});
      memory_.require(held += sizeof(Block) + entry->key.size());
    }
    ByteWriter(unwritten.back()).sized(entry->key);
    unwritten_bytes += entry->key.size() + 1;
  }
  write();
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
