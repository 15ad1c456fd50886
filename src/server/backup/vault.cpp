#include "server/backup/vault.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <fstream>

#include "base/bytes.h"
#include "base/error.h"
#include "cluster/private_file.h"
#include "log/file_format.h"
#include "runtime/task.h"

namespace baton::server {
namespace {

namespace fs = std::filesystem;
using io::system_disk;

// Each file of ours is this, a body, and an XXH3 of both.
constexpr std::string_view kFormat = "baton-backup-1\n";
constexpr const char* kLogDir = "log";
constexpr const char* kHeadFile = "log/head";
constexpr const char* kBackupsDir = "backups";
constexpr const char* kForksDir = "forks";
constexpr const char* kDraftDir = "unfinished";
constexpr const char* kDataDir = "data";
constexpr const char* kManifestFile = "manifest";

[[noreturn]] void throw_damaged(const fs::path& file) {
  throw SqlError(sqlstate::kDataCorrupted, "{} is damaged", file.string());
}

// The body is `start` and then `rest`, which may be megabytes of the heap that statements share.
void write_checked(const fs::path& file, std::string_view start, std::string_view rest = {}) {
  std::string bytes;
  bytes.reserve(kFormat.size() + start.size() + rest.size() + sizeof(XXH64_hash_t));
  bytes.append(kFormat).append(start).append(rest);
  ByteWriter(bytes).fixed(XXH3_64bits(bytes.data(), bytes.size()));
  cluster::write_private_file(file, bytes);
}

std::string read_checked(const fs::path& file) {
  std::ifstream in(file, std::ios::binary | std::ios::ate);
  if (!in) {
    throw SqlError(sqlstate::kUndefinedFile, "{} is missing or cannot be read", file.string());
  }
  std::string bytes(in.tellg(), '\0');
  const std::size_t checked = bytes.size() - sizeof(XXH64_hash_t);
  if (!in.seekg(0).read(bytes.data(), std::ssize(bytes)) ||
      bytes.size() < kFormat.size() + sizeof(XXH64_hash_t) ||
      load<XXH64_hash_t>(bytes.data() + checked) != XXH3_64bits(bytes.data(), checked)) {
    throw_damaged(file);
  }
  if (!bytes.starts_with(kFormat)) {
    throw SqlError(sqlstate::kFeatureNotSupported, "{} was written by a newer version of Baton",
                   file.string());
  }
  return bytes.substr(kFormat.size(), checked - kFormat.size());
}

std::vector<std::string> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  if (system_disk().exists(folder)) {
    names = system_disk().list(folder);
  }
  std::ranges::sort(names);
  return names;
}

std::optional<PieceName> parse_piece_name(std::string_view name) {
  const std::size_t dash = name.find('-');
  const auto from = log::parse_numbered_name(name.substr(0, dash));
  const auto to = log::parse_numbered_name(name.substr(dash + 1));
  return from && to && from < to ? std::optional(PieceName{Lsn{*from}, Lsn{*to}}) : std::nullopt;
}

[[noreturn]] void throw_foreign(const fs::path& path) {
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "{} belongs to another cluster",
                 path.string())
      .with_hint("A restored cluster is a new one, and needs a folder of its own for backups.");
}

}  // namespace

std::optional<ArchiveHead> Vault::read_head() const {
  if (!system_disk().exists(dir_ / kHeadFile) && pieces().empty()) {
    return std::nullopt;
  }
  const std::string body = read_checked(dir_ / kHeadFile);
  ByteReader in(body);
  return ArchiveHead{in.varint(), in.varint<Lsn>(), in.varint<Lsn>()};
}

std::optional<ArchiveHead> Vault::sound_head() const {
  return unless_damaged([&] { return read_head(); }).value_or(std::nullopt);
}

std::optional<ArchiveHead> Vault::head_by_pieces(std::uint64_t cluster) const {
  std::optional<ArchiveHead> head = sound_head();
  for (const PieceName piece : pieces()) {
    if (!head) {
      head = {cluster, piece.from, backups().empty() ? Lsn{} : piece.from};
    }
    head->gap_end = std::max(head->gap_end, piece.from > head->end ? piece.from : Lsn{});
    head->end = std::max(head->end, piece.to);
  }
  return head;
}

void Vault::begin_log() const { system_disk().create_folder(dir_ / kLogDir); }

void Vault::write_head(const ArchiveHead& head) const {
  std::string body;
  ByteWriter(body).varint(head.cluster).varint(head.end).varint(head.gap_end);
  write_checked(dir_ / kHeadFile, body);
}

std::string PieceName::text() const {
  return fmt::format("{}-{}", log::numbered_name(raw(from)), log::numbered_name(raw(to)));
}

fs::path Vault::piece_file(PieceName name) const { return dir_ / kLogDir / name.text(); }

std::vector<PieceName> Vault::pieces() const {
  std::vector<PieceName> found;
  for (const std::string& name : names_in(dir_ / kLogDir)) {
    if (const std::optional<PieceName> piece = parse_piece_name(name)) {
      found.push_back(*piece);
    }
  }
  return found;
}

Piece Vault::read_piece(std::uint64_t cluster, PieceName name) const {
  const std::string body = read_checked(piece_file(name));
  ByteReader in(body);
  if (in.varint() != cluster) {
    throw_foreign(piece_file(name));
  }
  const auto from = in.varint<Lsn>();
  Piece piece{in.varint<Lsn>(), std::string(in.rest())};
  if (PieceName{from, from + piece.records.size()} != name) {
    throw_damaged(piece_file(name));
  }
  return piece;
}

void Vault::write_piece(std::uint64_t cluster, Lsn from, const Piece& piece) const {
  std::string start;
  ByteWriter(start).varint(cluster).varint(from).varint(piece.position);
  write_checked(piece_file({from, from + piece.records.size()}), start, piece.records);
}

bool Vault::contradicts(std::uint64_t cluster, Lsn from, std::string_view records) const {
  return std::ranges::any_of(pieces(), [&](PieceName name) {
    const Lsn first = std::max(from, name.from);
    const Lsn last = std::min(from + records.size(), name.to);
    const std::optional<Piece> piece =
        first < last ? unless_damaged([&] { return read_piece(cluster, name); }) : std::nullopt;
    return piece && piece->records.compare(first - name.from, last - first,
                                           records.substr(first - from, last - first)) != 0;
  });
}

// By the stem, so that what a killed archiver was writing goes too.
void Vault::remove_log_before(Lsn end) const {
  const std::vector<PieceName> all = pieces();
  end = all.empty() ? end : std::min(end, all.back().from);
  for (const std::string& name : names_in(dir_ / kLogDir)) {
    if (const auto piece = parse_piece_name(fs::path(name).stem().string());
        piece && piece->to <= end) {
      system_disk().remove(dir_ / kLogDir / name);
    }
  }
}

fs::path Vault::backup_dir(Lsn backup) const {
  return dir_ / kBackupsDir / log::numbered_name(raw(backup));
}

fs::path Vault::data_of(Lsn backup) const { return backup_dir(backup) / kDataDir; }
fs::path Vault::draft_data() const { return dir_ / kDraftDir / kDataDir; }

std::vector<Lsn> Vault::backups() const {
  std::vector<Lsn> ends;
  for (const std::string& name : names_in(dir_ / kBackupsDir)) {
    if (const auto end = log::parse_numbered_name(name)) {
      ends.push_back(Lsn{*end});
    }
  }
  return ends;
}

BackupManifest Vault::read_manifest(Lsn backup) const {
  const std::string body = read_checked(backup_dir(backup) / kManifestFile);
  ByteReader in(body);
  BackupManifest manifest{
      {in.varint(), in.varint<Lsn>(), in.varint<std::int64_t>(), in.varint<bool>()}};
  while (!in.done()) {
    manifest.files.push_back({std::string(in.sized()), in.varint(), in.varint()});
  }
  if (manifest.facts.end != backup) {
    throw_damaged(backup_dir(backup) / kManifestFile);
  }
  return manifest;
}

// A backup of an idle cluster can end where the last one does, and then takes its place.
void Vault::finish_backup(const BackupManifest& manifest) const {
  std::string body;
  ByteWriter out(body);
  out.varint(manifest.facts.cluster).varint(manifest.facts.end).varint(manifest.facts.time);
  out.varint(manifest.facts.has_archive);
  for (const BackupFile& file : manifest.files) {
    out.sized(file.name).varint(file.bytes).varint(file.checksum);
  }
  write_checked(dir_ / kDraftDir / kManifestFile, body);
  const fs::path target = backup_dir(manifest.facts.end);
  system_disk().create_folder(target.parent_path());
  if (!system_disk().exists(target)) {
    system_disk().rename(dir_ / kDraftDir, target);
  } else if (::renameat2(AT_FDCWD, (dir_ / kDraftDir).c_str(), AT_FDCWD, target.c_str(),
                         RENAME_EXCHANGE) != 0) {
    throw SqlError(sqlstate::kDuplicateObject, "nothing has changed since the backup {}",
                   target.string());
  }
  system_disk().sync_folder(target.parent_path());
  system_disk().remove(dir_ / kDraftDir);
}

void Vault::remove_backup(Lsn backup) const {
  system_disk().rename(backup_dir(backup), dir_ / kDraftDir);
  system_disk().sync_folder(dir_ / kBackupsDir);
  system_disk().remove(dir_ / kDraftDir);
}

std::unique_ptr<io::File> Vault::begin_change() const {
  system_disk().create_folder(dir_);
  auto lock = system_disk().open(dir_ / "lock", io::Disk::Create::kIfMissing);
  if (!lock->try_lock()) {
    throw SqlError(sqlstate::kObjectInUse, "another backup or prune is running in {}",
                   dir_.string());
  }
  system_disk().remove(dir_ / kDraftDir);
  return lock;
}

std::unique_ptr<io::File> Vault::lock_forks() const try {
  auto lock = system_disk().open(dir_ / "forks.lock", io::Disk::Create::kIfMissing);
  while (!lock->try_lock()) {
    runtime::sleep_for(std::chrono::milliseconds(10));
  }
  return lock;
} catch (const SqlError&) {
  return nullptr;
}

std::vector<Fork> Vault::forks(std::uint64_t cluster) const {
  std::vector<Fork> found;
  for (const std::string& name : names_in(dir_ / kForksDir)) {
    const auto epoch = log::parse_numbered_name(name);
    const auto body = unless_damaged([&] { return read_checked(dir_ / kForksDir / name); });
    if (!epoch || !body) {
      continue;
    }
    ByteReader in(*body);
    const auto time = [&] { return std::chrono::milliseconds(in.varint<std::int64_t>()); };
    if (in.varint() == cluster) {
      found.push_back({Epoch{*epoch}, Fork::Time(time()), Fork::Time(time()), time()});
      if (!in.done()) {
        found.back().run_began = Fork::Time(time());
      }
    }
  }
  return found;
}

bool Vault::add_fork(std::uint64_t cluster, const Fork& fork) const {
  const fs::path file = dir_ / kForksDir / log::numbered_name(raw(fork.epoch));
  system_disk().create_folder(file.parent_path());
  // Any other failure comes again below.
  if (const int fd = ::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600); fd >= 0) {
    ::close(fd);
  } else if (errno == EEXIST) {
    return false;
  }
  std::string body;
  ByteWriter out(body);
  out.varint(cluster).varint(fork.made.time_since_epoch().count());
  out.varint(fork.parted.time_since_epoch().count()).varint(fork.lost.count());
  if (fork.run_began) {
    out.varint(fork.run_began->time_since_epoch().count());
  }
  write_checked(file, body);
  return true;
}

// Any one sound file says whose they all are.
void Vault::require_owner(std::uint64_t cluster) const {
  if (const std::optional<ArchiveHead> head = sound_head()) {
    if (head->cluster != cluster) {
      throw_foreign(dir_);
    }
    return;
  }
  for (const PieceName name : pieces()) {
    if (unless_damaged([&] { return read_piece(cluster, name); })) {
      return;
    }
  }
  for (const Lsn backup : backups()) {
    const auto manifest = unless_damaged([&] { return read_manifest(backup); });
    if (manifest && manifest->facts.cluster != cluster) {
      throw_foreign(dir_);
    }
  }
}

void Vault::throw_other_history() const {
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                 "{} holds commits that this cluster does not have", dir_.string())
      .with_hint(fmt::format(
          "If its disks were put back to an earlier state, it needs a new folder for backups. "
          "Change archive_dir, if that is set, and drop the slot {}.",
          replication::kArchiveSlot));
}

}  // namespace baton::server
