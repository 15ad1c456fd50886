#include "txn/stranded.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "log/file_format.h"
#include "tree/descent.h"
#include "tree/page_map.h"
#include "txn/undo.h"
#include "txn/undo_batch.h"

namespace baton::txn {
namespace {

using log::is_undamaged;
using tree::VersionAddress;

constexpr Duration kShortestPause = std::chrono::seconds(1);
constexpr int kPauseOverWork = 20;
// A try that waits for peers is long, and the rows are refused until the one after their repair.
constexpr Duration kLongestRest = std::chrono::seconds(5);

// A row's earlier versions may have been passed while its page still read well.
void copy_chain(tree::Forest& forest, UndoDebts& debts, const tree::VersionPage::Item& item) {
  std::string bytes(item.bytes);
  tree::Version version = tree::Version::decode(bytes);
  for (VersionAddress address = item.address; version.replaced &&
                                              debts.add_version(address, bytes) &&
                                              version.replaced->writer == version.writer &&
                                              version.replaced->previous != VersionAddress{};) {
    forest.pool.room().await();
    address = version.replaced->previous;
    version = forest.versions.read(address, bytes).value();
  }
}

void owe(tree::Forest& forest, UndoDebts& debts, const tree::VersionPage::Item& item) {
  const tree::Version version = tree::Version::decode(item.bytes);
  const auto add = [&](std::string_view key) { debts.add({version.tree, std::string(key)}); };
  add(version.key);
  version.for_each_other_key(add);
  copy_chain(forest, debts, item);
}

std::vector<PageId> pages_of_group(tree::Forest& forest, PageId map, bool& is_last) {
  const pages::WriteGuard latched = forest.pool.write(map);
  is_last = latched.lsn() == Lsn{};
  return tree::pages_in_use(latched);
}

bool is_root(tree::Forest& forest, PageId page) {
  const pages::WriteGuard latched = forest.pool.write(page);
  return !tree::is_map(page) && tree::root_of(tree::NodeView(latched.data()).tree()) == page;
}

}  // namespace

void Stranded::undo_or_owe(TxnId writer, tree::VersionPageNumber page,
                           tree::VersionPageNumber first) {
  tree::Forest& forest = core_.forest;
  UndoDebts debts(forest, writer);
  tree::VersionPage versions;
  bool is_whole = is_undamaged([&] { versions = forest.versions.read_page(page); });
  for (const tree::VersionPage::Item& item : versions.items | std::views::reverse) {
    if (tree::Version::decode(item.bytes).writer == writer &&
        !is_undamaged([&] { undo_version(forest, writer, item); })) {
      is_whole = is_undamaged([&] { owe(forest, debts, item); }) && is_whole;
    }
  }
  if (!is_whole) {
    debts.set_gap({first, false});
  }
}

void Stranded::adopt(Participant& writer, Logged logged) {
  runtime::WakeBatch wakes;
  const std::scoped_lock lock(mutex_);  // Cleanup must find it here once the floor can pass it.
  if (logged == Logged::kNo) {
    core_.order.append_stranding(writer.id);
  }
  Participant& heir = debtors_.emplace_back().participant;
  heir.id = writer.id;
  heir.is_stranded = true;
  core_.participants.hand_over(writer, heir, wakes);
  spdlog::error(
      "a damaged page keeps transaction {} from being rolled back in full; its rows there get "
      "XX001 until the page reads well or their table is dropped",
      raw(heir.id));
}

tree::VersionPageNumber Stranded::first_wanted_page() {
  const std::scoped_lock lock(mutex_);
  tree::VersionPageNumber first = Participant::kNoVersions;
  for (const Debtor& debtor : debtors_) {
    first = std::min(first, debtor.first_wanted.load());
  }
  return first;
}

Duration Stranded::settle(const std::stop_token& stop) {
  const Deadline began = Clock::now();
  std::unique_lock lock(mutex_);
  for (auto debtor = debtors_.begin(); debtor != debtors_.end();) {
    lock.unlock();
    const bool has_ended = pay(*debtor, stop);
    lock.lock();
    debtor = has_ended ? debtors_.erase(debtor) : std::next(debtor);
  }
  return pause_after(Clock::now() - began);
}

Duration Stranded::pause_after(Duration last_try) {
  return std::clamp(kPauseOverWork * last_try, kShortestPause, kLongestRest);
}

void Stranded::check_running(const std::stop_token& stop) const {
  if (stop.stop_requested() || core_.chores_paused) {
    throw SqlError(sqlstate::kAdminShutdown, "this node has stopped serving");
  }
}

bool Stranded::pay(Debtor& debtor, const std::stop_token& stop) {
  const TxnId writer = debtor.participant.id;
  UndoDebts debts(core_.forest, writer);
  check_running(stop);
  const std::optional<UndoDebts::Gap> gap = debts.gap();
  debtor.first_wanted = gap ? gap->first_page : Participant::kNoVersions;
  bool is_paid = !gap || gap->has_searched;
  if (!is_paid && search(writer, stop)) {
    debts.set_gap({gap->first_page, true});
    is_paid = true;
  }
  for (std::string cursor; const auto row = debts.next_row(cursor); check_running(stop)) {
    if (undo_row(writer, *row)) {
      debts.remove(*row);
    } else {
      is_paid = false;
    }
  }
  if (is_paid) {
    debts.clear();
    core_.order.append_abort(writer);
    runtime::WakeBatch wakes;
    core_.participants.remove_writer(debtor.participant, wakes);
    spdlog::info("transaction {} is rolled back in full", raw(writer));
  }
  return is_paid;
}

// Returns whether it saw every leaf. Entries move between pages, so it goes by their keys.
bool Stranded::search(TxnId writer, const std::stop_token& stop) {
  bool saw_all = true;
  bool is_last = false;
  for (PageId map{}; !is_last; map = tree::next_map(map)) {
    for (const PageId page : pages_of_group(core_.forest, map, is_last)) {
      check_running(stop);
      const auto visit = [&] {
        if (is_root(core_.forest, page)) {
          saw_all = search_tree(writer, TreeId{raw(page)}, stop) && saw_all;
        }
      };
      if (!is_undamaged(visit)) {
        saw_all = false;
      }
    }
  }
  return saw_all;
}

bool Stranded::search_tree(TxnId writer, TreeId tree, const std::stop_token& stop) {
  const auto copy = std::make_unique<tree::PageBuffer>();
  const tree::NodeView leaf(copy->bytes);
  bool saw_all = true;
  for (std::optional<std::string> from = ""; from; check_running(stop)) {
    bool exists = false;
    if (!is_undamaged(
            [&] { exists = copy_leaf(core_.forest, tree, {*from}, *copy).has_value(); })) {
      saw_all = false;
      from = key_past_damage(core_.forest, tree, *from);
      continue;
    }
    if (!exists) {
      break;
    }
    from = leaf.fences().upper;
    for (int slot = 0; slot < leaf.count(); ++slot) {
      if (tree::Stamp::of(leaf.payload(slot)).writer == writer) {
        if (const UndoDebts::Row row{tree, std::string(leaf.key(slot))}; !undo_row(writer, row)) {
          UndoDebts(core_.forest, writer).add(row);
        }
      }
    }
  }
  return saw_all;
}

// Returns whether the row is rid of the writer's stamp.
bool Stranded::undo_row(TxnId writer, const UndoDebts::Row& row) {
  tree::Forest& forest = core_.forest;
  return is_undamaged([&] {
    tree::Stamp stamp;
    for (std::string value;
         read_entry(forest, row.tree, row.key, stamp, value) && stamp.writer == writer;) {
      std::string bytes;
      if (stamp.previous == VersionAddress{}) {
        tree::Version{.writer = writer, .tree = row.tree, .key = row.key}.encode(bytes);
      } else if (auto copied = UndoDebts(forest, writer).version(stamp.previous)) {
        bytes = std::move(*copied);
      } else if (!forest.versions.read(stamp.previous, bytes)) {
        throw left_by_stranded(writer);
      }
      UndoBatch batch(forest, writer);
      batch.add(bytes, stamp.previous);
      batch.undo();
    }
  });
}

}  // namespace baton::txn
