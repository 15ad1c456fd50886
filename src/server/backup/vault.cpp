#include "server/backup/vault.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "base/crypto.h"
#include "log/file_format.h"

namespace baton::server {
namespace {

// Up to release 0.3.0 a file had no envelope, but was this, a body, and an XXH3 of both.
constexpr std::string_view kOldFormat = "baton-backup-1\n";
constexpr const char* kOldDraftDir = "unfinished";
constexpr const char* kLogDir = "log";
constexpr const char* kHeadFile = "log/head";
constexpr const char* kBackupsDir = "backups";
constexpr const char* kPartsDir = "parts";
constexpr const char* kForksDir = "forks";
constexpr std::uint64_t kLongestPieceBytes = 16 << 20;

std::string inside(std::string_view folder, std::string_view name) {
  return fmt::format("{}/{}", folder, name);
}
std::string backup_dir(Lsn backup) { return inside(kBackupsDir, log::numbered_name(raw(backup))); }
std::string manifest_file(Lsn backup) { return inside(backup_dir(backup), "manifest"); }
std::string old_data_dir(Lsn backup) { return inside(backup_dir(backup), "data"); }
std::string piece_file(PieceName name) { return inside(kLogDir, name.text()); }
std::string part_file(const std::string& copy, std::uint64_t number) {
  return inside(inside(kPartsDir, copy), log::numbered_name(number));
}

// A manifest that may be put in its place at any time.
std::string claim_file(const std::string& copy, Lsn backup) {
  return inside(kPartsDir, fmt::format("{}-{}", copy, log::numbered_name(raw(backup))));
}
std::optional<std::uint64_t> backup_claimed_by(const std::string& name) {
  const std::size_t dash = name.find('-');
  return dash == std::string::npos ? std::nullopt : log::parse_numbered_name(name.substr(dash + 1));
}

// A number, or a draft of one. The folder may hold an operator's own files too.
bool is_named_as_ours(const std::string& name) {
  return log::parse_numbered_name(name.substr(0, name.find(".new"))).has_value();
}

[[noreturn]] void throw_damaged(const std::string& full_name) {
  throw SqlError(sqlstate::kDataCorrupted, "{} is damaged", full_name);
}

std::optional<PieceName> parse_piece_name(std::string_view name) {
  const std::size_t dash = name.find('-');
  const auto from = log::parse_numbered_name(name.substr(0, dash));
  const auto to = log::parse_numbered_name(name.substr(dash + 1));
  return from && to && from < to ? std::optional(PieceName{Lsn{*from}, Lsn{*to}}) : std::nullopt;
}

[[noreturn]] void throw_foreign(const std::string& full_name) {
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "{} belongs to another cluster",
                 full_name)
      .with_hint("A restored cluster is a new one, and needs a folder of its own for backups.");
}

}  // namespace

Vault::Contents Vault::read(const std::string& name, std::string buffer) const {
  const std::unique_ptr<Depot::Reader> file = depot_->read(name);
  std::string bytes(kEnvelopeMarkBytes, '\0');
  bytes.resize(file->read(bytes));
  if (is_envelope(bytes)) {
    return {EnvelopeReader(key_, *depot_, name, *file, bytes).read_rest(std::move(buffer))};
  }
  bytes += file->read_rest();
  const std::size_t checked = bytes.size() - sizeof(XXH64_hash_t);
  if (bytes.size() < kOldFormat.size() + sizeof(XXH64_hash_t) || !bytes.starts_with(kOldFormat) ||
      load<XXH64_hash_t>(bytes.data() + checked) != XXH3_64bits(bytes.data(), checked)) {
    throw_damaged(depot_->full_name(name));
  }
  key_.refuse_plain(depot_->full_name(name));
  return {bytes.substr(kOldFormat.size(), checked - kOldFormat.size()), true};
}

std::optional<ArchiveHead> Vault::read_head() const {
  if (!depot_->exists(kHeadFile) && pieces().empty()) {
    return std::nullopt;
  }
  const std::string body = read(kHeadFile).body;
  ByteReader in(body);
  return ArchiveHead{in.varint(), in.varint<Lsn>(), in.varint<Lsn>()};
}

std::optional<ArchiveHead> Vault::sound_head() const {
  return unless_damaged([&] { return read_head(); }).value_or(std::nullopt);
}

std::optional<ArchiveHead> Vault::head_by_pieces(std::uint64_t cluster) const {
  std::optional<ArchiveHead> head = sound_head();
  for (const PieceName piece : pieces(head ? head->end : Lsn{})) {
    if (!head) {
      head = {cluster, piece.from, backups().empty() ? Lsn{} : piece.from};
    }
    head->gap_end = std::max(head->gap_end, piece.from > head->end ? piece.from : Lsn{});
    head->end = std::max(head->end, piece.to);
  }
  return head;
}

void Vault::begin_log() const { depot_->make_folder(kLogDir); }

void Vault::write_head(const ArchiveHead& head) const {
  std::string body;
  ByteWriter(body).varint(head.cluster).varint(head.end).varint(head.gap_end);
  depot_->put(kHeadFile, put_in_envelope(key_, kHeadFile, body));
}

std::string PieceName::text() const {
  return fmt::format("{}-{}", log::numbered_name(raw(from)), log::numbered_name(raw(to)));
}

std::vector<PieceName> Vault::pieces(Lsn wanted) const {
  const std::string after =
      raw(wanted) > kLongestPieceBytes ? log::numbered_name(raw(wanted) - kLongestPieceBytes) : "";
  std::vector<PieceName> found;
  for (const std::string& name : depot_->list(kLogDir, after)) {
    if (const std::optional<PieceName> piece = parse_piece_name(name)) {
      found.push_back(*piece);
    }
  }
  return found;
}

Piece Vault::read_piece(std::uint64_t cluster, PieceName name) const {
  const std::string body = read(piece_file(name)).body;
  ByteReader in(body);
  if (in.varint() != cluster) {
    throw_foreign(depot_->full_name(piece_file(name)));
  }
  const auto from = in.varint<Lsn>();
  Piece piece{in.varint<Lsn>(), std::string(in.rest())};
  if (PieceName{from, from + piece.records.size()} != name) {
    throw_damaged(depot_->full_name(piece_file(name)));
  }
  return piece;
}

void Vault::write_piece(std::uint64_t cluster, Lsn from, const Piece& piece) const {
  std::string start;
  ByteWriter(start).varint(cluster).varint(from).varint(piece.position);
  const std::string file = piece_file({from, from + piece.records.size()});
  depot_->put(file, put_in_envelope(key_, file, start, piece.records));
}

bool Vault::contradicts(std::uint64_t cluster, Lsn from, std::string_view records) const {
  return std::ranges::any_of(pieces(from), [&](PieceName name) {
    const Lsn first = std::max(from, name.from);
    const Lsn last = std::min(from + records.size(), name.to);
    const std::optional<Piece> piece =
        first < last ? unless_damaged([&] { return read_piece(cluster, name); }) : std::nullopt;
    return piece && piece->records.compare(first - name.from, last - first,
                                           records.substr(first - from, last - first)) != 0;
  });
}

// Keeps the newest piece, which shows what history the log is of. It goes by the stem, so that what
// a killed archiver was writing goes too.
void Vault::remove_log_before(Lsn end) const {
  const std::vector<PieceName> later = pieces(end);
  const std::vector<PieceName> newest = later.empty() ? pieces() : later;
  end = newest.empty() ? end : std::min(end, newest.back().from);
  std::vector<std::string> unwanted;
  for (const std::string& name : depot_->list(kLogDir)) {
    if (const auto piece = parse_piece_name(name.substr(0, name.find('.')));
        piece && piece->to <= end) {
      unwanted.push_back(inside(kLogDir, name));
    }
  }
  depot_->remove(unwanted);
}

std::vector<Lsn> Vault::backups() const {
  std::vector<Lsn> ends;
  for (const std::string& name : depot_->list(kBackupsDir)) {
    if (const auto end = log::parse_numbered_name(name)) {
      ends.push_back(Lsn{*end});
    }
  }
  return ends;
}

BackupManifest Vault::read_manifest(Lsn backup) const {
  const Contents file = read(manifest_file(backup));
  BackupManifest manifest = BackupManifest::decode(file.body, file.is_old);
  if (manifest.facts.end != backup) {
    throw_damaged(depot_->full_name(manifest_file(backup)));
  }
  return manifest;
}

std::string Vault::read_part(const std::string& copy, std::uint64_t number,
                             std::string buffer) const {
  return read(part_file(copy, number), std::move(buffer)).body;
}

std::string Vault::name_of(Lsn backup, const BackupFile& file) {
  return inside(old_data_dir(backup), file.name);
}

Vault::Lock Vault::begin_change(Depot::Waits waits) const {
  depot_->make_folder("");
  Lock lock = depot_->lock("lock", waits);
  if (lock) {
    remove_strays(*lock);
  }
  return lock;
}

std::string Vault::begin_copy() const {
  std::string copy = random_hex(8);
  depot_->make_folder(inside(kPartsDir, copy));
  return copy;
}

void Vault::write_part(const std::string& copy, std::uint64_t number,
                       std::string_view chunks) const {
  const std::string file = part_file(copy, number);
  thread_local std::string sealed;  // The threads that write parts end with their backup.
  sealed.reserve(std::bit_ceil(chunks.size()) / 16 * 17);
  sealed = put_in_envelope(key_, file, chunks, {}, Compression::kQuick, std::move(sealed));
  depot_->put(file, sealed);
}

// A backup of an idle cluster can end where the last one does, and then takes its place. The lock
// can lapse between any two steps, but whoever has it after the confirmation finds the claim.
void Vault::finish_backup(const BackupManifest& manifest, Depot::Lock& lock) const {
  const std::string body = manifest.encode();
  const std::string file = manifest_file(manifest.facts.end);
  const std::string claim = claim_file(manifest.layers.front().copy, manifest.facts.end);
  depot_->put(claim, put_in_envelope(key_, claim, body));
  try {
    lock.confirm();
  } catch (const SqlError&) {
    depot_->remove({claim});
    throw;
  }
  depot_->put_with_folder(file, put_in_envelope(key_, file, body));
  if (!depot_->exists(claim)) {
    depot_->remove_folder(backup_dir(manifest.facts.end));  // It has been pruned meanwhile.
  }
  depot_->remove({claim});
  depot_->remove_folder(old_data_dir(manifest.facts.end));
  remove_strays(lock);
}

void Vault::remove_before(Lsn oldest, Depot::Lock& lock) const {
  for (const std::string& name : depot_->list(kPartsDir)) {
    if (backup_claimed_by(name).value_or(raw(oldest)) < raw(oldest)) {
      depot_->remove({inside(kPartsDir, name)});
    }
  }
  for (const Lsn backup : backups()) {
    if (backup < oldest) {
      depot_->remove_folder(backup_dir(backup));
    }
  }
  remove_strays(lock);
  remove_log_before(oldest);
}

// A manifest that cannot be read may be put back, so then no parts are known to be strays. A
// claim goes only once its manifest is there, so the claims are read first.
void Vault::remove_strays(Depot::Lock& lock) const {
  const std::vector<std::string> copies = depot_->list(kPartsDir);
  std::set<std::string> strays;
  std::ranges::copy_if(copies, std::inserter(strays, strays.end()), is_named_as_ours);
  const auto spare = [&](const std::optional<BackupManifest>& manifest) {
    std::erase_if(strays, [&](const std::string& copy) {
      return !manifest || std::ranges::count(manifest->layers, copy, &PageLayer::copy) != 0;
    });
  };
  for (const std::string& name : copies) {
    if (backup_claimed_by(name)) {
      spare(unless_damaged(
          [&] { return BackupManifest::decode(read(inside(kPartsDir, name)).body); }));
    }
  }
  for (const Lsn backup : backups()) {
    spare(unless_damaged([&] { return read_manifest(backup); }));
  }
  lock.confirm();
  for (const std::string& copy : strays) {
    depot_->remove_folder(inside(kPartsDir, copy));
  }
  for (const std::string& name : depot_->list(kBackupsDir)) {
    if (name.ends_with(".new") && is_named_as_ours(name)) {
      depot_->remove_folder(inside(kBackupsDir, name));
    }
  }
  depot_->remove_folder(kOldDraftDir);
}

Vault::Lock Vault::lock_forks() const try {
  return depot_->lock("forks.lock", Depot::Waits::kYes);
} catch (const SqlError&) {
  return nullptr;
}

std::vector<Fork> Vault::forks(std::uint64_t cluster) const {
  std::vector<Fork> found;
  for (const std::string& name : depot_->list(kForksDir)) {
    const auto epoch = log::parse_numbered_name(name);
    const auto body = unless_damaged([&] { return read(inside(kForksDir, name)).body; });
    if (!epoch || !body) {
      continue;
    }
    ByteReader in(*body);
    const auto time = [&] { return std::chrono::milliseconds(in.varint<std::int64_t>()); };
    if (in.varint() == cluster) {
      found.push_back({Epoch{*epoch}, Fork::Time(time()), Fork::Time(time()), time()});
      if (const Fork::Time began(in.done() ? Fork::Time::duration() : time());
          began != Fork::Time()) {
        found.back().run_began = began;
      }
      found.back().first_id = in.done() ? TxnId{} : TxnId{in.varint()};
    }
  }
  return found;
}

bool Vault::add_fork(std::uint64_t cluster, const Fork& fork) const {
  const std::string file = inside(kForksDir, log::numbered_name(raw(fork.epoch)));
  depot_->make_folder(kForksDir);
  std::string body;
  ByteWriter out(body);
  out.varint(cluster).varint(fork.made.time_since_epoch().count());
  out.varint(fork.parted.time_since_epoch().count()).varint(fork.lost.count());
  out.varint(fork.run_began.value_or(Fork::Time()).time_since_epoch().count())
      .varint(fork.first_id);
  return depot_->put_new(file, put_in_envelope(key_, file, body));
}

// Any one sound file says whose they all are.
void Vault::require_owner(std::uint64_t cluster) const {
  if (const std::optional<ArchiveHead> head = sound_head()) {
    if (head->cluster != cluster) {
      throw_foreign(name());
    }
    return;
  }
  for (const PieceName piece : pieces()) {
    if (unless_damaged([&] { return read_piece(cluster, piece); })) {
      return;
    }
  }
  for (const Lsn backup : backups()) {
    const auto manifest = unless_damaged([&] { return read_manifest(backup); });
    if (manifest && manifest->facts.cluster != cluster) {
      throw_foreign(name());
    }
  }
}

void Vault::throw_other_history() const {
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                 "{} holds commits that this cluster does not have", name())
      .with_hint(fmt::format(
          "If its disks were put back to an earlier state, it needs a new folder for backups. "
          "Change archive_dir, if that is set, and drop the slot {}.",
          replication::kArchiveSlot));
}

}  // namespace baton::server
