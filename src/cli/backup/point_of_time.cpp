#include "cli/backup/point_of_time.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "cli/backup/given_up_log.h"
#include "log/frame.h"
#include "txn/commit_time.h"
#include "txn/records.h"

namespace baton::cli {
namespace {

using server::BackupManifest;

std::string describe_passing(const txn::Passing& passing) {
  return fmt::format("{}, between commits of {} and {}", log::format_position(passing.position),
                     format_commit_time(passing.before), format_commit_time(passing.after));
}

Lsn choose_passing(const txn::Timeline& timeline) {
  const std::optional<txn::Passing> sole = timeline.sole_passing();
  if (!sole) {
    std::vector<std::string> points(timeline.passings().size());
    std::ranges::transform(timeline.passings(), points.begin(), describe_passing);
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "the primary's clock went back over that time, so it names no one point")
        .with_detail(fmt::format("It may have been passed at:\n  {}", fmt::join(points, "\n  ")))
        .with_hint("Give a position instead.");
  }
  if (timeline.passings().size() > 1) {
    fmt::print(stderr, "the primary's clock jumped over that time, but ran through it at {}\n",
               describe_passing(*sole));
  }
  return sole->position;
}

// From the last but one of those that come before any later than `time`, since the last may have
// been taken under a slow clock.
std::vector<BackupManifest> backups_to_read_from(std::int64_t time, const server::Vault& vault) {
  std::vector<BackupManifest> sound;
  for (const Lsn backup : vault.backups()) {
    if (const auto manifest = server::unless_damaged([&] { return vault.read_manifest(backup); })) {
      sound.push_back(*manifest);
    }
  }
  if (const std::vector<Lsn> all = vault.backups(); sound.empty() && !all.empty()) {
    vault.read_manifest(all.back());  // To say what is wrong.
  }
  const auto later =
      std::ranges::find_if(sound, [&](const auto& each) { return each.facts.time > time; });
  sound.erase(sound.begin(), later - std::min<std::ptrdiff_t>(2, later - sound.begin()));
  return sound;
}

}  // namespace

SqlError no_backup_before(const server::Vault& vault) {
  return {sqlstate::kUndefinedFile, "{} holds no backup{}", vault.name(),
          vault.backups().empty() ? "" : " from before that point"};
}

Lsn position_at(std::int64_t time, const server::Vault& vault, const Archive& archive) {
  txn::Timeline timeline(time);
  std::optional<SqlError> obstacle;  // Where the log stopped before it had passed the time.
  Lsn reached{};
  const std::vector<BackupManifest> backups = backups_to_read_from(time, vault);
  if (backups.empty()) {
    throw no_backup_before(vault);
  }
  GivenUpLog given_up(vault, backups.back());
  std::optional<Lsn> in_given_up_log;  // Where that passes the time.
  for (const BackupManifest& manifest : backups) {
    const replication::BackupFacts& backup = manifest.facts;
    if (backup.end <= reached) {
      continue;
    }
    if (!manifest.proof.empty()) {
      given_up.note(backup.end, replication::read_proof(manifest.proof).history.end, backup.time);
    }
    timeline.skip_to(backup.time);
    reached = backup.end;
    try {
      archive.read(backup.cluster, reached, archive.end(), [&](const Archive::Stretch& stretch) {
        for (const log::Record& record : stretch.records) {
          if (const std::int64_t committed = commit_time_of(record); committed != 0) {
            const Lsn number = stretch.number + (log::start_of(record) - stretch.position);
            given_up.note(number, record.end, committed);
            if (!given_up.was_replaced_by(time)) {
              timeline.add(txn::decode_ending(record), number);
            } else if (committed > time && !in_given_up_log) {
              in_given_up_log = number;
            }
          }
        }
        reached = stretch.number + stretch.bytes.size();
        return true;
      });
    } catch (const SqlError& error) {
      if (!server::is_damage(error)) {
        throw;
      }
      obstacle = timeline.last() <= time ? std::optional(error) : obstacle;
    }
  }
  if (!timeline.passings().empty()) {
    return choose_passing(timeline);
  }
  if (!timeline.has_earlier()) {
    throw no_backup_before(vault);
  }
  if (in_given_up_log) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "for that time the archive has only commits that the cluster has given up")
        .with_hint(fmt::format("Give a later time, or to restore those commits, the position {}.",
                               log::format_position(*in_given_up_log)));
  }
  throw obstacle.value_or(
      SqlError(sqlstate::kObjectNotInPrerequisiteState,
               "the archive has no commit after that time, so it may lack some before it")
          .with_detail(fmt::format("Its last is of {}.", format_commit_time(timeline.last())))
          .with_hint("Leave the time out to restore all that it has."));
}

}  // namespace baton::cli
