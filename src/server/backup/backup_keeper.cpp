#include "server/backup/backup_keeper.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "log/frame.h"
#include "runtime/thread.h"
#include "server/backup/backup_parts.h"
#include "server/backup/taking.h"

namespace baton::server {
namespace {

constexpr Duration kPauseBetweenLooks = std::chrono::seconds(1);
constexpr Duration kLongestPauseBetweenLooks = std::chrono::minutes(1);
// The pause doubles with each failure, up to about 8 minutes, since each may have cost a whole
// copy.
constexpr int kMostDoublings = 9;
constexpr Duration kAttendanceLapse = std::chrono::seconds(30);
constexpr Duration kEndingLimit = std::chrono::seconds(2);
constexpr std::uint64_t kMemoryForEachJob = 1 << 30;

struct Dues {
  Duration until_backup = kLongestPauseBetweenLooks;
  const char* reason = "";
  std::vector<Lsn> to_prune_to;  // The backups that stay, if others are to go.

  bool has_backup() const { return until_backup <= Duration::zero(); }
  bool has_any() const { return has_backup() || !to_prune_to.empty(); }
};

Dues find_dues(const Config& config, const Vault& vault) {
  const std::vector<Lsn> backups = vault.backups();
  if (vault.sound_head().value_or(ArchiveHead()).gap_end >
      (backups.empty() ? Lsn{} : backups.back())) {
    return {Duration::zero(), "the archive has a gap"};
  }
  const std::optional<BackupManifest> newest =
      backups.empty() ? std::nullopt
                      : unless_damaged([&] { return vault.read_manifest(backups.back()); });
  Dues dues{.reason = "one is due"};
  if (const auto interval = backup_interval_of(config)) {
    // One that a wrong clock has dated far ahead must not put the next off.
    const std::chrono::microseconds age(
        std::abs(absl::ToUnixMicros(absl::Now()) - (newest ? newest->began : 0)));
    dues.until_backup = std::min<Duration>(dues.until_backup, *interval - age);
  }
  // The newest is read back first, so it must be in today's form.
  if (config.backups_kept != 0 && backups.size() > config.backups_kept && newest &&
      !newest->copy.empty()) {
    dues.to_prune_to.assign(backups.end() - config.backups_kept, backups.end());
  }
  return dues;
}

// Reading all that stay, as the command does, would cost each day what they cost together.
void prune(const Vault& vault, Depot::Lock& lock, const std::vector<Lsn>& kept,
           const BackupOrder& order) {
  read_backup_chunks(vault, vault.read_manifest(kept.back()), order.jobs,
                     [&](std::string_view /*chunk*/) { order.throw_if_stopped(); });
  vault.remove_before(kept.front(), lock);
  spdlog::info("removed the backups and the log before {}", log::format_position(kept.front()));
}

// Returns how long nothing will be due.
Duration keep_backups(const Config& config, const std::stop_token& stop) {
  runtime::describe_thread("backup", runtime::Priority::kQueries);
  const Vault vault(config.archive, stop);
  if (const Dues dues = find_dues(config, vault); !dues.has_any()) {
    return dues.until_backup;
  }
  const Vault::Lock lock = vault.begin_change(Depot::Waits::kNo);
  if (!lock) {
    return kPauseBetweenLooks;
  }
  const BackupOrder order{
      .jobs = std::clamp<std::size_t>(memory_of(config) / kMemoryForEachJob, 1, 4), .stop = stop};
  if (const Dues dues = find_dues(config, vault); dues.has_backup()) {
    spdlog::info("taking a backup, since {}", dues.reason);
    const TakenBackup taken = take_backup(config, vault, *lock, order);
    spdlog::info("backed up {} at {}", taken.node, log::format_position(taken.facts.end));
  }
  if (const Dues dues = find_dues(config, vault); !dues.to_prune_to.empty()) {
    prune(vault, *lock, dues.to_prune_to, order);
  }
  return kPauseBetweenLooks;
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
  if (std::exchange(had_gap_, has_gap) != has_gap) {
    next_attempt_ = {};
  }
  if (!has_gap && config_.backup_interval.empty() && config_.backups_kept == 0) {
    failures_ = 0;
  } else if (!outcome_.valid() && attended_ >= next_attempt_) {
    std::packaged_task<Duration(const std::stop_token&)> work(
        [config = config_](const std::stop_token& stop) { return keep_backups(config, stop); });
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
  thread_.join();
  try {
    next_attempt_ = after(outcome_.get());
    failures_ = 0;
  } catch (const std::exception& error) {
    spdlog::error("cannot take or prune backups: {}", error.what());
    next_attempt_ = after(kPauseBetweenLooks * (1 << std::min(++failures_, kMostDoublings)));
  }
}

}  // namespace baton::server
