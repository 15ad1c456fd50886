// `baton init`: makes the secrets, certificates and settings of a deployment, in one folder:
//
//   ca.crt, ca.key   the authority; the key never leaves this folder
//   env              what a client needs, as shell exports
//   <node>/baton/    what goes in /etc/baton on that node's machine
//   <node>/etcd/     what goes in /etc/etcd there, for the nodes that also run etcd
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace baton::cli {

struct InitOptions {
  std::filesystem::path folder;
  std::vector<std::string> nodes;         // Each is NAME=HOST.
  std::vector<std::string> page_servers;  // The names of some of those.
  std::vector<std::string> zones;         // Each is NAME=ZONE.
  std::vector<std::string> never_voting;
  std::vector<std::string> borrowing;
  // The rest count only the first time.
  std::string name = "baton";
  std::uint16_t port = 5432;       // Peers use the next one, and monitoring the one after.
  std::uint16_t etcd_port = 2379;  // Its peers use the next one.
  std::optional<std::uint64_t> memory_bytes;
  std::filesystem::path data_dir = "/var/lib/baton";
  std::filesystem::path standby_of;  // Another such folder, whose secrets and authority it shares.
  std::string standby_lease;
};

// Run again in the same folder, it adds the nodes that are new and renews the certificates of those
// that are not. It never changes a secret, or settings that it has written.
void init(const InitOptions& options);

}  // namespace baton::cli
