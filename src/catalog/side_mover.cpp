#include "catalog/side_mover.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/forms.h"
#include "catalog/side_choice.h"
#include "catalog/side_entry.h"
#include "catalog/side_move.h"
#include "runtime/task.h"

namespace baton::catalog {
namespace {

using namespace std::chrono_literals;

struct MovePace {
  Duration tick = 1s;
  Duration first_rest = 10s;  // Between two looks at a table. It doubles up to the longest.
  Duration longest_rest = 1h;
  std::size_t range_bytes = 256 << 10;
};

MovePace move_pace() {
  return side_debugging() == SideDebugging::kLater ? MovePace{20ms, 20ms, 200ms, 32 << 10}
                                                   : MovePace{};
}

class SideMover {
 public:
  SideMover(Manager& manager, txn::Store& store, std::atomic<std::uint64_t>& rows_moved)
      : manager_(manager), store_(store), rows_moved_(rows_moved) {}

  [[noreturn]] void run() {
    constexpr Duration kBetweenFloors = 50ms;
    Duration wait = kBetweenFloors;
    for (Deadline next_look = after(pace_.tick);;) {
      if (moves_.empty()) {
        runtime::sleep_for(pace_.tick, runtime::Interruptible::kYes);
      } else if (step_each()) {
        wait = kBetweenFloors;
      } else {
        runtime::sleep_for(wait, runtime::Interruptible::kYes);
        wait = std::min<Duration>(wait + kBetweenFloors, 1s);
      }
      if (Clock::now() >= next_look && store_.is_primary() &&
          admits(store_.log().version(), NewForm::kSideEntries)) {
        unless_it_fails("the tables", [&] { look_at_due_tables(); });
        next_look = after(pace_.tick);
      }
    }
  }

 private:
  static constexpr std::size_t kMostMoves = 8;
  static constexpr Duration kBetweenReports = 60s;

  struct Looked {
    std::uint64_t revision = 0;
    Duration rest{};
    Deadline due{};
  };
  struct Move {
    SideMove steps;
    std::string subject;
    double rows;  // An estimate.
    Deadline next_report = after(kBetweenReports);
  };

  static void unless_it_fails(std::string_view subject, absl::FunctionRef<void()> work) try {
    work();
  } catch (const std::exception& error) {
    runtime::Task::current().check_interrupt();
    spdlog::warn("wide values of {} are left in their rows for now: {}", subject, error.what());
  }

  CatalogPtr newest_catalog() const {
    txn::Transaction transaction(store_);
    return manager_.committed(transaction.newest_view());
  }

  // A table is due when it is new or its shape has changed, and then ever more seldom.
  void look_at_due_tables() {
    const CatalogPtr catalog = newest_catalog();
    if (catalog == listed_.lock() && Clock::now() < first_due_) {
      return;
    }
    absl::flat_hash_map<TreeId, Looked> kept;
    first_due_ = kNever;
    for (const TablePtr& table : catalog->tables()) {
      if (!table->is_base_table() || table->partitioning) {
        continue;
      }
      Looked& looked = kept[table->tree] = looked_[table->tree];
      const bool is_new = looked.rest == Duration() || looked.revision != table->revision;
      if ((is_new || Clock::now() >= looked.due) && moves_.size() < kMostMoves &&
          !moves_.contains(table->oid)) {
        const std::string subject = fmt::format("table \"{}\"", table->name);
        unless_it_fails(subject, [&] { pay_for([&] { look_at(table->oid, subject); }); });
        const Duration rest =
            is_new ? pace_.first_rest : std::min(2 * looked.rest, pace_.longest_rest);
        looked = {table->revision, rest, after(rest)};
      }
      first_due_ =
          std::min(first_due_, looked.revision == table->revision ? looked.due : Deadline());
      runtime::yield_point();
    }
    looked_ = std::move(kept);
    listed_ = catalog;
  }

  void look_at(Oid oid, const std::string& subject) {
    txn::Transaction transaction(store_, "moving wide values");
    const txn::View view = transaction.newest_view();
    const CatalogPtr catalog = manager_.committed(view);
    const Table* table = catalog->find_table(oid);
    if (const auto keys =
            table != nullptr ? SideMove::find_work(manager_, store_, view, *table) : std::nullopt) {
      const double rows = view.of(table->tree).estimate_entries(keys->range());
      moves_.emplace(oid,
                     Move{{manager_, store_, *table, *keys, pace_.range_bytes}, subject, rows});
      spdlog::info("moving the wide values of {} apart, in about {:.0f} rows", subject, rows);
    }
  }

  // Returns whether any got on. One that fails is taken up again when its table is next due.
  bool step_each() {
    unless_it_fails("the tables", [&] { measure_room(); });
    bool has_got_on = false;
    for (auto each = moves_.begin(); each != moves_.end();) {
      auto progress = SideMove::Progress::kEnded;
      unless_it_fails(each->second.subject,
                      [&] { pay_for([&] { progress = step(each->second); }); });
      has_got_on |= progress != SideMove::Progress::kWaiting;
      each = progress == SideMove::Progress::kEnded ? moves_.erase(each) : std::next(each);
    }
    return has_got_on;
  }

  void measure_room() {
    const std::uint64_t before = std::exchange(room_, 0);
    room_ = txn::room_for_chores(store_);
    if (room_ == 0 && before != 0 && Clock::now() >= next_warning_) {
      spdlog::warn(
          "no more wide values are moved until the disks have more room, or less log and "
          "fewer old versions are kept");
      next_warning_ = after(pace_.longest_rest);
    }
  }

  SideMove::Progress step(Move& move) {
    const std::uint64_t before = move.steps.rows_moved();
    const SideMove::Progress progress = move.steps.step(room_);
    const std::uint64_t moved = move.steps.rows_moved();
    rows_moved_ += moved - before;
    if (progress == SideMove::Progress::kEnded) {
      spdlog::info("moved the wide values of {} rows of {} apart", moved, move.subject);
    } else if (Clock::now() >= move.next_report) {
      spdlog::info("{}: {} of about {:.0f} rows read, and {} moved", move.subject,
                   move.steps.rows_read(), move.rows, moved);
      move.next_report = after(kBetweenReports);
    }
    return progress;
  }

  // Waits for disks and replicas count as work, so it slows down when they are busy.
  void pay_for(absl::FunctionRef<void()> work) {
    constexpr int kRestForWork = 3;
    constexpr Duration kShortestRest = 5ms;
    constexpr Duration kLongestRest = 10s;
    const Deadline began = Clock::now();
    work();
    rest_owed_ += kRestForWork * (Clock::now() - began);
    if (rest_owed_ >= kShortestRest) {
      runtime::sleep_for(std::min(std::exchange(rest_owed_, {}), kLongestRest),
                         runtime::Interruptible::kYes);
    }
  }

  Manager& manager_;
  txn::Store& store_;
  std::atomic<std::uint64_t>& rows_moved_;
  const MovePace pace_ = move_pace();
  absl::flat_hash_map<TreeId, Looked> looked_;
  std::map<Oid, Move> moves_;
  std::weak_ptr<const Catalog> listed_;  // The one that those are of.
  Deadline first_due_{};
  Duration rest_owed_{};
  std::uint64_t room_ = UINT64_MAX;
  Deadline next_warning_{};
};

}  // namespace

void keep_moving_values_apart(Manager& manager, txn::Store& store,
                              std::atomic<std::uint64_t>& rows_moved) {
  runtime::begin_long_work();
  SideMover(manager, store, rows_moved).run();
}

}  // namespace baton::catalog
