#include "server/backup/backup_keeper.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "log/frame.h"
#include "runtime/thread.h"
#include "server/backup/page_layers.h"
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
// For a schedule that nobody has set, so that the nodes can first be restarted one by one.
constexpr Duration kGraceAfterStart = std::chrono::minutes(10);
constexpr unsigned kUsualBackupsKept = 7;
constexpr std::size_t kMostLayers = 7;
constexpr std::uint64_t kMemoryForEachJob = 1 << 30;

struct Dues {
  Duration until_backup = kLongestPauseBetweenLooks;
  const char* reason = "";
  bool may_be_incremental = false;
  std::vector<Lsn> to_prune_to;  // The backups that stay, if others are to go.

  bool has_backup() const { return until_backup <= Duration::zero(); }
  bool has_any() const { return has_backup() || !to_prune_to.empty(); }
};

// A restore then reads at most about three times the data, and a damaged file costs a week at most.
bool is_worth_building_on(const BackupManifest& base) {
  std::uint64_t bytes = 0;
  for (const PageLayer& layer : base.layers) {
    bytes += layer.bytes;
  }
  return !base.layers.empty() && base.layers.size() < kMostLayers &&
         bytes < 2 * base.layers.back().bytes;
}

// Zero for all. An operator's own backup, and so all that follows it, is never removed unasked.
std::size_t backups_to_keep(const Config& config, const Vault& vault,
                            std::span<const Lsn> backups) {
  if (config.backups_kept || !backup_interval_of(config)) {
    return config.backups_kept.value_or(0);
  }
  while (backups.size() > kUsualBackupsKept &&
         unless_damaged([&] {
           return vault.read_manifest(backups.front()).is_scheduled;
         }).value_or(false)) {
    backups = backups.subspan(1);
  }
  return backups.size();
}

Dues find_dues(const Config& config, const Vault& vault) {
  const std::vector<Lsn> backups = vault.backups();
  if (vault.sound_head().value_or(ArchiveHead()).gap_end >
      (backups.empty() ? Lsn{} : backups.back())) {
    return {Duration::zero(), "the archive has a gap"};
  }
  const std::optional<BackupManifest> newest =
      backups.empty() ? std::nullopt
                      : unless_damaged([&] { return vault.read_manifest(backups.back()); });
  Dues dues{.reason = "one is due", .may_be_incremental = newest && is_worth_building_on(*newest)};
  if (const auto interval = backup_interval_of(config)) {
    // One that a wrong clock has dated far ahead must not put the next off.
    const std::chrono::microseconds age(
        std::abs(absl::ToUnixMicros(absl::Now()) - (newest ? newest->began : 0)));
    dues.until_backup = std::min<Duration>(dues.until_backup, *interval - age);
  }
  // The newest is read back first, so it must be in today's form.
  if (const std::size_t kept = backups_to_keep(config, vault, backups);
      kept != 0 && backups.size() > kept && newest && !newest->layers.empty()) {
    dues.to_prune_to.assign(backups.end() - kept, backups.end());
  }
  return dues;
}

// Reading all that stay, as the command does, would cost each day what they cost together.
void prune(const Vault& vault, Depot::Lock& lock, const std::vector<Lsn>& kept,
           const BackupOrder& order) {
  BackupChecker(vault, order.jobs, order.stop).check(vault.read_manifest(kept.back()));
  vault.remove_before(kept.front(), lock);
  spdlog::info("removed the backups and the log before {}", log::format_position(kept.front()));
}

// Returns how long nothing will be due. The backup after damage is a full one.
Duration keep_backups(const Config& config, bool has_met_damage, const std::stop_token& stop) {
  runtime::describe_thread("backup", runtime::Priority::kQueries);
  const Vault vault(config.archive, stop);
  if (const Dues dues = find_dues(config, vault); !dues.has_any()) {
    return dues.until_backup;
  }
  const Vault::Lock lock = vault.begin_change(Depot::Waits::kNo);
  if (!lock) {
    return kPauseBetweenLooks;
  }
  BackupOrder order{.jobs = std::clamp<std::size_t>(memory_of(config) / kMemoryForEachJob, 1, 4),
                    .is_scheduled = true,
                    .stop = stop};
  if (const Dues dues = find_dues(config, vault); dues.has_backup()) {
    spdlog::info("taking a backup, since {}", dues.reason);
    order.is_incremental = dues.may_be_incremental && !has_met_damage;
    const TakenBackup taken = take_backup(config, vault, *lock, order);
    spdlog::info("backed up {} at {}", taken.node, log::format_position(taken.manifest.facts.end));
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
  if (!has_gap && !config_.backups_kept &&
      (config_.backup_interval.empty() ? attended_ < started_ + kGraceAfterStart
                                       : !backup_interval_of(config_))) {
    failures_ = 0;
  } else if (!outcome_.valid() && attended_ >= next_attempt_) {
    std::packaged_task<Duration(const std::stop_token&)> work(
        [config = config_, has_met_damage = has_met_damage_](const std::stop_token& stop) {
          return keep_backups(config, has_met_damage, stop);
        });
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
    has_met_damage_ = false;
    failures_ = 0;
  } catch (const std::exception& error) {
    const auto* known = dynamic_cast<const SqlError*>(&error);
    has_met_damage_ |= known != nullptr && is_damage(*known);
    spdlog::error("cannot take or prune backups: {}", error.what());
    next_attempt_ = after(kPauseBetweenLooks * (1 << std::min(++failures_, kMostDoublings)));
  }
}

}  // namespace baton::server
