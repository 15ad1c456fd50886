#include "server/backup/backup_keeper.h"

#include <spdlog/spdlog.h>

#include "log/frame.h"
#include "runtime/thread.h"
#include "server/backup/backup_dues.h"
#include "server/backup/page_layers.h"
#include "server/backup/taking.h"

namespace baton::server {
namespace {

constexpr Duration kPauseBetweenLooks = std::chrono::seconds(1);
constexpr Duration kUsualPauseBetweenLooks = std::chrono::minutes(1);
// Longer than the lock of a command that was killed lasts.
constexpr Duration kLongestQuietWait = std::chrono::minutes(1);
// The pause doubles with each failure, up to about 8 minutes, since each may have cost a whole
// copy.
constexpr int kMostDoublings = 9;
constexpr Duration kAttendanceLapse = std::chrono::seconds(30);
constexpr Duration kEndingLimit = std::chrono::seconds(2);
// For a schedule that nobody has set, so that the nodes can first be restarted one by one.
constexpr Duration kGraceAfterStart = std::chrono::minutes(10);
constexpr std::uint64_t kMemoryForEachJob = 1 << 30;

}  // namespace

// The work itself, one round at a time. It outlives the keeper if it hangs.
class BackupKeeper::Rounds {
 public:
  Rounds(Config config, const std::stop_token& stop)
      : config_(std::move(config)), stop_(stop), vault_(config_.archive, stop) {}

  const Config& config() const { return config_; }
  Alarms alarms() const { return {has_flaw_ || has_no_backup_, is_held_up_ || is_overdue()}; }
  // This goes by the vault, so it holds even if each attempt ends with its node.
  bool is_overdue() const { return Clock::now() > overdue_at_.load(); }
  void forget_newest() { overdue_at_ = kNever; }
  std::uint64_t progress() const { return vault_.depot().headway() + parts_given_; }

  // Returns how long nothing will be due.
  Duration run(Schedule schedule, const ArchiveHead& head) {
    runtime::describe_thread("backup", runtime::Priority::kQueries);
    const auto look = [&] { return note(find_dues(config_, schedule, vault_, head, patrol_)); };
    const Deadline began = Clock::now();
    BackupDues dues = look();
    // A large folder is listed less often. One slow look may only have met a passing fault.
    const Duration look_before = std::exchange(last_look_, Clock::now() - began);
    const Duration looking = std::min(look_before, last_look_);
    if (!dues.has_any() && dues.has_backups && !patrol_.go_on(dues.newest)) {
      dues = look();
    }
    if (!dues.has_any()) {
      end_round(dues);
      return std::min(dues.until_backup, dues.has_backups
                                             ? std::max(kUsualPauseBetweenLooks, 20 * looking)
                                             : kPauseBetweenLooks);
    }
    const Vault::Lock lock = vault_.begin_change(Depot::Waits::kNo);
    if (!lock) {
      wait_for_lock();
      return std::max(kPauseBetweenLooks, 4 * looking);
    }
    const std::size_t jobs = std::clamp<std::size_t>(memory_of(config_) / kMemoryForEachJob, 1, 4);
    BackupChecker checker(vault_, jobs, stop_);
    if (dues = look(); dues.has_backup()) {
      take(dues, jobs, checker, *lock);
      dues = look();
    }
    if (!dues.flaw.empty()) {
      throw SqlError(sqlstate::kDataCorrupted, "even after a backup, {}", dues.flaw);
    }
    if (!dues.to_prune_to.empty()) {
      prune(dues.to_prune_to, checker, *lock);
    }
    end_round(dues);
    return kPauseBetweenLooks;
  }

 private:
  BackupDues note(BackupDues dues) {
    overdue_at_ = dues.until_overdue == Duration::max() ? kNever : after(dues.until_overdue);
    if (!has_flaw_.exchange(!dues.flaw.empty()) && has_flaw_) {
      spdlog::error("the newest commits cannot be restored until the next backup: {}", dues.flaw);
    }
    if (!has_no_backup_.exchange(!dues.has_backups) && has_no_backup_) {
      spdlog::warn("nothing can be restored from {} until the first backup", vault_.name());
    }
    return dues;
  }

  void hold_up(const std::string& obstacle) {
    if (!is_held_up_.exchange(!obstacle.empty()) && is_held_up_) {
      spdlog::error("cannot take or prune backups: {}", obstacle);
    }
  }

  void end_round(const BackupDues& dues) {
    waits_since_ = kNever;
    hold_up(dues.obstacle);
  }

  void wait_for_lock() {
    waits_since_ = std::min(waits_since_, Clock::now());
    const auto interval = backup_interval_of(config_);
    const Duration waited = Clock::now() - waits_since_;
    if (waited > kLongestQuietWait || (interval && waited > 3 * *interval)) {
      hold_up("another backup or prune keeps the lock of " + vault_.name());
    }
  }

  void take(const BackupDues& dues, std::size_t jobs, BackupChecker& checker, Depot::Lock& lock) {
    spdlog::info("taking a backup, since {}", dues.flaw.empty() ? "one is due" : dues.flaw);
    BackupOrder order{.jobs = jobs, .is_scheduled = true, .stop = stop_};
    order.on_headway = [this] { ++parts_given_; };
    if (dues.may_be_incremental) {
      order.base = find_sound_base(vault_, checker);
    }
    const TakenBackup taken = take_backup(config_, vault_, lock, order);
    spdlog::info("backed up {} at {}", taken.node, log::format_position(taken.manifest.facts.end));
  }

  // Reading all that stay, as the command does, would cost each day what they cost together.
  void prune(const std::vector<Lsn>& kept, BackupChecker& checker, Depot::Lock& lock) {
    checker.check(vault_.read_manifest(kept.back()));
    const Lsn oldest = vault_.remove_before(kept.front(), lock);
    spdlog::info("removed the backups and the log before {}", log::format_position(oldest));
  }

  const Config config_;
  const std::stop_token stop_;
  const Vault vault_;
  Patrol patrol_{vault_};
  Deadline waits_since_ = kNever;
  Duration last_look_{};
  std::atomic<bool> has_flaw_ = false;
  std::atomic<bool> has_no_backup_ = false;
  std::atomic<bool> is_held_up_ = false;
  std::atomic<Deadline> overdue_at_ = kNever;
  std::atomic<std::uint64_t> parts_given_ = 0;
};

BackupKeeper::BackupKeeper(Config config)
    : rounds_(std::make_shared<Rounds>(std::move(config), ending_.get_token())) {}

BackupKeeper::~BackupKeeper() {
  ending_.request_stop();
  if (outcome_.valid() && outcome_.wait_for(kEndingLimit) != std::future_status::ready) {
    thread_.detach();
  }
}

void BackupKeeper::attend(const ArchiveHead& head, bool has_gap) {
  const std::scoped_lock lock(mutex_);
  const Deadline last_attended = std::exchange(attended_, Clock::now());
  collect();
  if (attended_ > last_attended + kAttendanceLapse && !outcome_.valid()) {
    rounds_->forget_newest();  // Another node may have taken one.
  }
  if (!std::exchange(was_overdue_, rounds_->is_overdue()) && was_overdue_) {
    spdlog::error("cannot take or prune backups: the newest is over twice backup_interval old");
  }
  if (outcome_.valid()) {
    const std::uint64_t progress = rounds_->progress();
    if (std::exchange(progress_, progress) != progress) {
      progressed_ = attended_;
    }
    if (!std::exchange(hangs_, attended_ > progressed_ + kLongestQuietWait) && hangs_) {
      spdlog::error("cannot take or prune backups: their folder or a node does not answer");
    }
    return;
  }
  if (std::exchange(had_gap_, has_gap) == has_gap && attended_ < next_attempt_) {
    return;
  }
  const Config& config = rounds_->config();
  const Schedule schedule{config.backups_kept || !config.backup_interval.empty() ||
                          attended_ >= started_ + kGraceAfterStart};
  std::packaged_task<Duration()> work(
      [rounds = rounds_, schedule, head] { return rounds->run(schedule, head); });
  outcome_ = work.get_future();
  progressed_ = attended_;
  thread_ = std::jthread(std::move(work));
}

BackupKeeper::Alarms BackupKeeper::alarms() {
  const std::scoped_lock lock(mutex_);
  collect();
  Alarms alarms = rounds_->alarms();
  alarms.is_failing |= failures_ > 0 || hangs_;
  return Clock::now() < attended_ + kAttendanceLapse ? alarms : Alarms();
}

void BackupKeeper::collect() {
  if (!outcome_.valid() || outcome_.wait_for(Duration::zero()) != std::future_status::ready) {
    return;
  }
  thread_.join();
  hangs_ = false;
  try {
    next_attempt_ = after(outcome_.get());
    failures_ = 0;
  } catch (const std::exception& error) {
    spdlog::error("cannot take or prune backups: {}", error.what());
    next_attempt_ = after(kPauseBetweenLooks * (1 << std::min(++failures_, kMostDoublings)));
  }
}

}  // namespace baton::server
