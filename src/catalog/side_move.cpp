#include "catalog/side_move.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/schedule_point.h"
#include "catalog/side_choice.h"
#include "catalog/side_entry.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kMovedAtOnce = 256;
constexpr std::size_t kMostRanges = 4096;

// Works out what a stored row would be with its wide values apart.
class RowSplitter {
 public:
  RowSplitter(Manager& manager, txn::Store& store, const Table& table)
      : manager_(manager),
        store_(store),
        layouts_(table),
        choice_(table, table, SideChoice::Of::kStoredRows),
        cells_(table.columns.size()) {}

  bool can_split_any() const { return choice_.may_be_wide(txn::kMaxValueBytes); }

  // The value of the side entry that the row should get, until the next call. Empty if it should
  // get none, or has one.
  std::string_view side_of(const txn::Entry& row) {
    layout_ = &layouts_.of(row.value);
    if (!choice_.may_be_wide(row.value.size() - layout_->head_bytes) || has_cell(row.value)) {
      return {};
    }
    for (const ColumnPosition position : layout_->variable) {
      cells_[position] = layout_->slots[position].load_variable(row.value.data());
    }
    move_apart(choice_.choose(manager_, store_, *layout_, row.key, cells_, row.value.size()),
               cells_, side_);
    return side_;
  }

  // The row that side_of() last gave an entry for, without that entry's values.
  std::string_view stripped(std::string_view row, Arena& arena) const {
    char* const bytes = arena.allocate(row.size());
    std::size_t end = row.copy(bytes, layout_->head_bytes);
    for (const ColumnPosition position : layout_->variable) {
      end = layout_->slots[position].store_variable(cells_[position], bytes, end);
    }
    return {bytes, end};
  }

  bool has_cell(std::string_view row) { return has_side_entry(layouts_.of(row), row); }

 private:
  Manager& manager_;
  txn::Store& store_;
  RowLayouts layouts_;
  const RowLayout* layout_ = nullptr;
  SideChoice choice_;
  std::vector<Cell> cells_;
  std::string side_;
};

// Until `visit` returns false.
void visit_entries(const txn::TreeView& tree, const txn::KeyRange& range,
                   absl::FunctionRef<bool(const txn::Entry&)> visit) {
  txn::Scan scan(tree, range, txn::Direction::kForward);
  for (auto batch = scan.next(kMovedAtOnce); !batch.empty() && std::ranges::all_of(batch, visit);) {
    batch = scan.next(kMovedAtOnce);
  }
}

std::optional<SideMove::Keys> read_note(const txn::View& view, const Table& table) {
  std::string note;
  if (!view.of(table.large_value_tree).read(kSideKeyPrefix, note)) {
    return std::nullopt;
  }
  ByteReader in(note);
  SideMove::Keys keys{std::string(in.sized())};
  if (!in.done()) {
    keys.upper = in.sized();
  }
  return keys;
}

}  // namespace

bool is_being_moved(const txn::View& view, const Table& table) {
  return read_note(view, table).has_value();
}

std::optional<SideMove::Keys> SideMove::find_work(Manager& manager, txn::Store& store,
                                                  const txn::View& view, const Table& table) {
  constexpr std::size_t kPlaces = 32;
  constexpr int kRowsAtPlace = 8;
  constexpr std::size_t kLeastShare = 8;
  RowSplitter splitter(manager, store, table);
  if (std::optional<Keys> left = read_note(view, table);
      left || !splitter.can_split_any() || !SideChoice::is_worth_a_look(store, table)) {
    return left;
  }
  const txn::TreeView rows = view.of(table.tree);
  std::vector<std::string> cuts = rows.cut_range({}, kPlaces);
  cuts.emplace(cuts.begin());
  std::optional<Keys> keys;
  std::size_t all_bytes = 0;
  std::size_t wide_bytes = 0;
  for (std::size_t place = 0; place < cuts.size(); ++place) {
    const std::size_t wide_before = wide_bytes;
    const auto upper = place + 1 < cuts.size() ? std::optional(cuts[place + 1]) : std::nullopt;
    int left = kRowsAtPlace;
    visit_entries(rows, {cuts[place], upper}, [&](const txn::Entry& row) {
      all_bytes += row.value.size();
      wide_bytes += splitter.side_of(row).size();
      return --left > 0;
    });
    if (wide_bytes != wide_before) {
      keys = Keys{keys ? keys->lower : cuts[place - (place > 0 ? 1 : 0)], upper};
    }
  }
  return wide_bytes * kLeastShare >= all_bytes ? keys : std::nullopt;
}

SideMove::SideMove(Manager& manager, txn::Store& store, const Table& table, Keys keys,
                   std::size_t range_bytes)
    : manager_(manager),
      store_(store),
      table_(table.oid),
      tree_(table.tree),
      range_bytes_(range_bytes),
      uncopied_(std::move(keys)),
      upper_(uncopied_->upper) {}

struct SideMove::Work {
  txn::TreeView rows() const { return view.of(table.tree); }
  txn::TreeView sides() const { return view.of(table.large_value_tree); }

  txn::Transaction& transaction;
  txn::QuietChanges& changes;
  const txn::View& view;
  const Table& table;
  RowSplitter splitter;
  Arena arena;
};

// Eight moves at once then take a thirty-second of it, or one range each.
std::size_t SideMove::most_ranges_copied(std::uint64_t room) const {
  constexpr std::uint64_t kSharesInRoom = 256;
  return std::clamp<std::uint64_t>(room / kSharesInRoom / range_bytes_, room == 0 ? 0 : 1,
                                   kMostRanges);
}

SideMove::Progress SideMove::step(std::uint64_t room) {
  txn::Chore chore(store_, table_);
  txn::Transaction transaction(store_, "moving wide values");
  transaction.begin(txn::Isolation::kReadCommitted);
  {
    txn::QuietChanges changes(transaction);
    const txn::View view = transaction.newest_view();
    const CatalogPtr catalog = manager_.committed(view);
    const Table* table = catalog->find_table(table_);
    if (table == nullptr || table->tree != tree_) {
      return Progress::kEnded;
    }
    Work work{transaction, changes, view, *table, {manager_, store_, *table}};
    bool has_got_on = advance(work);
    const bool has_place = uncopied_ && ranges_.size() < kMostRanges;
    const bool copies =
        has_place && std::cmp_less(std::ranges::count(ranges_, Stage::kCopied, &Range::stage),
                                   most_ranges_copied(room));
    has_got_on |= has_place && !copies && take_up_next(work);
    const bool has_ended = !uncopied_ && ranges_.empty();
    const bool needs_transaction =
        copies || has_ended ||
        !std::ranges::all_of(ranges_, &std::optional<TxnId>::has_value, &Range::awaited);
    if (!needs_transaction || store_.refuses_writes() || !chore.try_lock(transaction) ||
        transaction.newest_schema_version() != view.schema_version()) {
      return has_got_on ? Progress::kMade : Progress::kWaiting;
    }
    if (copies) {
      copy_next(work);
    }
    write_note(work);
  }
  const TxnId id = transaction.id();
  transaction.commit();
  for (Range& range : ranges_) {
    range.awaited = range.awaited.value_or(id);
  }
  schedule_point("side_move.committed");
  return uncopied_ || !ranges_.empty() ? Progress::kMade : Progress::kEnded;
}

// It takes more than one range a stage, so that those which were held back catch up.
bool SideMove::advance(Work& work) {
  constexpr int kRangesAtStage = 2;
  std::array<int, raw(Stage::kSwept)> taken{};
  for (Range& range : ranges_) {
    if (range.stage == Stage::kSwept || !range.awaited ||
        !work.changes.is_below_floor(*range.awaited) ||
        ++taken.at(raw(range.stage)) > kRangesAtStage) {
      continue;
    }
    if (range.stage == Stage::kCopied) {
      strip(work, range.keys);
    }
    if (range.stage != Stage::kWaited || sweep(work, range.keys)) {
      range.stage = static_cast<Stage>(raw(range.stage) + 1);
    }
    range.awaited.reset();
  }
  while (!ranges_.empty() && ranges_.front().stage == Stage::kSwept) {
    ranges_.pop_front();
  }
  return taken != decltype(taken){};
}

SideMove::Keys SideMove::read_next(Work& work, std::vector<txn::Entry>& entries) {
  Keys keys = uncopied_.value();
  std::size_t bytes = 0;
  std::optional<std::string> end = upper_;
  visit_entries(work.rows(), keys.range(), [&](const txn::Entry& row) {
    if (bytes >= range_bytes_) {
      end = row.key;
      return false;
    }
    bytes += row.key.size() + row.value.size();
    ++rows_read_;
    if (const std::string_view side = work.splitter.side_of(row); !side.empty()) {
      entries.push_back({side_key(row.key, work.arena), work.arena.copy(side)});
    }
    return true;
  });
  keys.upper = std::move(end);
  return keys;
}

void SideMove::add_range(Keys keys, std::optional<TxnId> awaited) {
  uncopied_ = keys.upper != upper_ ? std::optional(Keys{keys.upper.value(), upper_}) : std::nullopt;
  ranges_.push_back({std::move(keys), Stage::kCopied, awaited});
}

void SideMove::copy_next(Work& work) {
  std::vector<txn::Entry> entries;
  add_range(read_next(work, entries), std::nullopt);
  work.changes.insert_absent(work.sides(), entries);
}

// Only a move that has left a note can have copied it. Every view sees those copies once the floor
// has passed the last ID.
bool SideMove::take_up_next(Work& work) {
  may_have_copies_ahead_ = may_have_copies_ahead_ && is_being_moved(work.view, work.table);
  if (!may_have_copies_ahead_) {
    return false;
  }
  std::vector<txn::Entry> entries;
  Keys keys = read_next(work, entries);
  std::string unused;
  may_have_copies_ahead_ =
      entries.empty() || work.sides().read(entries[entries.size() / 2].key, unused);
  if (may_have_copies_ahead_) {
    add_range(std::move(keys), work.changes.last_id());
  }
  return may_have_copies_ahead_;
}

// A settled row's entry is settled too. Whoever wrote it, other than a move, wrote the row first.
void SideMove::strip(Work& work, const Keys& keys) {
  SideScan sides(work.view, work.table, txn::Direction::kForward);
  sides.restart(keys.range());
  std::vector<txn::Entry> stripped;
  visit_entries(work.rows(), keys.range(), [&](const txn::Entry& row) {
    if (const std::string_view side = work.splitter.side_of(row);
        !side.empty() && sides.find(row.key) == side) {
      stripped.push_back({work.arena.copy(row.key), work.splitter.stripped(row.value, work.arena)});
      if (stripped.size() == kMovedAtOnce * 16) {  // The range may have grown since it was copied.
        rows_moved_ += work.changes.shrink_settled(work.rows(), std::exchange(stripped, {}));
        work.arena.reset();
      }
    }
    return true;
  });
  schedule_point("side_move.before_strip");
  rows_moved_ += work.changes.shrink_settled(work.rows(), stripped);
}

// Returns false if a writer has overwritten such an entry. It may yet roll back.
bool SideMove::sweep(Work& work, const Keys& keys) {
  const std::string lower = side_key(keys.lower.empty() ? std::string(1, '\0') : keys.lower);
  const auto upper = keys.upper ? std::optional(side_key(*keys.upper)) : std::nullopt;
  txn::Scan rows(work.rows(), keys.range(), txn::Direction::kForward);
  std::span<const txn::Entry> ahead = rows.next(kMovedAtOnce);
  bool is_clean = true;
  visit_entries(work.sides(), {lower, upper}, [&](const txn::Entry& side) {
    const std::string_view key = side.key.substr(kSideKeyPrefix.size());
    while (!ahead.empty() && ahead.front().key < key) {
      ahead = ahead.size() > 1 ? ahead.subspan(1) : rows.next(kMovedAtOnce);
    }
    if (ahead.empty() || ahead.front().key != key || !work.splitter.has_cell(ahead.front().value)) {
      is_clean &= work.changes.remove_settled(work.sides(), side.key);
    }
    return true;
  });
  return is_clean;
}

void SideMove::write_note(Work& work) const {
  const TreeId tree = work.table.large_value_tree;
  std::string note;
  if (!uncopied_ && ranges_.empty()) {
    work.transaction.erase(work.view, tree, kSideKeyPrefix, txn::Basis::kNewest, note);
    return;
  }
  ByteWriter(note).sized(ranges_.empty() ? uncopied_->lower : ranges_.front().keys.lower);
  if (upper_) {
    ByteWriter(note).sized(*upper_);
  }
  const txn::Entry entry{kSideKeyPrefix, note};
  work.transaction.put_for_rows(work.view, tree, {&entry, 1}, txn::Expect::kEntry);
}

}  // namespace baton::catalog
