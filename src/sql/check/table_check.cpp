#include "sql/check/table_check.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include "base/error.h"
#include "catalog/index_entries.h"
#include "catalog/named_objects.h"
#include "catalog/side_move.h"
#include "runtime/heap.h"
#include "runtime/idle_workers.h"
#include "runtime/progress.h"
#include "sql/check/leaves_read.h"
#include "sql/ddl/row_cursor.h"
#include "sql/exec/crew.h"
#include "tree/check.h"
#include "tree/forest.h"
#include "txn/store.h"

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

// A read throws if the pin has been revoked, in which case the tree may simply be gone.
void report_damage(const Subject& subject, std::string_view name, const std::string& damage) {
  std::string unused;
  subject.view.of(txn::kCatalogTree).read("", unused);
  subject.findings.add(fmt::format("{}: {}", name, damage));
}

txn::Scan scan_of(const Subject& subject, TreeId tree) {
  return {subject.view.of(tree), {}, txn::Direction::kForward};
}

template <typename Visit>
void each_entry(txn::Scan& scan, Visit visit) {
  for (auto batch = scan.next(kBatchEntries); !batch.empty(); batch = scan.next(kBatchEntries)) {
    std::ranges::for_each(batch, visit);
  }
}

// The longer a list of leaves, the closer they lie on the disk.
std::size_t room_for_a_list() {
  constexpr std::int64_t kLeastBytes = 64 << 10;
  const runtime::heap::Usage heap = runtime::heap::usage();
  return std::max((heap.limit - heap.used) / 8, kLeastBytes);
}

struct TreePass {
  TreeId tree;
  std::string name;
  std::string_view phase;
  catalog::Oid relation = catalog::kNoOid;
  bool is_shared = true;  // With idle workers. Then the calls overlap, and have no session.
};

// Starts the scan on each sound leaf of one piece of a tree, and has it read to its end.
using ScanPiece = absl::FunctionRef<void(txn::Scan&, absl::FunctionRef<void()> read)>;

// Returns whether all leaves were sound.
bool go_through(const Subject& subject, const TreePass& pass,
                absl::FunctionRef<void(ScanPiece)> check_piece) {
  if (txn::is_private(pass.tree)) {
    // Only its leaves reach a disk, and reading the rows checks those.
    check_piece([](txn::Scan&, auto read) { read(); });
    return true;
  }
  tree::Forest& forest = subject.store.forest();
  runtime::Progress progress(
      {pass.phase, "pages", tree::count_leaves(forest, pass.tree), pass.relation});
  std::atomic<bool> are_all_sound = true;
  const auto on_read = [read = LeavesRead::so_far()](PageId leaf, bool is_sound) {
    read->note(leaf, is_sound);
  };
  const auto report = [&](const std::string& damage) {
    are_all_sound = false;
    report_damage(subject, pass.name, damage);
  };
  for (std::optional<std::string> from = ""; from;) {
    const tree::LeafList leaves(forest, subject.store.storage().local(), pass.tree, *from,
                                room_for_a_list());
    const auto do_piece = [&](std::size_t piece) {
      check_piece([&](txn::Scan& scan, auto read) {
        const auto visit = [&](const tree::PageBuffer& leaf, const tree::Fences& keys) {
          scan.restart_in(leaf, {keys.lower, keys.upper});
          read();
        };
        progress.add(leaves.check_piece(piece, report, on_read, visit));
      });
      return true;
    };
    exec::Crew(pass.is_shared ? runtime::worker_count() : 0).run(0, leaves.pieces(), do_piece);
    from = leaves.end();
  }
  return are_all_sound;
}

// Checks one secondary index against the sum of the entries that its rows should have.
class IndexCheck {
 public:
  IndexCheck(const Subject& subject, const Table& table, const Index& index,
             catalog::ExpressionCompiler& compiler)
      : subject_(subject), table_(table), index_(index), entries_(table, index, compiler) {}

  // Without a sum, only its structure.
  void run(std::optional<std::uint64_t> expected) {
    std::atomic<std::uint64_t> found = 0;
    const TreePass pass{index_.tree, fmt::format("index \"{}\"", index_.name), "checking entries",
                        index_.oid};
    const bool is_sound = go_through(subject_, pass, [&](ScanPiece scan_piece) {
      std::uint64_t sum = 0;
      txn::Scan scan = scan_of(subject_, index_.tree);
      scan_piece(scan,
                 [&] { each_entry(scan, [&](const auto& entry) { sum += hash_of(entry); }); });
      found += sum;
    });
    if (is_sound && expected && found != *expected) {
      find_missing_entries();
      find_stray_entries();
    }
  }

 private:
  void report(std::string_view what, std::string_view key) {
    subject_.findings.add(fmt::format("index \"{}\": {} {}", index_.name, what, shown(key)));
  }

  void find_missing_entries() {
    for (ddl::RowCursor rows(subject_.view, table_, index_.uses); rows.next();) {
      entries_.for_each_entry(
          rows.decode(), rows.entry().key, rows.arena(), buffer_, [&](const txn::Entry& entry) {
            if (!subject_.view.of(index_.tree).read(entry.key, found_) || found_ != entry.value) {
              report("no entry leads to the row with key", rows.entry().key);
            }
          });
    }
  }

  void find_stray_entries() {
    catalog::RowReader reader(table_, index_.uses);
    std::vector<types::Value> row(table_.columns.size());
    Arena arena;
    txn::Scan scan = scan_of(subject_, index_.tree);
    each_entry(scan, [&](const txn::Entry& entry) {
      const std::string_view row_key = catalog::row_key_of(index_, entry);
      if (!subject_.view.of(table_.tree).read(row_key, found_)) {
        return report("an entry leads to no row, with key", row_key);
      }
      arena.reset();
      reader.read_row({row_key, found_}, subject_.view, arena, row);
      bool matches = false;
      entries_.for_each_entry(row, row_key, arena, buffer_, [&](const txn::Entry& right) {
        matches |= right.key == entry.key && right.value == entry.value;
      });
      if (!matches) {
        report("an entry does not match the row with key", row_key);
      }
    });
  }

  const Subject& subject_;
  const Table& table_;
  const Index& index_;
  catalog::IndexEntries entries_;
  std::string buffer_;
  std::string found_;
};

// Reading a row finds a side entry that is missing. This finds those that no row has a cell for.
class SideCheck {
 public:
  SideCheck(const Subject& subject, const Table& table) : subject_(subject), table_(table) {}

  // Returns whether the side tree's structure is sound.
  bool count_entries() {
    return go_through(subject_, {table_.large_value_tree, "large values", "checking a tree"},
                      [&](ScanPiece scan_piece) {
                        std::int64_t count = 0;
                        txn::Scan scan = scan_of(subject_, table_.large_value_tree);
                        scan_piece(scan, [&] {
                          each_entry(scan, [&](const txn::Entry& entry) {
                            count += entry.key > catalog::kSideKeyPrefix ? 1 : 0;
                          });
                        });
                        without_row_ += count;
                      });
  }
  void count_rows(std::int64_t with_entry) { without_row_ -= with_entry; }

  // Once every row has been read and counted.
  void find_stray_entries() const {
    if (without_row_ == 0 || catalog::is_being_moved(subject_.view, table_)) {
      return;
    }
    catalog::RowLayouts layouts(table_);
    std::string row;
    txn::Scan scan(subject_.view.of(table_.large_value_tree), {catalog::side_key({"\0", 1})},
                   txn::Direction::kForward);
    each_entry(scan, [&](const txn::Entry& entry) {
      const std::string_view key = entry.key.substr(catalog::kSideKeyPrefix.size());
      if (!subject_.view.of(table_.tree).read(key, row) ||
          !catalog::has_side_entry(layouts.of(row), row)) {
        subject_.findings.add("values are kept apart for no row, with key " + shown(key));
      }
    });
  }

 private:
  const Subject& subject_;
  const Table& table_;
  std::atomic<std::int64_t> without_row_ = 0;
};

struct IndexSum {
  explicit IndexSum(const Index& index) : index(index) {}

  const Index& index;
  std::atomic<std::uint64_t> expected = 0;
};

// Reads every column, large values included. Returns whether it could.
bool check_rows(const Subject& subject, const Table& table, ScanPiece scan_piece,
                catalog::ExpressionCompiler& compiler, std::deque<IndexSum>& indexes,
                SideCheck& sides) {
  const std::vector<catalog::ColumnPosition> columns = table.live_columns();
  std::deque<catalog::IndexEntries> entries;
  for (const IndexSum& each : indexes) {
    entries.emplace_back(table, each.index, compiler);
  }
  std::vector<std::uint64_t> sums(indexes.size());
  std::string buffer;
  bool readable = true;
  catalog::RowLayouts layouts(table);
  std::int64_t with_side_entry = 0;
  ddl::RowCursor rows(subject.view, table, columns);
  const auto check_row = [&] {
    const auto report = [&](std::string_view what) {
      subject.findings.add(fmt::format("the row with key {} {}", shown(rows.entry().key), what));
    };
    try {
      const std::span<const types::Value> row = rows.decode();
      const std::string_view stored = rows.entry().value;
      with_side_entry += catalog::has_side_entry(layouts.of(stored), stored) ? 1 : 0;
      for (const catalog::ColumnPosition column : columns) {
        if (row[column].is_null() && table.columns[column].not_null) {
          report(fmt::format("has NULL in \"{}\"", table.columns[column].name));
        }
      }
      for (std::size_t each = 0; each < sums.size(); ++each) {
        entries[each].for_each_entry(
            row, rows.entry().key, rows.arena(), buffer,
            [&](const txn::Entry& entry) { sums[each] += hash_of(entry); });
      }
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDataCorrupted) {
        throw;
      }
      report("cannot be read: " + error.message);
      readable = false;
    }
  };
  scan_piece(rows.scan(), [&] {
    while (rows.next()) {
      check_row();
    }
  });
  for (std::size_t each = 0; each < sums.size(); ++each) {
    indexes[each].expected += sums[each];
  }
  sides.count_rows(with_side_entry);
  return readable;
}

}  // namespace

bool check_structure(const Subject& subject, TreeId tree, std::string_view name) {
  return go_through(subject, {tree, std::string(name), "checking a tree"},
                    [&](ScanPiece scan_piece) {
                      txn::Scan scan = scan_of(subject, tree);
                      scan_piece(scan, [] {});
                    });
}

std::uint64_t digest_of(const txn::View& view, TreeId tree, const txn::KeyRange& range) {
  txn::Scan scan(view.of(tree), range, txn::Direction::kForward);
  scan.only_read();
  std::uint64_t sum = 0;
  each_entry(scan, [&](const txn::Entry& entry) { sum += hash_of(entry); });
  return sum;
}

std::uint64_t digest_of(const txn::View& view, const Table& table) {
  txn::Scan scan(view.of(table.tree), {}, txn::Direction::kForward);
  scan.only_read();
  catalog::SideScan sides(view, table, txn::Direction::kForward);
  catalog::RowLayouts layouts(table);
  std::uint64_t sum = 0;
  each_entry(scan, [&](const txn::Entry& row) {
    const catalog::RowLayout& layout = layouts.of(row.value);
    const auto side =
        catalog::has_side_entry(layout, row.value) ? sides.find(row.key) : std::nullopt;
    sum += side ? hash_of({row.key, catalog::with_values_inline(layout, row.value, *side)})
                : hash_of(row);
  });
  return sum + (table.large_value_tree == TreeId{}
                    ? 0
                    : digest_of(view, table.large_value_tree, {"", catalog::kSideKeyPrefix}));
}

void check_table(const Subject& subject, const Table& table,
                 catalog::ExpressionCompiler& compiler) {
  SideCheck sides(subject, table);
  const bool has_sound_values = table.large_value_tree == TreeId{} || sides.count_entries();
  TreePass pass{table.tree, "rows", "checking rows", table.oid};
  std::deque<IndexSum> indexes;
  for (const Index& index : table.indexes) {
    if (!index.is_primary() && index.readable) {
      indexes.emplace_back(index);
      pass.is_shared = pass.is_shared && !catalog::calls_routines(index);
    }
  }
  std::atomic<bool> has_all_rows = has_sound_values;
  const auto check_piece = [&](ScanPiece scan_piece) {
    if (!check_rows(subject, table, scan_piece, compiler, indexes, sides)) {
      has_all_rows = false;
    }
  };
  const bool is_sound = has_sound_values ? go_through(subject, pass, check_piece)
                                         : check_structure(subject, table.tree, pass.name);
  if (is_sound && has_all_rows) {
    sides.find_stray_entries();
  }
  for (const IndexSum& each : indexes) {
    IndexCheck(subject, table, each.index, compiler)
        .run(is_sound && has_all_rows ? std::optional(each.expected.load()) : std::nullopt);
  }
}

}  // namespace baton::sql::check
