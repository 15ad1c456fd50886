// One node's settings, and the TOML file that holds them (docs/configuration.md).
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/settings.h"
#include "runtime/tls.h"
#include "server/depot/place.h"

namespace baton::server {

inline constexpr double kDefaultMemoryPercent = 65;

inline constexpr std::uint64_t kAsTheDiskAllows = std::uint64_t{1} << 62;

struct Config {
  std::string name = "node0";
  std::filesystem::path data_dir;  // In a file, relative to that file's folder.
  std::filesystem::path log_dir;   // Likewise. If it is empty, the log stays where it is.
  // `archive_dir`, likewise. An archive of the log allows recovery to any point since a backup. It
  // is off because only an operator knows of a folder on other disks, and it grows until it is
  // pruned. Set it wherever a mistake must be undone (journal/point-in-time.md).
  Place archive;
  std::filesystem::path archive_key_file;  // Where archive.key was read from.
  // The node that archives takes a backup this often, and removes all but so many. Unless they are
  // set, that is daily, and seven. "off" and zero are for an operator who runs `baton backup`
  // instead.
  std::string backup_interval;
  std::optional<unsigned> backups_kept;
  std::uint64_t backup_rate = 64 << 20;
  std::string host = "127.0.0.1";  // Listened on, and given to peers.
  std::uint16_t port = 5432;
  std::uint16_t peer_port = 0;  // For peers and operators' commands. Zero picks a free one.
  // Gives metrics and health checks. Zero is none, so that no port opens unasked. Set it for
  // Prometheus or a load balancer, as `baton init` does (journal/off-by-default.md).
  std::uint16_t http_port = 0;
  std::optional<std::uint64_t> memory_bytes;
  double memory_percent = kDefaultMemoryPercent;  // Of the machine's, if there are no bytes.
  // These two cap what snapshots and slots keep. They are unset because no constant suits every
  // disk (journal/retention-limit.md).
  std::uint64_t retention_bytes = kAsTheDiskAllows;
  std::uint64_t slot_retention_bytes = kAsTheDiskAllows;
  // Lets baton_snapshot_at() give any moment so far back. It is off because it holds back disk, and
  // keeps deleted rows readable. Set it where mistakes must be undone quickly
  // (journal/recent-past.md).
  std::string history = "off";
  unsigned workers = 0;      // Zero is one for each core that the process may run on.
  bool pin_workers = false;  // See runtime::Pinned.
  unsigned max_connections = 10'000;
  std::optional<std::uint64_t> temp_file_bytes;   // By default it follows the disk.
  std::string log_min_duration_statement = "-1";  // Off: see sql/session/settings.
  std::string user = "baton";
  std::string database = "baton";
  std::string password_verifier;  // "SCRAM-SHA-256$...", never the password itself.
  std::string metrics_token;
  // Encrypts every connection. It is off because it needs certificates and costs CPU, and loopback
  // has no use for it. Any other address requires it (journal/tls.md). In a file, its paths are
  // relative to that file's folder.
  std::optional<runtime::TlsFiles> tls;
  // `tls = false`: go beyond loopback without it, and save that CPU. It is off because the network
  // can then read and change everything. Only for a private one (journal/off-by-default.md).
  bool trusts_network = false;
  bool page_server = false;  // A role, in a cluster that has cluster::Settings::page_copies.
  std::string zone;  // What can fail together, such as a rack or a data centre. Empty if unknown.
  bool never_votes = false;
  // A role: a replica that keeps neither pages nor log, and so cannot replace a voter.
  bool borrowing = false;
  std::optional<cluster::Settings> cluster;  // Without it the node is standalone.
};

// What `memory` comes to on this machine.
std::uint64_t memory_of(const Config& config);

// Nothing unless `backup_interval` is empty, or a time with a unit.
std::optional<std::chrono::milliseconds> backup_interval_of(const Config& config);
// Zero if it is off.
std::chrono::milliseconds history_of(const Config& config);

// For cluster::Settings::standby_lease. What is no time with a unit gives one that is refused.
std::chrono::milliseconds lease_of(const std::string& text);

// What a caller on the peer port must know. A standalone node has only the one secret.
inline replication::Secret peer_secret(const Config& config) {
  return config.cluster ? config.cluster->secret
                        : replication::Secret{config.password_verifier, config.tls.has_value()};
}

// Throws SqlError (F0000), naming the key, for an unknown key or a bad value, and for a file that
// other users can read.
Config read_config(const std::filesystem::path& file);

// Checks the values in the same way.
void validate(const Config& config);

// Validates, and writes a file that only its owner can read.
void write_config(const Config& config, const std::filesystem::path& file);

// How `file` would name `path`: relative if it is in that file's folder, which can then be moved.
std::string seen_from(const std::filesystem::path& file, const std::filesystem::path& path);

// Whether it starts with a scheme, and so must not be taken for a path. One slash is enough, since
// tools that tidy paths drop the second.
bool is_url(const std::string& text);

// Reads a size such as "512MB", in B, kB, MB, GB or TB, which are powers of 1024.
std::optional<std::uint64_t> parse_size(std::string_view text);

}  // namespace baton::server
