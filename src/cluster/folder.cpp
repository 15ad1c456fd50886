#include "cluster/folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cluster/checked_json.h"
#include "io/private_file.h"
#include "io/reserve.h"
#include "log/file_format.h"
#include "pages/storage.h"

namespace baton::cluster {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kFormat = 1;
constexpr const char* kIdentityFile = "identity";
// `identity` is for people to read. This copy has a checksum, so it counts if the two differ.
constexpr const char* kIdentityCopyFile = "identity.copy";
constexpr log::FileFormat kIdentityCopyFormat{"BATONIDN", 1};
constexpr const char* kContactFile = "contact";
constexpr const char* kDamageFile = "damaged";
constexpr const char* kStrandedFile = "stranded";
constexpr const char* kRescuedFile = "rescued";
constexpr const char* kDisownedFile = "disowned";
constexpr const char* kMisfitFile = "misfit";
constexpr const char* kPartedFile = "parted";
constexpr const char* kRestoringFile = "restoring";
constexpr const char* kRestoredFile = "restored";

SqlError refusal(const fs::path& dir, std::string_view why) {
  return {sqlstate::kObjectNotInPrerequisiteState, "the data folder {} {}", dir.string(), why};
}

std::string owner(const std::string& cluster_name) {
  return cluster_name.empty() ? "a standalone node" : fmt::format("cluster \"{}\"", cluster_name);
}

// Nothing if the file is missing, and no text if the disk gives none.
std::optional<std::string> read_plain_identity(const fs::path& dir) {
  if (!fs::exists(dir / kIdentityFile)) {
    return std::nullopt;
  }
  try {
    return io::read_private_file(dir / kIdentityFile);
  } catch (const std::ios_base::failure&) {
    return "";
  }
}

std::optional<std::string> read_identity(const fs::path& dir) {
  std::string copy;
  const bool has_copy = log::is_undamaged(
      [&] { copy = kIdentityCopyFormat.read(io::system_disk(), dir / kIdentityCopyFile); });
  return has_copy ? copy : read_plain_identity(dir);
}

// One of the two files is sound, so a full disk need not stop the node.
void mend_identity(const fs::path& dir, const std::string& text) {
  try {
    if (!kIdentityCopyFormat.has_both_copies(io::system_disk(), dir / kIdentityCopyFile)) {
      kIdentityCopyFormat.replace(io::system_disk(), dir / kIdentityCopyFile, text);
    }
    if (read_plain_identity(dir) != text) {
      spdlog::error("file \"{}\" is damaged, and is written again from its copy",
                    (dir / kIdentityFile).string());
      io::write_private_file(dir / kIdentityFile, text);
    }
  } catch (const SqlError& error) {
    spdlog::warn("the folder's identity has only one copy: {}", error.message);
  }
}

runtime::Descriptor create_and_lock(const fs::path& dir) {
  io::system_disk().create_folder(dir);
  runtime::Descriptor lock(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open()) {
    throw refusal(dir, "cannot be opened");
  }
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw refusal(dir, "is in use by a running node");
  }
  return lock;
}

Lsn read_parting(const fs::path& file) try {
  return fs::exists(file) ? read_checked_json(file).value("position", log::kLogStart)
                          : log::kNeverParted;
} catch (const SqlError&) {
  return log::kLogStart;
}

}  // namespace

Folder::Folder(fs::path dir, std::string cluster_name)
    : dir_(std::move(dir)),
      cluster_name_(std::move(cluster_name)),
      lock_(create_and_lock(dir_)),
      restored_(fs::exists(dir_ / kRestoredFile)) {
  if (fs::exists(dir_ / kRestoringFile)) {
    throw refusal(dir_, "holds an unfinished restore; run that again");
  }
  damaged_ = fs::exists(dir_ / kDamageFile);
  stranded_ = fs::exists(dir_ / kStrandedFile);
  rescued_ = fs::exists(dir_ / kRescuedFile);
  disowned_ = fs::exists(dir_ / kDisownedFile);
  misfit_ = fs::exists(dir_ / kMisfitFile);
  parted_at_ = read_parting(dir_ / kPartedFile);
  cluster_id_ = read_cluster_id(dir_, cluster_name_);
  bound_ = !cluster_id_.empty();
  if (cluster_id_.empty() && !restored_ &&
      pages::inspect_folder({.dir = dir_}) != pages::FolderState::kEmpty) {
    throw refusal(dir_, "holds data, but has lost the file that says whose it is");
  }
  pages::require_known_format(dir_);
  io::keep_or_spend_reserve(dir_);
}

Folder::~Folder() { io::regain_reserve(dir_); }

std::string Folder::cluster_id() const { return bound_ ? cluster_id_ : ""; }

std::string Folder::read_cluster_id(const fs::path& dir, const std::string& cluster_name) {
  try {
    const std::optional<std::string> text = read_identity(dir);
    if (!text) {
      return "";
    }
    const json identity = json::parse(*text);
    if (identity.at("format") != kFormat) {
      throw refusal(dir, "was written by a newer version of Baton");
    }
    if (const std::string name = identity.at("cluster"); name != cluster_name) {
      throw refusal(dir, fmt::format("belongs to {}, not to {}", owner(name), owner(cluster_name)));
    }
    return identity.at("id");
  } catch (const json::exception&) {
    throw refusal(dir, "has a damaged identity file");
  }
}

void Folder::bind(const std::string& cluster_id) {
  const json identity = {{"format", kFormat}, {"cluster", cluster_name_}, {"id", cluster_id}};
  if (cluster_id_.empty()) {
    io::write_private_file(dir_ / kIdentityFile, identity.dump());
    cluster_id_ = cluster_id;
    bound_ = true;
    fs::remove(dir_ / kRestoredFile);
  } else if (cluster_id != cluster_id_) {
    throw refusal(dir_, "belongs to another cluster of the same name");
  }
  if (!std::exchange(has_mended_identity_, true)) {
    mend_identity(dir_, identity.dump());
  }
}

void Folder::set_damaged(bool damaged) { set_mark(kDamageFile, damaged_, damaged); }

void Folder::set_stranded(bool stranded) { set_mark(kStrandedFile, stranded_, stranded); }

void Folder::set_rescued(bool rescued) { set_lasting_mark(kRescuedFile, rescued_, rescued); }

void Folder::set_disowned(bool disowned) { set_lasting_mark(kDisownedFile, disowned_, disowned); }

void Folder::set_misfit() { set_lasting_mark(kMisfitFile, misfit_, true); }

void Folder::note_parting(Lsn position) try {
  if (position < parted_at_.load()) {
    parted_at_ = position;
    write_checked_json(dir_ / kPartedFile, {{"position", position}});
  }
} catch (const SqlError& error) {
  spdlog::warn("a restart will forget where this node's history has parted: {}", error.message);
}

void Folder::forget_parting() {
  if (parted_at_.exchange(log::kNeverParted) != log::kNeverParted) {
    fs::remove(dir_ / kPartedFile);
  }
}

void Folder::set_lasting_mark(const char* file, std::atomic<bool>& mark, bool wanted) const {
  set_mark(file, mark, wanted);
  if (wanted && !fs::exists(dir_ / file)) {
    mark = false;
    throw refusal(dir_, "cannot be marked; stop the node, and move the folder away");
  }
}

void Folder::set_mark(const char* file, std::atomic<bool>& mark, bool wanted) const {
  if (!wanted) {
    fs::remove(dir_ / file);
    mark = false;
  } else if (!mark.exchange(true)) {
    try {
      io::write_private_file(dir_ / file, json{{"format", kFormat}}.dump());
    } catch (const SqlError& error) {
      spdlog::warn("a restart will forget that this node is {}: {}", file, error.message);
    }
  }
}

void Folder::publish_peer_port(std::uint16_t port) const {
  fs::remove(dir_ / kContactFile);  // Which makes room for the new one.
  try {
    write_checked_json(dir_ / kContactFile, {{"peer_port", port}});
  } catch (const SqlError& error) {
    spdlog::warn("commands on this machine may not find this node: {}", error.message);
  }
}

std::optional<std::uint16_t> Folder::read_peer_port(const fs::path& dir) {
  try {
    return read_checked_json(dir / kContactFile).at("peer_port").get<std::uint16_t>();
  } catch (const json::exception&) {
    return std::nullopt;
  } catch (const SqlError&) {
    return std::nullopt;
  }
}

RestoredFolder::RestoredFolder(fs::path dir) : dir_(std::move(dir)), lock_(create_and_lock(dir_)) {
  io::Disk& disk = io::system_disk();
  std::vector<std::string> names = disk.list(dir_);
  std::erase(names, "lost+found");
  if (std::erase(names, kRestoringFile) == 0 && !names.empty()) {
    throw refusal(dir_, "is not empty");
  }
  for (const std::string& name : names) {
    disk.remove(dir_ / name);
  }
  disk.open(dir_ / kRestoringFile, io::Disk::Create::kIfMissing)->sync();
  disk.sync_folder(dir_);
}

void RestoredFolder::finish() const {
  io::system_disk().rename(dir_ / kRestoringFile, dir_ / kRestoredFile);
  io::system_disk().sync_folder(dir_);
}

}  // namespace baton::cluster
