#include "cli/backup/fork.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <thread>

#include "cli/backup/archive.h"
#include "txn/commit_order.h"
#include "txn/id_jumps.h"
#include "txn/store.h"

namespace baton::cli {
namespace {

using server::Fork;
using std::chrono::milliseconds;

// The epoch is a random one, for the sake of a fork that has left no note.
constexpr std::uint64_t kMostEpochsSkipped = 4096;
// A fork that the cluster outlived by this long was a trial or a copy, and took nobody's place.
// If those counted, daily trials would use up the margin that real restores need.
constexpr milliseconds kLongestHandOver = std::chrono::hours(12);
// Trials that come more often than that each pass the last, so a run of them must end somewhere.
constexpr milliseconds kLongestRun = std::chrono::days(1);
constexpr milliseconds kLeastTimeBetween = std::chrono::minutes(1);

Fork::Time time_of(std::int64_t commit_time, Fork::Time now) {
  return std::min(
      now, Fork::Time(std::chrono::floor<milliseconds>(std::chrono::microseconds(commit_time))));
}

// `newest` is the time of the vault's last commit. That says nothing against a recovery, since what
// the vault got after one is its own.
bool is_outlived(const Fork& other, const Fork& next, Fork::Time newest) {
  if (!other.run_began) {
    return next.parted >= other.made + kLongestHandOver;
  }
  return newest >
         std::clamp(*other.run_began + kLongestRun, other.made, other.made + kLongestHandOver);
}

// The other's own skip, then what it may have drawn since, and what was drawn between the two
// points if its point is the later one.
milliseconds lost_to_pass(const Fork& other, const Fork& next) {
  return other.lost + std::max(next.made - other.made, kLeastTimeBetween) +
         std::max(other.parted - next.parted, milliseconds());
}

}  // namespace

Fork begin_fork(const server::Vault& vault, std::uint64_t cluster, txn::Store& store) {
  const Archive archive(vault);
  const log::History history = store.log().history();
  const Epoch last =
      std::max(history.last_epoch(), log::Numbering::latest_loss_before(archive.newest_position()));
  const auto lock = vault.lock_forks();
  Fork fork{Epoch{raw(last) + 1 + std::random_device()() % kMostEpochsSkipped}, Fork::now()};
  const std::int64_t last_commit = store.last_commit_time();
  fork.parted = last_commit == 0 ? fork.made : time_of(last_commit, fork.made);
  fork.lost = fork.made - fork.parted;
  fork.run_began = fork.made;
  txn::CommitOrder& order = store.order();
  fork.first_id = txn::past_history(order.published()->xmax, fork.made);
  try {
    const Fork::Time newest = time_of(archive.newest_time(cluster), fork.made);
    for (const Fork& other : vault.forks(cluster)) {
      fork.first_id = std::max(fork.first_id, txn::past_history(other.first_id, fork.made));
      if (!is_outlived(other, fork, newest) &&
          std::ranges::count(history.losses, other.epoch, &log::EpochStart::epoch) == 0) {
        fork.lost = std::max(fork.lost, lost_to_pass(other, fork));
        fork.run_began = std::min(*fork.run_began, other.run_began.value_or(fork.made));
      }
    }
    while (!vault.add_fork(cluster, fork)) {
      fork.epoch = Epoch{raw(fork.epoch) + 1};
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "warning: a later restore will not know of this one: {}\n", error.what());
  }
  // Otherwise quick restores would each get further ahead, until the clock seemed wrong.
  std::this_thread::sleep_for(txn::time_until(fork.first_id, Fork::now()));
  order.restore_ids_from(fork.first_id);
  return fork;
}

}  // namespace baton::cli
