#include "cluster/folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cluster/private_file.h"
#include "pages/storage.h"

namespace baton::cluster {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kFormat = 1;
constexpr const char* kIdentityFile = "identity";
constexpr const char* kContactFile = "contact";
constexpr const char* kDamageFile = "damaged";

SqlError refusal(const fs::path& dir, std::string_view why) {
  return {sqlstate::kObjectNotInPrerequisiteState, "the data folder {} {}", dir.string(), why};
}

std::string owner(const std::string& cluster_name) {
  return cluster_name.empty() ? "a standalone node" : fmt::format("cluster \"{}\"", cluster_name);
}

}  // namespace

Folder::Folder(fs::path dir, std::string cluster_name)
    : dir_(std::move(dir)), cluster_name_(std::move(cluster_name)) {
  if (fs::create_directories(dir_)) {
    fs::permissions(dir_, fs::perms::owner_all);
  }
  lock_ = runtime::Descriptor(::open(dir_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_.is_open()) {
    throw refusal(dir_, "cannot be opened");
  }
  if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw refusal(dir_, "is in use by a running node");
  }
  damaged_ = fs::exists(dir_ / kDamageFile);
  cluster_id_ = read_cluster_id(dir_, cluster_name_);
  if (cluster_id_.empty() && pages::inspect_folder({.dir = dir_}) != pages::FolderState::kEmpty) {
    throw refusal(dir_, "holds data, but has lost the file that says whose it is");
  }
  pages::require_known_format(dir_);
}

std::string Folder::read_cluster_id(const fs::path& dir, const std::string& cluster_name) {
  if (!fs::exists(dir / kIdentityFile)) {
    return "";
  }
  try {
    const json identity = json::parse(read_private_file(dir / kIdentityFile));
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
  if (cluster_id_.empty()) {
    const json identity = {{"format", kFormat}, {"cluster", cluster_name_}, {"id", cluster_id}};
    write_private_file(dir_ / kIdentityFile, identity.dump());
    cluster_id_ = cluster_id;
  } else if (cluster_id != cluster_id_) {
    throw refusal(dir_, "belongs to another cluster of the same name");
  }
}

void Folder::set_damaged(bool damaged) {
  if (!damaged) {
    fs::remove(dir_ / kDamageFile);
    damaged_ = false;
  } else if (!damaged_.exchange(true)) {
    try {
      write_private_file(dir_ / kDamageFile, json{{"format", kFormat}}.dump());
    } catch (const SqlError& error) {
      spdlog::warn("the damage will be forgotten at a restart: {}", error.message);
    }
  }
}

void Folder::publish_peer_port(std::uint16_t port) const {
  write_private_file(dir_ / kContactFile, json{{"format", kFormat}, {"peer_port", port}}.dump());
}

std::optional<std::uint16_t> Folder::read_peer_port(const fs::path& dir) {
  if (!fs::exists(dir / kContactFile)) {
    return std::nullopt;
  }
  return json::parse(read_private_file(dir / kContactFile)).at("peer_port").get<std::uint16_t>();
}

}  // namespace baton::cluster
