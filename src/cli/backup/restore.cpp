// Making a data folder from a backup and the archived log after it.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <optional>
#include <random>
#include <ranges>

#include "base/check.h"
#include "base/error.h"
#include "cli/backup/archive.h"
#include "cli/backup/backup.h"
#include "cli/backup/files.h"
#include "cluster/folder.h"
#include "log/frame.h"
#include "txn/core.h"
#include "txn/token.h"

namespace baton::cli {
namespace {

using log::format_position;
using server::BackupManifest;
using server::Vault;

constexpr std::uint64_t kMostUnreplayedBytes = 256 << 20;
constexpr std::uint64_t kMostEpochsSkipped = 4096;

// Commits are kept up to the first that is past either.
struct Target {
  Lsn number{UINT64_MAX};
  std::int64_t time = INT64_MAX;
};

std::int64_t parse_time(const std::string& text) {
  absl::Time time;
  for (const char* format : {"%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M:%E*S%Ez"}) {
    if (absl::ParseTime(format, text, &time, nullptr)) {
      return absl::ToUnixMicros(time);
    }
  }
  throw SqlError(sqlstate::kInvalidParameterValue,
                 "\"{}\" is not a time with its zone, such as 2027-01-06 09:30:00+00", text);
}

Lsn parse_position(const std::string& text) {
  const std::vector<std::string> halves = absl::StrSplit(text, '/');
  std::uint32_t high = 0;
  std::uint32_t low = 0;
  if (halves.size() != 2 || !absl::SimpleHexAtoi(halves[0], &high) ||
      !absl::SimpleHexAtoi(halves[1], &low)) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "\"{}\" is not a position, such as 16/B374D848", text);
  }
  return Lsn{std::uint64_t{high} << 32 | low};
}

BackupManifest newest_backup_before(const Vault& vault, const Target& target) {
  const std::vector<Lsn> backups = vault.backups();
  for (const Lsn backup : backups | std::views::reverse) {
    if (backup <= target.number) {
      if (BackupManifest manifest = vault.read_manifest(backup);
          manifest.facts.time <= target.time) {
        return manifest;
      }
    }
  }
  throw SqlError(sqlstate::kUndefinedFile, "{} holds no backup{}", vault.dir().string(),
                 backups.empty() ? "" : " from before that point");
}

// Returns whether it came to a record that is past the target.
bool append_up_to(const Target& target, const Archive::Stretch& stretch, txn::Store& store) {
  const auto past = std::ranges::find_if(stretch.records, [&](const log::Record& record) {
    return stretch.number + (record.end - stretch.position) > target.number ||
           commit_time_of(record) > target.time;
  });
  const bool reached = past != stretch.records.end();
  log::Log& log = store.log();
  log.append_bytes(
      stretch.position,
      reached ? stretch.bytes.substr(0, log::start_of(*past) - stretch.position) : stretch.bytes);
  log.follow_saved(log.appended());
  store.wait_published(Lsn{raw(log.saved()) - std::min(raw(log.saved()), kMostUnreplayedBytes)},
                       kNever);
  return reached;
}

// The epoch is a random one, so that two restores to one point do not seem to share what follows.
void become_a_new_cluster(txn::Store& store) {
  log::Log& log = store.log();
  std::random_device random;
  const Epoch epoch{raw(log.last_epoch()) + 1 + random() % kMostEpochsSkipped};
  const Lsn first = log.lead(epoch, log::Log::Replicas::kNone, log::Log::Past::kInDoubt);
  log.wait_saved(first, kNever, runtime::Interruptible::kNo);
  store.promote();
  txn::replace_token_key(store);
  for (const txn::Slot& slot : store.slots().table().list()) {
    store.slots().table().erase(slot);
  }
  CHECK(store.storage().checkpoint_now(kNever), "a restored folder could not be checkpointed");
}

}  // namespace

void restore_backup(const PointInTime& options) {
  const Vault vault(options.vault);
  Target target;
  target.time = options.time.empty() ? target.time : parse_time(options.time);
  target.number = options.position.empty() ? target.number : parse_position(options.position);
  const BackupManifest backup = newest_backup_before(vault, target);
  const Archive archive(vault);
  const Lsn until = options.position.empty() ? archive.end() : target.number;
  if (options.position.empty()) {
    archive.require_for(backup.facts);
  }
  if (options.time.empty()) {  // A time does not say yet how much log it needs.
    archive.require(backup.facts.end, until);
  }

  const cluster::RestoredFolder folder(options.data_dir);
  check_backup_files(vault.data_of(backup.facts.end), backup.files, options.data_dir);
  {
    txn::Store store({.storage = {.dir = options.data_dir, .memory_bytes = options.memory_bytes},
                      .background_cleanup = false});
    bool reached = false;
    archive.read(backup.facts.cluster, backup.facts.end, until, [&](const Archive::Stretch& each) {
      reached = append_up_to(target, each, store);
      return !reached;
    });
    store.wait_published(store.log().appended(), kNever);
    const txn::Snapshot last = *store.core().order.published();
    if (!options.time.empty() && !reached) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "the archive has no commit after that time, so it may lack some before it")
          .with_detail(fmt::format("Its last is of {}.", format_commit_time(last.commit_time)))
          .with_hint("Leave the time out to restore all that it has.");
    }
    const Lsn end = store.log().numbering().number_of(store.log().appended());
    become_a_new_cluster(store);
    fmt::print("restored up to {}; the last commit is of {}\n", format_position(end),
               format_commit_time(last.commit_time));
  }
  folder.finish();
}

}  // namespace baton::cli
