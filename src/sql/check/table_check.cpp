#include "sql/check/table_check.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "catalog/index_entries.h"
#include "sql/ddl/row_cursor.h"
#include "tree/check.h"
#include "txn/core.h"

namespace baton::sql::check {
namespace {

using catalog::Index;
using catalog::Table;

constexpr std::size_t kBatchEntries = 256;
constexpr std::size_t kShownKeyBytes = 32;

std::string shown(std::string_view key) {
  const std::span bytes(reinterpret_cast<const std::uint8_t*>(key.data()),
                        std::min(key.size(), kShownKeyBytes));
  return fmt::format("{:02x}{}", fmt::join(bytes, ""), key.size() > kShownKeyBytes ? "..." : "");
}

std::uint64_t hash_of(const txn::Entry& entry) {
  return XXH3_64bits_withSeed(entry.value.data(), entry.value.size(),
                              XXH3_64bits(entry.key.data(), entry.key.size()));
}

// Checks one secondary index against rows that it is shown.
class IndexCheck {
 public:
  IndexCheck(const Subject& subject, const Table& table, const Index& index,
             catalog::ExpressionCompiler& compiler)
      : subject_(subject), table_(table), index_(index), entries_(table, index, compiler) {}

  void expect(std::span<const types::Value> row, std::string_view row_key, Arena& arena) {
    if (const auto entry = entries_.entry_of(row, row_key, arena, buffer_)) {
      difference_ += hash_of(*entry);
    }
  }

  void finish() {
    each_entry([&](const txn::Entry& entry) { difference_ -= hash_of(entry); });
    if (difference_ != 0) {
      find_missing_entries();
      find_stray_entries();
    }
  }

 private:
  template <typename Visit>
  void each_entry(Visit visit) {
    txn::Scan scan(subject_.view, index_.tree, {}, txn::Direction::kForward);
    for (auto batch = scan.next(kBatchEntries); !batch.empty(); batch = scan.next(kBatchEntries)) {
      std::ranges::for_each(batch, visit);
    }
  }

  void report(std::string_view what, std::string_view key) {
    subject_.findings.add(fmt::format("index \"{}\": {} {}", index_.name, what, shown(key)));
  }

  void find_missing_entries() {
    for (ddl::RowCursor rows(subject_.view, table_, index_.uses); rows.next();) {
      const auto entry = entries_.entry_of(rows.decode(), rows.entry().key, rows.arena(), buffer_);
      if (entry &&
          (!subject_.view.read(index_.tree, entry->key, found_) || found_ != entry->value)) {
        report("no entry leads to the row with key", rows.entry().key);
      }
    }
  }

  void find_stray_entries() {
    catalog::RowReader reader(table_, index_.uses);
    std::vector<types::Value> row(table_.columns.size());
    Arena arena;
    each_entry([&](const txn::Entry& entry) {
      const std::string_view row_key = catalog::row_key_of(index_, entry);
      if (!subject_.view.read(table_.tree, row_key, found_)) {
        return report("an entry leads to no row, with key", row_key);
      }
      arena.reset();
      reader.read_row({row_key, found_}, subject_.view, arena, row);
      const auto right = entries_.entry_of(row, row_key, arena, buffer_);
      if (!right || right->key != entry.key || right->value != entry.value) {
        report("an entry does not match the row with key", row_key);
      }
    });
  }

  const Subject& subject_;
  const Table& table_;
  const Index& index_;
  catalog::IndexEntries entries_;
  std::uint64_t difference_ = 0;
  std::string buffer_;
  std::string found_;
};

// Reads every column, large values included. Returns whether it could.
bool check_rows(const Subject& subject, const Table& table, std::deque<IndexCheck>& indexes) {
  const std::vector<catalog::ColumnPosition> columns = table.live_columns();
  bool readable = true;
  for (ddl::RowCursor rows(subject.view, table, columns); rows.next();) {
    const auto report = [&](std::string_view what) {
      subject.findings.add(fmt::format("the row with key {} {}", shown(rows.entry().key), what));
    };
    try {
      const std::span<const types::Value> row = rows.decode();
      for (const catalog::ColumnPosition column : columns) {
        if (table.columns[column].not_null && row[column].is_null()) {
          report(fmt::format("has NULL in \"{}\"", table.columns[column].name));
        }
      }
      for (IndexCheck& index : indexes) {
        index.expect(row, rows.entry().key, rows.arena());
      }
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDataCorrupted) {
        throw;
      }
      report("cannot be read: " + error.message);
      readable = false;
    }
  }
  return readable;
}

}  // namespace

bool check_structure(const Subject& subject, TreeId tree, std::string_view name) {
  if (txn::is_private(tree)) {
    return true;  // Only its leaves reach a disk, and reading the rows checks those.
  }
  const std::size_t before = subject.findings.count();
  tree::check_tree(subject.store.core().forest, tree, [&](const std::string& damage) {
    // A read throws if the pin has been revoked, in which case the tree may simply be gone.
    std::string unused;
    subject.view.read(txn::kCatalogTree, "", unused);
    subject.findings.add(fmt::format("{}: {}", name, damage));
  });
  return subject.findings.count() == before;
}

void check_table(const Subject& subject, const Table& table,
                 catalog::ExpressionCompiler& compiler) {
  bool sound = check_structure(subject, table.tree, "rows");
  if (table.large_value_tree != TreeId{}) {
    sound = check_structure(subject, table.large_value_tree, "large values") && sound;
  }
  std::deque<IndexCheck> indexes;
  for (const Index& index : table.indexes) {
    if (!index.is_primary() && index.readable &&
        check_structure(subject, index.tree, fmt::format("index \"{}\"", index.name))) {
      indexes.emplace_back(subject, table, index, compiler);
    }
  }
  if (sound && check_rows(subject, table, indexes)) {
    std::ranges::for_each(indexes, &IndexCheck::finish);
  }
}

}  // namespace baton::sql::check
