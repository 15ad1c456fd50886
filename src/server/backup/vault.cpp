#include "server/backup/vault.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "base/crypto.h"
#include "log/file_format.h"
#include "log/frame.h"
#include "server/backup/restore_holds.h"

namespace baton::server {
namespace {

// Up to release 0.3.0 a file had no envelope, but was this, a body, and an XXH3 of both.
constexpr std::string_view kOldFormat = "baton-backup-1\n";
constexpr const char* kOldDraftDir = "unfinished";
constexpr const char* kLogDir = "log";
constexpr const char* kHeadFile = "log/head";
constexpr const char* kBackupsDir = "backups";
constexpr const char* kTakenDir = "taken";
constexpr const char* kPrunedDir = "pruned";
constexpr const char* kPartsDir = "parts";
constexpr const char* kForksDir = "forks";
constexpr std::uint64_t kLongestPieceBytes = 16 << 20;
constexpr std::size_t kPiecesRemovedAtOnce = 1000;

std::string inside(std::string_view folder, std::string_view name) {
  return fmt::format("{}/{}", folder, name);
}
std::string backup_dir(Lsn backup) { return inside(kBackupsDir, log::numbered_name(raw(backup))); }
std::string manifest_file(Lsn backup) { return inside(backup_dir(backup), "manifest"); }
std::string receipt_file(Lsn backup) { return inside(kTakenDir, log::numbered_name(raw(backup))); }
std::string prune_mark(Lsn oldest) { return inside(kPrunedDir, log::numbered_name(raw(oldest))); }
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

std::set<Lsn> positions_in(const Depot& depot, const char* folder) {
  std::set<Lsn> positions;
  depot.for_each(folder, "", [&](const std::string& name) {
    if (const auto position = log::parse_numbered_name(name)) {
      positions.insert(Lsn{*position});
    }
  });
  return positions;
}

std::vector<std::uint64_t> parts_of(const BackupManifest& manifest, const PageLayer& layer) {
  std::vector<PartRun> runs = layer.runs;
  if (&layer == &manifest.layers.front()) {
    runs.push_back({0, manifest.log_parts});
  }
  std::vector<std::uint64_t> numbers;
  for (const PartRun& run : runs) {
    for (std::uint64_t number = run.first; number < run.first + run.count; ++number) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

ArchiveHead decode_head(std::string_view body) {
  ByteReader in(body);
  return {in.varint(), in.varint<Lsn>(), in.varint<Lsn>()};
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

std::optional<ArchiveHead> Vault::read_head() const try {
  return decode_head(read(kHeadFile).body);
} catch (const SqlError& error) {
  if (error.state != sqlstate::kUndefinedFile || depot_->exists(kHeadFile) || !pieces().empty()) {
    throw;
  }
  return std::nullopt;
}

std::optional<ArchiveHead> Vault::sound_head() const {
  return unless_damaged([&] { return decode_head(read(kHeadFile).body); });
}

ArchiveTail Vault::tail(std::uint64_t cluster, std::optional<ArchiveHead> head, Lsn wanted) const {
  std::vector<PieceName> found = pieces(head ? std::min(head->end, wanted) : Lsn{});
  for (const PieceName piece : found) {
    if (!head) {
      head = {cluster, piece.from, backups().empty() ? Lsn{} : piece.from};
    }
    head->gap_end = std::max(head->gap_end, piece.from > head->end ? piece.from : Lsn{});
    head->end = std::max(head->end, piece.to);
  }
  return {head, std::move(found)};
}

void Vault::begin_log() const {
  depot_->require_mounted();
  depot_->make_folder(kLogDir);
}

void Vault::write_head(const ArchiveHead& head) const {
  std::string body;
  ByteWriter(body).varint(head.cluster).varint(head.end).varint(head.gap_end);
  depot_->put(kHeadFile, put_in_envelope(key_, kHeadFile, body));
}

std::string PieceName::text() const {
  return fmt::format("{}-{}", log::numbered_name(raw(from)), log::numbered_name(raw(to)));
}

std::vector<PieceName> Vault::pieces(Lsn wanted, Depot::EmptyFiles empty) const {
  const std::string after =
      raw(wanted) > kLongestPieceBytes ? log::numbered_name(raw(wanted) - kLongestPieceBytes) : "";
  std::vector<PieceName> found;
  depot_->walk(kLogDir, after, empty, [&](const std::string& name) {
    if (const std::optional<PieceName> piece = parse_piece_name(name)) {
      found.push_back(*piece);
    }
  });
  std::ranges::sort(found);
  return found;
}

Piece Vault::read_piece(std::uint64_t cluster, PieceName name) const {
  const std::string body = read(piece_file(name)).body;
  ByteReader in(body);
  if (in.varint() != cluster && cluster != 0) {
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

bool Vault::contradicts(std::uint64_t cluster, std::span<const PieceName> names, Lsn from,
                        std::string_view records) const {
  return std::ranges::any_of(names, [&](PieceName name) {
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
  std::optional<PieceName> newest;
  depot_->for_each(kLogDir, "", [&](const std::string& name) {
    newest = std::max(newest, parse_piece_name(name));
  });
  end = newest ? std::min(end, newest->from) : end;
  std::vector<std::string> unwanted;
  depot_->for_each(kLogDir, "", [&](const std::string& name) {
    if (const auto piece = parse_piece_name(name.substr(0, name.find('.')));
        piece && piece->to <= end) {
      unwanted.push_back(inside(kLogDir, name));
    }
    if (unwanted.size() == kPiecesRemovedAtOnce) {
      depot_->remove(std::exchange(unwanted, {}));
    }
  });
  depot_->remove(unwanted);
}

bool Vault::log_starts_after(Lsn position) const {
  std::optional<Lsn> start;
  depot_->for_each(kLogDir, "", [&](const std::string& name) {
    if (const std::optional<PieceName> piece = parse_piece_name(name)) {
      start = std::min(start.value_or(piece->from), piece->from);
    }
  });
  return start > position;
}

Lsn Vault::kept_from() const {
  const std::set<Lsn> marks = positions_in(*depot_, kPrunedDir);
  return marks.empty() ? Lsn{} : *marks.rbegin();
}

// A receipt follows its manifest, and a prune's mark comes before its removals. Hence the order of
// the lists. Release 0.4.0 knows of neither, so its prunes leave receipts behind. It shows itself
// by a backup that has none, or by the log that it has removed.
std::vector<Lsn> Vault::backups() const {
  std::set<Lsn> taken = positions_in(*depot_, kTakenDir);
  std::set<Lsn> ends = positions_in(*depot_, kBackupsDir);
  if (!std::ranges::includes(ends, taken)) {
    taken.erase(taken.begin(), taken.lower_bound(kept_from()));
    if (!taken.empty() && !ends.empty() && *taken.begin() < *ends.begin() &&
        (!std::ranges::includes(taken, ends) || log_starts_after(*taken.begin()))) {
      taken.erase(taken.begin(), taken.lower_bound(*ends.begin()));
    }
    ends.merge(taken);
  }
  return {ends.begin(), ends.end()};
}

BackupManifest Vault::read_manifest(Lsn backup) const {
  const Contents file = read(manifest_file(backup));
  BackupManifest manifest = BackupManifest::decode(file.body, file.is_old);
  if (manifest.facts.end != backup) {
    throw_damaged(depot_->full_name(manifest_file(backup)));
  }
  return manifest;
}

bool Vault::was_replaced(Lsn backup, const BackupManifest& known) const {
  const auto now = unless_damaged([&] { return read_manifest(backup); });
  return now && now->began != known.began;
}

std::optional<BackupManifest> Vault::newest_sound_manifest() const {
  std::optional<BackupManifest> found;
  for (std::vector<Lsn> left = backups(); !found && !left.empty(); left.pop_back()) {
    found = unless_damaged([&] { return read_manifest(left.back()); });
  }
  return found;
}

void Vault::require_parts(const BackupManifest& manifest) const {
  for (const PageLayer& layer : manifest.layers) {
    const std::vector<std::string> stored =
        depot_->list(inside(kPartsDir, layer.copy), Depot::EmptyFiles::kLeftOut);
    for (const std::uint64_t number : parts_of(manifest, layer)) {
      if (!std::ranges::binary_search(stored, log::numbered_name(number))) {
        throw SqlError(sqlstate::kUndefinedFile, "{} is missing or empty",
                       depot_->full_name(part_file(layer.copy, number)));
      }
    }
  }
}

std::vector<std::string> Vault::files_from(const BackupManifest& manifest, std::size_t first,
                                           std::size_t most) const {
  std::vector<std::string> names;
  auto add = [&, number = std::size_t{0}](std::string name) mutable {
    if (number++ >= first && names.size() < most) {
      names.push_back(std::move(name));
    }
  };
  for (const PageLayer& layer : manifest.layers) {
    for (const std::uint64_t number : parts_of(manifest, layer)) {
      add(part_file(layer.copy, number));
    }
  }
  for (const PieceName piece : pieces(manifest.facts.end)) {
    if (piece.to > manifest.facts.end) {
      add(piece_file(piece));
    }
  }
  return names;
}

std::string Vault::read_part(const std::string& copy, std::uint64_t number,
                             std::string buffer) const {
  return read(part_file(copy, number), std::move(buffer)).body;
}

std::string Vault::name_of(Lsn backup, const BackupFile& file) {
  return inside(old_data_dir(backup), file.name);
}

Vault::Lock Vault::begin_change(Depot::Waits waits) const {
  depot_->require_mounted();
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
  do {
    try {
      lock.confirm();
    } catch (const SqlError&) {
      depot_->remove({claim});
      throw;
    }
  } while (!depot_->put_with_folder(file, put_in_envelope(key_, file, body)));
  if (!depot_->exists(claim)) {
    depot_->remove_folder(backup_dir(manifest.facts.end));
    lock.confirm();
    throw SqlError(sqlstate::kObjectInUse, "the backup was pruned before it was finished");
  }
  depot_->make_folder(kTakenDir);
  depot_->put(receipt_file(manifest.facts.end), "");
  depot_->remove({claim});
  depot_->remove_folder(old_data_dir(manifest.facts.end));
  remove_strays(lock);
}

void Vault::give_up_before(Lsn oldest) const {
  depot_->make_folder(kPrunedDir);
  depot_->put(prune_mark(oldest), "");
  for (const Lsn mark : positions_in(*depot_, kPrunedDir)) {
    if (mark < oldest) {
      depot_->remove({prune_mark(mark)});
    }
  }
}

// The mark comes first, so a restore that starts from then on holds nothing before it. But a full
// disk takes it only afterwards.
Lsn Vault::remove_before(Lsn oldest, Depot::Lock& lock) const {
  bool is_marked = false;
  try {
    give_up_before(oldest);
    is_marked = true;
  } catch (const SqlError& error) {
    spdlog::debug("the prune's mark must wait: {}", error.message);
  }
  const Lsn unheld = first_held_or(*this, oldest);
  erase_before(unheld, lock);
  if (!is_marked) {
    give_up_before(oldest);
  }
  return unheld;
}

void Vault::erase_before(Lsn oldest, Depot::Lock& lock) const {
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
  for (const Lsn backup : positions_in(*depot_, kTakenDir)) {
    if (backup < oldest) {
      depot_->remove({receipt_file(backup)});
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
    if (epoch && !body) {
      spdlog::warn("{} cannot be read, so sequences may repeat values of the cluster that left it",
                   depot_->full_name(inside(kForksDir, name)));
    }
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

void Vault::require_reach(const std::optional<ArchiveHead>& head, Lsn archived) const {
  if (head.value_or(ArchiveHead()).end < archived) {
    throw SqlError(sqlstate::kUndefinedFile, "{} lacks the log that has been archived up to {}",
                   name(), log::format_position(archived))
        .with_hint(fmt::format("Is it mounted? To start a new archive there, drop the slot {}.",
                               replication::kArchiveSlot));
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
