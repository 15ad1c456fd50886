// The folder that `baton up` keeps a local cluster in:
//
//   env            what a client needs, as shell exports
//   node<i>.toml   node i's settings, beside node<i>/ with its data and node<i>.log
//   etcd/          etcd's data, beside etcd.log
//   etcd-keys/     the certificate without which etcd lets nobody in, and its authority
//   ca.*, node.*   with --tls, an authority and the certificate that all the nodes use
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "server/config.h"

namespace baton::cli {

class ClusterFolder {
 public:
  explicit ClusterFolder(const std::filesystem::path& path)
      : path_(std::filesystem::absolute(path)) {}

  static std::string node_name(std::size_t node) { return "node" + std::to_string(node); }
  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path config_file(std::size_t node) const;

  bool holds_cluster() const { return std::filesystem::exists(config_file(0)); }
  // Every node's settings, in order. Throws if the folder holds no cluster.
  std::vector<server::Config> read_configs() const;

  // Points clients at `node`.
  void write_env(const server::Config& node, const std::string& password) const;
  std::string read_password() const;

 private:
  std::filesystem::path path_;
};

}  // namespace baton::cli
