// `baton up`: runs etcd, a primary and its replicas on this machine, each as its own process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace baton::cli {

// What is left unset keeps its value from the last start in this folder, or else has a default.
struct UpOptions {
  std::filesystem::path folder;
  std::optional<std::size_t> replicas;
  std::optional<std::size_t> borrowing_replicas;  // Besides those.
  // Why page servers, HTTP and TLS are off by default: cluster/settings.h and server/config.h.
  std::optional<std::size_t> page_servers;
  std::optional<unsigned> page_copies;
  std::optional<std::uint16_t> port;
  std::optional<std::uint16_t> http_port;
  bool tls = false;
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint64_t> replica_memory_bytes;      // Falls back on memory_bytes.
  std::optional<std::uint64_t> page_server_memory_bytes;  // Falls back on either.
  std::optional<unsigned> replica_workers;
  std::string primary_cores;  // These two are not remembered.
  std::string replica_cores;
  std::filesystem::path
      standby_of;  // Another such folder. For a new cluster, or if that has moved.
  std::string standby_lease;
};

// Returns after SIGINT, SIGTERM or SIGHUP, once everything that it started has ended.
void up(const UpOptions& options);

}  // namespace baton::cli
