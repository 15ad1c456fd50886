#include "cli/init/init.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>
#include <stdexcept>

#include "cli/client_env.h"
#include "cli/init/authority.h"
#include "cli/private_folder.h"
#include "cli/up/cluster_folder.h"
#include "cli/up/node_plan.h"
#include "io/private_file.h"
#include "pgwire/scram.h"
#include "runtime/socket.h"
#include "server/config.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kVoters = 3;
constexpr const char* kConfigFile = "baton/baton.toml";

struct Machine {
  std::string name;
  std::string host;
  bool page_server = false;
  bool never_votes = false;
  bool borrowing = false;  // Then it never votes either.
  std::string zone{};
};

// The first machines get the votes and etcd, so each zone's first goes before any zone's second.
void put_voters_first(std::vector<Machine>& machines) {
  std::set<std::string> zones;
  std::set<std::string> first;
  for (const Machine& each : machines) {
    if (!each.never_votes &&
        (each.zone.empty() || (!each.page_server && zones.insert(each.zone).second))) {
      first.insert(each.name);
    }
  }
  std::ranges::stable_sort(machines, {}, [&](const Machine& each) {
    return std::pair(each.never_votes, !first.contains(each.name));
  });
}

std::vector<Machine> parse_machines(const InitOptions& options) {
  const auto fits_host = [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == ':';
  };
  std::vector<Machine> machines;
  std::set<std::string> names;
  std::set<std::string> hosts;
  for (const std::string& word : options.nodes) {
    const std::size_t equals = std::min(word.find('='), word.size());
    const Machine machine{word.substr(0, equals), word.substr(std::min(equals + 1, word.size()))};
    if (machine.host.empty() || !std::ranges::all_of(machine.host, fits_host) ||
        (machine.host.find(':') != std::string::npos && !is_ip_address(machine.host))) {
      throw std::runtime_error(
          fmt::format("\"{}\" is not NAME=HOST, such as db1=10.0.0.11 or db1=db1.internal", word));
    }
    if (!names.insert(machine.name).second || !hosts.insert(machine.host).second) {
      throw std::runtime_error(fmt::format("\"{}\" repeats a name or a host", word));
    }
    machines.push_back(machine);
  }
  const auto named = [&](const std::string& name, std::string_view what) -> Machine& {
    const auto machine = std::ranges::find(machines, name, &Machine::name);
    if (machine == machines.end()) {
      throw std::runtime_error(fmt::format("the {} \"{}\" is not among the nodes", what, name));
    }
    return *machine;
  };
  for (const std::string& name : options.page_servers) {
    named(name, "page server").page_server = true;
  }
  for (const std::string& name : options.never_voting) {
    named(name, "replica").never_votes = true;
  }
  for (const std::string& name : options.borrowing) {
    Machine& machine = named(name, "replica");
    machine.borrowing = machine.never_votes = true;
  }
  for (const std::string& word : options.zones) {
    const std::size_t equals = word.find('=');
    if (equals == std::string::npos || equals + 1 == word.size()) {
      throw std::runtime_error(fmt::format("\"{}\" is not NAME=ZONE, such as db1=east", word));
    }
    named(word.substr(0, equals), "name").zone = word.substr(equals + 1);
  }
  put_voters_first(machines);
  return machines;
}

// Two members would stop when either did, so a pair of nodes gets one.
std::span<const Machine> etcd_members(const std::vector<Machine>& machines) {
  return std::span(machines).first(machines.size() >= kVoters ? kVoters : machines.size() - 1);
}

std::string url(const std::string& host, int port) {
  return "https://" + runtime::Address{host, static_cast<std::uint16_t>(port)}.to_string();
}

server::Config new_deployment(const InitOptions& options, const std::vector<Machine>& machines,
                              const std::string& password) {
  server::Config config{.data_dir = options.data_dir, .port = options.port};
  config.peer_port = options.port + 1;
  config.http_port = options.port + 2;
  config.memory_bytes = options.memory_bytes;
  config.password_verifier = pgwire::make_verifier(password);
  config.metrics_token = make_secret();
  if (machines.size() > 1) {
    config.cluster = {.name = options.name, .secret = {make_secret()}};
    for (const Machine& member : etcd_members(machines)) {
      config.cluster->etcd.push_back(url(member.host, options.etcd_port));
    }
    for (const Machine& voter : std::span(machines).first(std::min(kVoters, machines.size()))) {
      if (voter.never_votes) {
        throw std::runtime_error(
            fmt::format("too few of the nodes may vote, without {}", voter.name));
      }
      config.cluster->first_voters.push_back(voter.name);
    }
    config.cluster->page_copies =
        std::min<std::size_t>(kDefaultPageCopies, options.page_servers.size());
  }
  return config;
}

std::optional<server::Config> any_known_node(const fs::path& folder) {
  if (fs::exists(folder)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      if (entry.is_directory() && fs::exists(entry.path() / kConfigFile)) {
        const fs::path file = fs::absolute(entry.path() / kConfigFile);
        server::Config config = server::read_config(file);
        // What lies beside that file will lie beside the new node's, on its own machine.
        for (fs::path* path : {&config.data_dir, &config.log_dir, &config.archive_key_file,
                               &config.archive.s3.authority}) {
          *path = server::seen_from(file, *path);
        }
        config.archive.location = server::seen_from(file, config.archive.location);
        return config;
      }
    }
  }
  return std::nullopt;
}

server::Config config_of(const Machine& machine, server::Config like, const fs::path& folder) {
  const fs::path file = folder / machine.name / kConfigFile;
  like.name = machine.name;
  like.host = machine.host;
  like.page_server = machine.page_server;
  like.never_votes = machine.never_votes && !machine.borrowing;
  like.borrowing = machine.borrowing;
  like.zone = machine.zone;
  like.tls = kIssuedFiles;
  if (like.cluster) {
    like.cluster->etcd_tls = kIssuedFiles;
  }
  server::validate(like);
  if (const auto host = fs::exists(file) ? server::read_config(file).host : machine.host;
      host != machine.host) {
    throw std::runtime_error(
        fmt::format("{} gives the host {}; change it there first", file.string(), host));
  }
  return like;
}

// In the form that Debian's etcd service reads. etcd listens only on a numeric address. Its
// leader may die with the primary, so it must elect another well within a failover's one second.
std::string etcd_settings(const InitOptions& options, const Machine& self,
                          std::span<const Machine> members) {
  std::vector<std::string> peers;
  for (const Machine& member : members) {
    peers.push_back(member.name + "=" + url(member.host, options.etcd_port + 1));
  }
  const std::string listen_on = is_ip_address(self.host) ? self.host : "0.0.0.0";
  std::string text = fmt::format(
      "ETCD_NAME={0}\nETCD_DATA_DIR=/var/lib/etcd/{1}\nETCD_INITIAL_CLUSTER_TOKEN={1}\n"
      "ETCD_INITIAL_CLUSTER={2}\nETCD_LISTEN_CLIENT_URLS={3}\nETCD_ADVERTISE_CLIENT_URLS={4}\n"
      "ETCD_LISTEN_PEER_URLS={5}\nETCD_INITIAL_ADVERTISE_PEER_URLS={6}\n"
      "ETCD_AUTO_COMPACTION_RETENTION=10m\n"
      "ETCD_HEARTBEAT_INTERVAL=25\nETCD_ELECTION_TIMEOUT=250\nETCD_PRE_VOTE=true\n",
      self.name, options.name, fmt::join(peers, ","), url(listen_on, options.etcd_port),
      url(self.host, options.etcd_port), url(listen_on, options.etcd_port + 1),
      url(self.host, options.etcd_port + 1));
  for (const char* side : {"ETCD", "ETCD_PEER"}) {
    text += fmt::format(
        "{0}_CERT_FILE=/etc/etcd/{1}\n{0}_KEY_FILE=/etc/etcd/{2}\n"
        "{0}_TRUSTED_CA_FILE=/etc/etcd/{3}\n{0}_CLIENT_CERT_AUTH=true\n",
        side, kIssuedFiles.certificate.string(), kIssuedFiles.key.string(),
        kIssuedFiles.authority.string());
  }
  return text;
}

void write_shared_files(const InitOptions& options, const std::vector<Machine>& machines,
                        server::Config first, const std::string& password) {
  for (const Machine& member : etcd_members(machines)) {
    const fs::path folder = options.folder / member.name / "etcd";
    make_private_folder(folder);
    io::write_private_file(folder / "etcd.env",
                           etcd_settings(options, member, etcd_members(machines)));
  }
  for (const Machine& machine : std::span(machines).subspan(1)) {
    first.host += machine.page_server ? "" : "," + machine.host;
  }
  first.tls->authority = fs::absolute(options.folder) / kIssuedFiles.authority;
  io::write_private_file(
      options.folder / "env",
      client_env(first, password) +
          "export PGTARGETSESSIONATTRS=read-write\nexport PGCONNECT_TIMEOUT=2\n");
}

void write_node(const server::Config& config, const fs::path& folder) {
  const fs::path own = folder / config.name;
  const bool known = fs::exists(own / kConfigFile);
  make_private_folder(own / "baton");
  for (const std::string_view service : {"baton", "etcd"}) {
    if (fs::exists(own / service)) {
      issue_certificate(folder, config.host, own / service,
                        service == "etcd" ? Trusts::kOnlyNodes : Trusts::kAuthority);
    }
  }
  if (!known) {
    server::write_config(config, own / kConfigFile);
  }
  fmt::print("{}: {} in {}\n", config.name, known ? "renewed its certificates" : "wrote its files",
             own.string());
}

// Settings that are there stay as they are, so the options must say nothing new.
void require_made_as_standby(const server::Config& known, const InitOptions& options) {
  const server::Config source = any_known_node(options.standby_of).value_or(server::Config{});
  if (!known.cluster || !source.cluster || known.cluster->standby_of.name != source.cluster->name ||
      (!options.standby_lease.empty() &&
       server::lease_of(options.standby_lease) != known.cluster->standby_lease)) {
    throw std::runtime_error(fmt::format(
        "{} holds a deployment that was not made as that standby; name a new folder with --dir",
        options.folder.string()));
  }
}

}  // namespace

void init(const InitOptions& options) {
  const std::vector<Machine> machines = parse_machines(options);
  const std::optional<server::Config> known = any_known_node(options.folder);
  if (!known && fs::exists(options.folder) && !fs::is_empty(options.folder)) {
    throw std::runtime_error(
        fmt::format("{} is not empty, and was not made by `baton init`", options.folder.string()));
  }
  if (known && !options.standby_of.empty()) {
    require_made_as_standby(*known, options);
  }
  const bool is_standby = !known && !options.standby_of.empty();
  const std::string password =
      is_standby ? ClusterFolder(options.standby_of).read_password() : make_secret();
  server::Config like = known ? *known : new_deployment(options, machines, password);
  if (is_standby) {
    require_authority(options.standby_of);
    const std::optional<server::Config> source = any_known_node(options.standby_of);
    make_standby(like, source.value_or(server::Config{}), options.standby_lease);
    like.cluster->name += like.cluster->name == like.cluster->standby_of.name ? "-standby" : "";
  }
  std::vector<server::Config> configs;
  for (const Machine& machine : machines) {
    if (known && !known->cluster && machine.name != known->name) {
      throw std::runtime_error("this folder is for a standalone node, which nobody can join");
    }
    configs.push_back(config_of(machine, like, options.folder));
  }
  make_private_folder(options.folder);
  if (is_standby) {
    copy_authority(options.standby_of, options.folder);
  }
  if (known) {
    require_authority(options.folder);
  } else {
    write_shared_files(options, machines, configs.front(), password);
  }
  for (const server::Config& config : configs) {
    write_node(config, options.folder);
  }
}

}  // namespace baton::cli
