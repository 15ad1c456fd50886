#include "server/backup/backup_keeper.h"

#include <spdlog/spdlog.h>

#include "log/frame.h"
#include "runtime/thread.h"
#include "server/backup/taking.h"

namespace baton::server {
namespace {

constexpr Duration kPauseBetweenLooks = std::chrono::seconds(1);
// The pause doubles with each failure, up to about 8 minutes, since each may have cost a whole
// copy.
constexpr int kMostDoublings = 9;
constexpr Duration kAttendanceLapse = std::chrono::seconds(30);
constexpr Duration kEndingLimit = std::chrono::seconds(2);
constexpr std::uint64_t kMemoryForEachJob = 1 << 30;

bool follows_a_gap(const Vault& vault) {
  const Lsn gap_end = vault.sound_head().value_or(ArchiveHead()).gap_end;
  const std::vector<Lsn> backups = vault.backups();
  return gap_end > (backups.empty() ? Lsn{} : backups.back());
}

void keep_backups(const Config& config, const std::stop_token& stop) {
  runtime::describe_thread("backup", runtime::Priority::kQueries);
  const Vault vault(config.archive, stop);
  const Vault::Lock lock = vault.begin_change(Depot::Waits::kNo);
  if (!lock || !follows_a_gap(vault)) {
    return;
  }
  spdlog::info("taking a backup, since the archive has a gap");
  const std::size_t jobs = std::clamp<std::size_t>(memory_of(config) / kMemoryForEachJob, 1, 4);
  const TakenBackup taken = take_backup(config, vault, *lock, {.jobs = jobs, .stop = stop});
  spdlog::info("backed up {} at {}", taken.node, log::format_position(taken.facts.end));
}

}  // namespace

BackupKeeper::~BackupKeeper() {
  thread_.request_stop();
  if (outcome_.valid() && outcome_.wait_for(kEndingLimit) != std::future_status::ready) {
    thread_.detach();
  }
}

void BackupKeeper::attend(bool has_gap) {
  const std::scoped_lock lock(mutex_);
  attended_ = Clock::now();
  collect();
  if (!has_gap) {
    failures_ = 0;
    next_attempt_ = {};
  } else if (!outcome_.valid() && attended_ >= next_attempt_) {
    std::packaged_task<void(const std::stop_token&)> work(
        [config = config_](const std::stop_token& stop) { keep_backups(config, stop); });
    outcome_ = work.get_future();
    thread_ = std::jthread(std::move(work));
  }
}

bool BackupKeeper::is_failing() {
  const std::scoped_lock lock(mutex_);
  collect();
  return failures_ > 0 && Clock::now() < attended_ + kAttendanceLapse;
}

void BackupKeeper::collect() {
  if (!outcome_.valid() || outcome_.wait_for(Duration::zero()) != std::future_status::ready) {
    return;
  }
  try {
    outcome_.get();
    failures_ = 0;
  } catch (const std::exception& error) {
    spdlog::error("cannot take or prune backups: {}", error.what());
    ++failures_;
  }
  next_attempt_ = after(kPauseBetweenLooks * (1 << std::min(failures_, kMostDoublings)));
}

}  // namespace baton::server
