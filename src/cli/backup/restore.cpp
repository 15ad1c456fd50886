// Making a data folder from a backup and the archived log after it.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <optional>

#include "base/check.h"
#include "base/error.h"
#include "cli/backup/archive.h"
#include "cli/backup/backup.h"
#include "cli/backup/files.h"
#include "cli/backup/fork.h"
#include "cli/backup/point_of_time.h"
#include "cluster/folder.h"
#include "io/background.h"
#include "log/frame.h"
#include "pages/folder_sink.h"
#include "pages/folder_source.h"
#include "server/backup/restore_holds.h"
#include "server/machine.h"
#include "tree/missing_free_pages.h"
#include "txn/commit_order.h"
#include "txn/slots.h"
#include "txn/store.h"
#include "txn/token.h"

namespace baton::cli {
namespace {

using log::format_position;
using server::BackupManifest;
using server::Vault;

constexpr std::uint64_t kMostUnreplayedBytes = 256 << 20;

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

// The folder that the log is replayed in.
struct Workplace {
  pages::StorageOptions storage;
  pages::ShardSet shards = pages::ShardSet::kAll;
};

pages::ShardSet parse_share(const std::string& text) {
  const std::vector<std::string> halves = absl::StrSplit(text, '/');
  unsigned number = 0;
  unsigned servers = 0;
  if (halves.size() != 2 || !absl::SimpleAtoi(halves[0], &number) ||
      !absl::SimpleAtoi(halves[1], &servers) || number == 0 || number > servers ||
      servers > pages::kShards) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "\"{}\" is not one page server of up to {}, such as 2/8", text, pages::kShards);
  }
  pages::ShardSet shards{};
  for (unsigned shard = 0; shard < pages::kShards; ++shard) {
    if (shard * servers / pages::kShards == number - 1) {
      shards = shards | pages::only(shard);
    }
  }
  return shards;
}

// A new cluster needs a new key for tokens, so even a voter's restore has that one shard for a
// while.
Workplace workplace_of(const PointInTime& options) {
  Workplace place{{.dir = options.data_dir}};
  if (options.without_pages) {
    place.storage.dir /= "draft";
    place.shards = pages::only(pages::shard_of(tree::root_of(txn::kTokenKeyTree)));
  } else if (!options.page_server.empty()) {
    place.shards = parse_share(options.page_server);
  } else {
    return place;
  }
  place.storage.keeping = pages::Keeping::kShards;
  return place;
}

// Replay slows sharply once the changes that wait beside the pages no longer fit.
std::uint64_t memory_to_replay(const BackupManifest& backup, pages::ShardSet shards) {
  std::uint64_t stored = backup.layers.empty() ? 0 : backup.layers.back().bytes;
  for (const server::BackupFile& file : backup.files) {
    stored += file.bytes;
  }
  return std::min(std::max<std::uint64_t>(stored / pages::kShards * count(shards) / 4, 1 << 30),
                  server::available_memory() / 2);
}

// Where the restored log is to end.
Lsn find_target(const PointInTime& options, const Vault& vault, const Archive& archive) {
  if (!options.position.empty()) {
    return parse_position(options.position);
  }
  if (!options.time.empty()) {
    return position_at(parse_time(options.time), vault, archive);
  }
  return archive.newest_position();
}

// Copies the newest sound backup from which the log leads to the target.
BackupManifest copy_backup(const PointInTime& options, const Vault& vault, const Archive& archive,
                           Lsn target, Workplace& place,
                           std::optional<cluster::RestoredFolder>& folder) {
  std::vector<Lsn> backups = vault.backups();
  std::erase_if(backups, [&](Lsn backup) { return backup > target; });
  if (backups.empty()) {
    throw no_backup_before(vault);
  }
  while (true) {
    archive.require(backups.back(), target);
    BackupManifest backup;
    const auto is_sound = [&](const auto& read) {
      try {
        read();
        return true;
      } catch (const SqlError& error) {
        if (server::is_damage(error) && vault.was_replaced(backups.back(), backup)) {
          return false;
        }
        if (!server::is_damage(error) || backups.size() == 1) {
          throw;
        }
        fmt::print(stderr, "{}, so an older backup is tried\n", error.message);
        backups.pop_back();
        return false;
      }
    };
    if (!is_sound([&] { backup = vault.read_manifest(backups.back()); })) {
      continue;
    }
    if (options.time.empty() && options.position.empty()) {
      archive.require_for(backup.facts);
    }
    place.storage.memory_bytes =
        options.memory_bytes != 0 ? options.memory_bytes : memory_to_replay(backup, place.shards);
    folder.emplace(options.data_dir);
    const bool is_wanted_alone = !options.position.empty() && target == backup.facts.end;
    const auto piece = is_wanted_alone ? std::nullopt : archive.piece_before(backup.facts.end);
    if (is_sound([&] { unpack_backup(vault, backup, piece, place.storage, place.shards); })) {
      return backup;
    }
  }
}

// Returns whether it came to a record that is past the target.
bool append_up_to(Lsn target, const Archive::Stretch& stretch, txn::Store& store) {
  const auto past = std::ranges::find_if(stretch.records, [&](const log::Record& record) {
    return stretch.number + (record.end - stretch.position) > target;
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

void become_a_new_cluster(txn::Store& store, const server::Fork& fork) {
  log::Log& log = store.log();
  const Lsn first = log.lead(fork.epoch, log::Log::Replicas::kNone, log::Log::Past::kInDoubt);
  log.wait_saved(first, kNever, runtime::Interruptible::kNo);
  store.promote(fork.lost);
  txn::replace_token_key(store);
  for (const txn::Slot& slot : store.slots().table().list()) {
    store.slots().table().erase(slot);
  }
  log.wait_saved(log.appended(), kNever, runtime::Interruptible::kNo);
}

void checkpoint_restored(txn::Store& store) {
  CHECK(store.storage().checkpoint_now(kNever), "a restored folder could not be checkpointed");
}

// So the pages that the backup lacked were indeed free.
void require_pages_in_use(txn::Store& store, const Vault& vault) {
  const pages::Holdings& holdings = store.storage().holdings();
  pages::BufferPool& pool = store.storage().pool();
  for (PageId map{}; pool.write(map).lsn() != Lsn{}; map = tree::next_map(map)) {
    for (const PageId page : tree::pages_in_use(pool.write(map))) {
      if (!tree::is_reserved(page) && !holdings.has(page) && pool.write(page).lsn() == Lsn{}) {
        throw server::missing_page(vault, page);
      }
    }
  }
}

// A voter keeps its log from its checkpoint on, which must be where the page servers' logs end.
void make_voters_folder(txn::Store& draft, const server::Fork& fork,
                        const std::filesystem::path& dir) {
  draft.storage().stop_checkpoints();
  checkpoint_restored(draft);
  draft.pause_chores_for_good();  // Rollbacks need the other shards.
  become_a_new_cluster(draft, fork);
  pages::FolderSource source(draft.storage());
  pages::FolderSink sink({.dir = dir, .keeping = pages::Keeping::kNothing});
  for (std::string chunk; source.next(chunk);) {
    sink.accept(chunk);
  }
}

}  // namespace

void restore_backup(const PointInTime& options) {
  io::exit_on_failure();
  tree::may_lack_freed_pages = true;
  Workplace place = workplace_of(options);
  const Vault vault(options.vault);
  const server::RestoreHold hold(vault);
  const Archive archive(vault);
  const Lsn target = find_target(options, vault, archive);
  std::optional<cluster::RestoredFolder> folder;
  const BackupManifest backup = copy_backup(options, vault, archive, target, place, folder);
  {
    txn::Store store({.storage = place.storage, .background_cleanup = false});
    archive.read(backup.facts.cluster, backup.facts.end, target,
                 [&](const Archive::Stretch& each) { return !append_up_to(target, each, store); });
    store.wait_published(store.log().appended(), kNever);
    if (place.shards == pages::ShardSet::kAll) {
      require_pages_in_use(store, vault);
    }
    const txn::Snapshot last = *store.order().published();
    const Lsn end = store.log().numbering().number_of(store.log().appended());
    if (options.without_pages) {
      make_voters_folder(store, begin_fork(vault, backup.facts.cluster, store), options.data_dir);
    } else {
      if (options.page_server.empty()) {  // A page server follows the voter into the new cluster.
        become_a_new_cluster(store, begin_fork(vault, backup.facts.cluster, store));
      }
      checkpoint_restored(store);
    }
    fmt::print("restored up to {}; {}\n", format_position(end),
               last.commit_time == 0
                   ? "it has no commit"
                   : "the last commit is of " + format_commit_time(last.commit_time));
  }
  if (options.without_pages) {
    io::system_disk().remove(place.storage.dir);
  }
  folder->finish();
}

}  // namespace baton::cli
