#include "cli/up/node_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <stdexcept>

#include "base/crypto.h"
#include "cli/init/authority.h"
#include "cli/up/cluster_folder.h"
#include "cli/up/cores.h"
#include "pgwire/scram.h"

namespace baton::cli {
namespace {

constexpr std::size_t kDefaultReplicas = 2;
constexpr std::uint16_t kDefaultPort = 5500;  // Installing pgbench puts a PostgreSQL on 5432.
constexpr std::size_t kVoters = 3;
constexpr std::size_t kSecretBytes = 16;
constexpr double kMemoryPercent = 50;  // For all nodes together. Their clients need some too.

std::size_t count_page_servers(const std::vector<server::Config>& nodes) {
  return std::ranges::count(nodes, true, &server::Config::page_server);
}

std::size_t count_borrowers(const std::vector<server::Config>& nodes) {
  return std::ranges::count(nodes, true, &server::Config::borrowing);
}

// How many to add, after the new page servers.
std::size_t count_new_borrowers(const std::vector<server::Config>& nodes,
                                const UpOptions& options) {
  const std::size_t known = count_borrowers(nodes);
  const std::size_t wanted = options.borrowing_replicas.value_or(known);
  if (wanted > 0 && !nodes.front().cluster) {
    throw std::runtime_error("borrowing replicas need a cluster with at least one other replica");
  }
  if (wanted < known) {
    throw std::runtime_error(
        fmt::format("this cluster has {} borrowing replicas; start at least as many", known));
  }
  return wanted - known;
}

// How many to add, after all the nodes that there are.
std::size_t count_new_page_servers(const std::vector<server::Config>& nodes,
                                   const UpOptions& options) {
  const std::size_t known = count_page_servers(nodes);
  const std::size_t wanted = options.page_servers.value_or(known);
  const unsigned copies = nodes.front().cluster ? nodes.front().cluster->page_copies : 0;
  if (copies == 0 && (wanted > 0 || options.page_copies)) {
    throw std::runtime_error(
        "page servers need a new cluster with at least one replica; dump this one and restore it");
  }
  if (wanted < std::max<std::size_t>(known, options.page_copies.value_or(copies))) {
    throw std::runtime_error(
        fmt::format("this cluster needs at least {} page servers",
                    std::max<std::size_t>(known, options.page_copies.value_or(copies))));
  }
  return wanted - known;
}

std::size_t count_replicas(const std::vector<server::Config>& nodes, const UpOptions& options) {
  const server::Config& first = nodes.front();
  const std::size_t known =
      std::max(nodes.size() - count_page_servers(nodes) - count_borrowers(nodes),
               first.cluster ? first.cluster->first_voters.size() : 1) -
      1;
  const std::size_t replicas = options.replicas.value_or(known);
  if (replicas < known) {
    throw std::runtime_error(fmt::format(
        "this cluster has {} replicas, and any of them may be a voter; start at least as many",
        known));
  }
  if (replicas > 0 && !first.cluster) {
    throw std::runtime_error(
        "this folder holds a standalone node; dump it and restore into a new cluster to get "
        "replicas");
  }
  return replicas;
}

// The replicas share their cores, so each runs only enough threads for its share.
unsigned share_of_cores(const std::string& list, std::size_t replicas) {
  const cpu_set_t cores = parse_cores(list);
  return std::max<unsigned>(CPU_COUNT(&cores) / replicas, 1);
}

bool primary_has_own_cores(const UpOptions& options, std::size_t nodes) {
  cpu_set_t shared = parse_cores(options.primary_cores);
  const cpu_set_t others = parse_cores(options.replica_cores);
  CPU_AND(&shared, &shared, &others);
  return nodes == 1 || CPU_COUNT(&shared) == 0;
}

}  // namespace

std::string make_secret() { return random_hex(kSecretBytes); }

server::Config first_node(const UpOptions& options, const std::string& password) {
  server::Config config{.port = kDefaultPort, .memory_percent = kMemoryPercent};
  config.password_verifier = pgwire::make_verifier(password);
  const std::size_t replicas = options.replicas.value_or(kDefaultReplicas);
  if (replicas > 0) {
    config.cluster = {.name = "local-" + make_secret().substr(0, 8), .secret = {make_secret()}};
    for (std::size_t node = 0; node < std::min(kVoters, replicas + 1); ++node) {
      config.cluster->first_voters.push_back(ClusterFolder::node_name(node));
    }
    config.cluster->page_copies = std::min<std::size_t>(
        options.page_copies.value_or(kDefaultPageCopies), options.page_servers.value_or(0));
  }
  return config;
}

void make_standby(server::Config& first, const server::Config& source, const std::string& lease) {
  if (!first.cluster || !source.cluster) {
    throw std::runtime_error(
        "a standby and its source must both be clusters, of two nodes or more");
  }
  if (first.cluster->page_copies != 0 || source.cluster->page_copies != 0) {
    throw std::runtime_error("a cluster with page servers can neither be a standby nor have one");
  }
  first.user = source.user;
  first.database = source.database;
  first.password_verifier = source.password_verifier;
  first.history = source.history;
  first.cluster->secret = source.cluster->secret;
  first.cluster->standby_of = {source.cluster->name, source.cluster->etcd};
  first.cluster->standby_lease = server::lease_of(lease);
}

std::vector<server::Config> plan_nodes(std::vector<server::Config> nodes,
                                       const UpOptions& options) {
  const std::size_t replicas = count_replicas(nodes, options);
  const std::size_t existing = nodes.size();
  const std::size_t first_new_page_server =
      replicas + 1 + count_page_servers(nodes) + count_borrowers(nodes);
  const std::size_t first_new_borrower =
      first_new_page_server + count_new_page_servers(nodes, options);
  const std::size_t count = first_new_borrower + count_new_borrowers(nodes, options);
  const std::size_t readers = replicas + count_borrowers(nodes) + count - first_new_borrower;
  const std::size_t port = options.port.value_or(nodes.front().port);
  const std::size_t http_port = options.http_port.value_or(nodes.front().http_port);
  if (std::max(port, http_port) + count - 1 > std::numeric_limits<std::uint16_t>::max()) {
    throw std::runtime_error(
        fmt::format("{} nodes do not fit from port {} on", count, std::max(port, http_port)));
  }
  nodes.resize(count, server::Config(nodes.back()));
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    server::Config& node = nodes[i];
    node.name = ClusterFolder::node_name(i);
    if (i >= existing || node.data_dir.empty()) {
      node.data_dir = node.name;
    }
    node.port = port + i;
    node.http_port = http_port == 0 ? 0 : http_port + i;
    if (options.tls) {
      node.tls = kIssuedFiles;
    }
    node.memory_bytes = options.memory_bytes ? options.memory_bytes : node.memory_bytes;
    if (count != existing) {
      node.memory_percent = kMemoryPercent / static_cast<double>(count);
    }
    if (node.cluster) {
      node.cluster->page_copies = options.page_copies.value_or(node.cluster->page_copies);
    }
    if (i == 0) {
      node.pin_workers =
          options.primary_cores.empty() ? node.pin_workers : primary_has_own_cores(options, count);
      continue;
    }
    node.memory_bytes =
        options.replica_memory_bytes ? options.replica_memory_bytes : node.memory_bytes;
    if (i >= existing) {
      node.peer_port = 0;
      node.pin_workers = false;
      node.borrowing = i >= first_new_borrower;
      node.page_server = i >= first_new_page_server && !node.borrowing;
    }
    if (node.page_server && options.page_server_memory_bytes) {
      node.memory_bytes = options.page_server_memory_bytes;
    }
    if (i >= existing || !options.replica_cores.empty()) {
      node.workers = share_of_cores(options.replica_cores, readers);
    }
    node.workers = options.replica_workers.value_or(node.workers);
  }
  return nodes;
}

}  // namespace baton::cli
