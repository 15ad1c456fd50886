#include "cli/backup/point_of_time.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "log/frame.h"

namespace baton::cli {
namespace {

using replication::BackupFacts;

// In microseconds. Quiet spells that are shorter than this are too common to be told from a jump.
constexpr std::int64_t kLeastJump = 600'000'000;

// Two commits in a row, with the time between them.
struct Passing {
  Lsn position;  // Where the second starts.
  std::int64_t before = 0;
  std::int64_t after = 0;

  std::string text() const {
    return fmt::format("{}, between commits of {} and {}", log::format_position(position),
                       format_commit_time(before), format_commit_time(after));
  }
};

class Timeline {
 public:
  explicit Timeline(std::int64_t time) : time_(time) {}

  // With no position, the log that leads up to this commit is not known.
  void add(std::int64_t commit, std::optional<Lsn> position) {
    if (last_ && *last_ > time_ && commit <= time_) {
      steps_back_.push_back(*last_ - commit);
    } else if (last_ && *last_ <= time_ && commit > time_ && position) {
      passings_.push_back({*position, *last_, commit});
    }
    has_earlier_ = has_earlier_ || commit <= time_;
    last_ = commit;
  }

  bool has_earlier() const { return has_earlier_; }
  bool has_passed() const { return !passings_.empty(); }
  std::int64_t last() const { return last_.value_or(0); }

  Lsn choose() const {
    std::vector<Passing> narrow = passings_;
    std::erase_if(narrow, [&](const Passing& each) { return is_jump(each); });
    if (narrow.size() != 1) {
      std::vector<std::string> points(passings_.size());
      std::ranges::transform(passings_, points.begin(), &Passing::text);
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "the primary's clock went back over that time, so it names no one point")
          .with_detail(fmt::format("It was passed at:\n  {}", fmt::join(points, "\n  ")))
          .with_hint("Give a position instead.");
    }
    if (passings_.size() > 1) {
      fmt::print(stderr, "the primary's clock jumped over that time, but ran through it at {}\n",
                 narrow.front().text());
    }
    return narrow.front().position;
  }

 private:
  // A clock that jumps ahead and is put right, or the reverse, moves both ways by the same amount.
  // Such a passing says nothing of when the time really was. Any other may be a quiet spell.
  bool is_jump(const Passing& passing) const {
    const std::int64_t width = passing.after - passing.before;
    return std::ranges::any_of(steps_back_, [&](std::int64_t step) {
      return step >= kLeastJump && width >= step && width - step <= step / 10;
    });
  }

  const std::int64_t time_;
  std::optional<std::int64_t> last_;
  bool has_earlier_ = false;
  std::vector<std::int64_t> steps_back_;  // Of those over the time, how far each went.
  std::vector<Passing> passings_;
};

// From the last but one of those that come before any later than `time`, since the last may have
// been taken under a slow clock.
std::vector<BackupFacts> backups_to_read_from(std::int64_t time, const server::Vault& vault) {
  std::vector<BackupFacts> sound;
  for (const Lsn backup : vault.backups()) {
    if (const auto manifest = server::unless_damaged([&] { return vault.read_manifest(backup); })) {
      sound.push_back(manifest->facts);
    }
  }
  if (const std::vector<Lsn> all = vault.backups(); sound.empty() && !all.empty()) {
    vault.read_manifest(all.back());  // To say what is wrong.
  }
  const auto later =
      std::ranges::find_if(sound, [&](const auto& each) { return each.time > time; });
  sound.erase(sound.begin(), later - std::min<std::ptrdiff_t>(2, later - sound.begin()));
  return sound;
}

}  // namespace

SqlError no_backup_before(const server::Vault& vault) {
  return {sqlstate::kUndefinedFile, "{} holds no backup{}", vault.name(),
          vault.backups().empty() ? "" : " from before that point"};
}

Lsn position_at(std::int64_t time, const server::Vault& vault, const Archive& archive) {
  Timeline timeline(time);
  std::optional<SqlError> obstacle;  // Where the log stopped before it had passed the time.
  Lsn reached{};
  for (const BackupFacts& backup : backups_to_read_from(time, vault)) {
    if (backup.end <= reached) {
      continue;
    }
    timeline.add(backup.time, std::nullopt);
    reached = backup.end;
    try {
      archive.read(backup.cluster, reached, archive.end(), [&](const Archive::Stretch& stretch) {
        for (const log::Record& record : stretch.records) {
          if (const std::int64_t commit = commit_time_of(record); commit != 0) {
            timeline.add(commit, stretch.number + (log::start_of(record) - stretch.position));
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
  if (timeline.has_passed()) {
    return timeline.choose();
  }
  if (!timeline.has_earlier()) {
    throw no_backup_before(vault);
  }
  throw obstacle.value_or(
      SqlError(sqlstate::kObjectNotInPrerequisiteState,
               "the archive has no commit after that time, so it may lack some before it")
          .with_detail(fmt::format("Its last is of {}.", format_commit_time(timeline.last())))
          .with_hint("Leave the time out to restore all that it has."));
}

}  // namespace baton::cli
