#include "cli/up/up.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <span>
#include <stdexcept>
#include <system_error>

#include "base/clock.h"
#include "cli/init/authority.h"
#include "cli/private_folder.h"
#include "cli/status.h"
#include "cli/up/child.h"
#include "cli/up/cluster_folder.h"
#include "cli/up/cores.h"
#include "cli/up/node_plan.h"
#include "cluster/etcd/etcd_client.h"
#include "server/admin.h"

namespace baton::cli {
namespace {

using namespace std::chrono_literals;

constexpr timespec kPollInterval{.tv_sec = 0, .tv_nsec = 50'000'000};
constexpr Duration kReminderInterval = 10s;
constexpr const char* kEtcdKeys = "etcd-keys";

// The lock lasts as long as this process.
void lock_folder(const std::filesystem::path& folder) {
  const int descriptor = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open the cluster's folder");
  }
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("another `baton up` is running in {}", folder.string()));
  }
}

// Keeps a port from being handed out by the kernel, though a server can still listen on it.
class ReservedPort {
 public:
  // It takes any if the preferred one is zero or in use.
  explicit ReservedPort(std::uint16_t preferred = 0)
      : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    const auto shares = [this](int on) {
      return setsockopt(socket_, SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on)) == 0;
    };
    const auto takes = [&](std::uint16_t port) {
      address.sin_port = htons(port);
      return shares(port != 0 ? 1 : 0) && bind(socket_, generic, size) == 0;
    };
    if (!(takes(preferred) || takes(0)) || getsockname(socket_, generic, &size) != 0 ||
        !shares(1)) {
      throw std::system_error(errno, std::generic_category(), "cannot find a free port for etcd");
    }
    port_ = ntohs(address.sin_port);
  }
  ReservedPort(const ReservedPort&) = delete;
  ReservedPort& operator=(const ReservedPort&) = delete;
  ~ReservedPort() { close(socket_); }

  std::string url() const { return fmt::format("https://127.0.0.1:{}", port_); }

 private:
  int socket_;
  std::uint16_t port_ = 0;
};

// A replica gets a core for each worker. Page servers share the rest, since their load is uneven.
std::vector<cpu_set_t> place_beside_page_servers(std::span<const server::Config> nodes,
                                                 const cpu_set_t& cores) {
  std::vector<cpu_set_t> free = split_cores(cores, CPU_COUNT(&cores));
  const std::size_t servers = std::ranges::count(nodes, true, &server::Config::page_server);
  const auto add = [](cpu_set_t& to, const cpu_set_t& core) { CPU_OR(&to, &to, &core); };
  std::vector<cpu_set_t> places(nodes.size());
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    for (unsigned left = nodes[i].page_server ? 0 : nodes[i].workers; left > 0; --left) {
      if (free.size() <= servers) {
        std::ranges::fill(places, cores);
        return places;
      }
      add(places[i], free.back());
      free.pop_back();
    }
  }
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    for (const cpu_set_t& core : std::span(free).first(nodes[i].page_server ? free.size() : 0)) {
      add(places[i], core);
    }
  }
  return places;
}

// A partner finds the cluster there.
std::uint16_t last_port_of_etcd(const server::Config& node) {
  return node.cluster && !node.cluster->etcd.empty()
             ? cluster::Endpoint::parse(node.cluster->etcd.front()).value().address.port
             : 0;
}

class LocalCluster {
 public:
  LocalCluster(ClusterFolder folder, std::vector<server::Config> configs)
      : folder_(std::move(folder)), configs_(std::move(configs)) {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) {
      sigaddset(&signals_, signal);
    }
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }

  ~LocalCluster() {
    for (const Child& child : children_) {
      child.ask_to_stop();
    }
  }

  // Replicas that share cores are woken by the same parcel of log, and the kernel then piles their
  // replay onto one core. So if their cores were named, each gets a part.
  std::vector<cpu_set_t> place_followers(const UpOptions& options, const cpu_set_t& cores) const {
    const std::span followers = std::span(configs_).subspan(1);
    if (!options.replica_cores.empty() &&
        std::ranges::any_of(followers, &server::Config::page_server)) {
      return place_beside_page_servers(followers, cores);
    }
    const bool shares = options.replica_cores.empty() || options.replica_workers;
    return shares ? std::vector(followers.size(), cores) : split_cores(cores, followers.size());
  }

  void start(const cpu_set_t& primary_cores, const std::vector<cpu_set_t>& follower_cores) {
    const runtime::TlsFiles etcd_keys =
        configs_.front().cluster ? start_etcd() : runtime::TlsFiles{};
    for (std::size_t i = 0; i < configs_.size(); ++i) {
      if (configs_[i].cluster) {
        configs_[i].cluster->etcd = {etcd_clients_.url()};
        configs_[i].cluster->etcd_tls = etcd_keys;
      }
      server::write_config(configs_[i], folder_.config_file(i));
    }
    configs_ = folder_.read_configs();  // Makes their paths absolute.
    const std::string program = std::filesystem::read_symlink("/proc/self/exe");
    for (std::size_t i = 0; i < configs_.size(); ++i) {
      const std::string& name = configs_[i].name;
      children_.emplace_back(
          name, std::vector<std::string>{program, "serve", "--config", folder_.config_file(i)},
          folder_.path() / (name + ".log"), i == 0 ? primary_cores : follower_cores[i - 1]);
    }
  }

  // Returns the primary, or a standby's first node, once every node answers SQL, or null if we are
  // told to stop first. With `is_new`, the nodes are spared their wait for others that might have
  // data.
  const server::Config* wait_until_ready(bool is_new) {
    Deadline reminder = after(kReminderInterval);
    while (!asks_to_stop(sigtimedwait(&signals_, nullptr, &kPollInterval))) {
      for (Child& child : children_) {
        if (const auto ending = child.reap()) {
          throw std::runtime_error(fmt::format("{} while starting. {}", *ending, child.log_tail()));
        }
      }
      is_new = is_new && configs_.front().cluster && !founds_cluster();
      const std::vector<cluster::NodeStatus> nodes = query_nodes(configs_);
      const auto waiting = std::ranges::find(nodes, false, &cluster::NodeStatus::serving);
      const auto primary = std::ranges::find(nodes, "primary", &cluster::NodeStatus::role);
      if (waiting == nodes.end() && primary != nodes.end()) {
        return &configs_[primary - nodes.begin()];
      }
      if (waiting == nodes.end() && nodes.front().is_standby) {
        return &configs_.front();
      }
      if (waiting != nodes.end() && Clock::now() > reminder) {
        fmt::print(stderr, "waiting for {}: {}\n", waiting->name, waiting->detail);
        reminder = after(kReminderInterval);
      }
    }
    return nullptr;
  }

  void report_deaths_until_stopped() {
    while (!asks_to_stop(sigwaitinfo(&signals_, nullptr))) {
      for (Child& child : children_) {
        if (const auto ending = child.reap()) {
          // Not fmt::print, which throws if nobody reads our output any more.
          std::fputs(fmt::format("{}, and is not restarted\n", *ending).c_str(), stderr);
        }
      }
    }
  }

 private:
  static bool asks_to_stop(int signal) { return signal > 0 && signal != SIGCHLD; }

  bool founds_cluster() const {
    try {
      server::found_cluster(configs_.front());
      return true;
    } catch (const cluster::RegistryError&) {
      return false;  // etcd is still starting.
    }
  }

  // Every user of this machine can reach its ports, so it asks for the certificate that is
  // returned.
  runtime::TlsFiles start_etcd() {
    const std::filesystem::path keys = folder_.path() / kEtcdKeys;
    make_private_folder(keys);
    issue_certificate(keys, "127.0.0.1", keys);
    runtime::TlsFiles tls{keys / kIssuedFiles.certificate, keys / kIssuedFiles.key,
                          keys / kIssuedFiles.authority};
    const std::string clients = etcd_clients_.url();
    const std::string peers = etcd_peers_.url();
    std::vector<std::string> command = {
        "etcd", "--name=baton", "--data-dir=" + (folder_.path() / "etcd").string(),
        "--listen-client-urls=" + clients, "--advertise-client-urls=" + clients,
        "--listen-peer-urls=" + peers, "--initial-advertise-peer-urls=" + peers,
        "--initial-cluster=baton=" + peers, "--auto-compaction-retention=10m",
        // A lone member has nobody to wait for.
        "--heartbeat-interval=20", "--election-timeout=200"};
    for (const std::string side : {"--", "--peer-"}) {
      command.insert(
          command.end(),
          {side + "cert-file=" + tls.certificate.string(), side + "key-file=" + tls.key.string(),
           side + "trusted-ca-file=" + tls.authority.string(), side + "client-cert-auth"});
    }
    children_.emplace_back("etcd", command, folder_.path() / "etcd.log", parse_cores(""));
    return tls;
  }

  const ClusterFolder folder_;
  std::vector<server::Config> configs_;
  sigset_t signals_{};
  ReservedPort etcd_clients_{last_port_of_etcd(configs_.front())};
  ReservedPort etcd_peers_;
  std::list<Child> children_;
};

// Paths inside the folder stay relative, so that it can be moved.
std::vector<server::Config> read_nodes(const ClusterFolder& folder) {
  std::vector<server::Config> nodes = folder.read_configs();
  for (server::Config& node : nodes) {
    const std::filesystem::path inside = node.data_dir.lexically_relative(folder.path());
    node.data_dir = inside.empty() || *inside.begin() == ".." ? node.data_dir : inside;
  }
  return nodes;
}

// The two share their secrets and authorities.
void pair_with_source(const UpOptions& options, const ClusterFolder& folder, bool is_new,
                      std::vector<server::Config>& nodes) {
  const ClusterFolder source(options.standby_of);
  const server::Config like = source.read_configs().front();
  if (!is_new) {
    for (server::Config& node : nodes) {
      if (!like.cluster || !node.cluster || node.cluster->standby_of.name != like.cluster->name) {
        throw std::runtime_error(fmt::format("{} holds a cluster that was not made as its standby",
                                             folder.path().string()));
      }
      node.cluster->standby_of.etcd = like.cluster->etcd;
    }
    return;
  }
  make_standby(nodes.front(), like, options.standby_lease);
  copy_authority(source.path() / kEtcdKeys, folder.path() / kEtcdKeys);
  if (like.tls) {
    nodes.front().tls = kIssuedFiles;
    copy_authority(source.path(), folder.path());
  } else if (options.tls) {
    throw std::runtime_error("a standby can have TLS only if its source has");
  }
}

}  // namespace

void up(const UpOptions& options) {
  const cpu_set_t primary_cores = parse_cores(options.primary_cores);
  const cpu_set_t replica_cores = parse_cores(options.replica_cores);
  const ClusterFolder folder(options.folder);
  make_private_folder(folder.path());
  lock_folder(folder.path());

  const bool reused = folder.holds_cluster();
  const std::filesystem::path env = folder.path() / "env";
  if (!reused && std::filesystem::exists(env)) {
    throw std::runtime_error(fmt::format(
        "{} was not made by `baton up`, and may be the only copy of a password. Name another "
        "folder",
        env.string()));
  }
  const absl::Cleanup forget_if_unused = [&] {
    if (std::error_code error; !std::filesystem::exists(folder.config_file(0), error) && !error) {
      std::filesystem::remove(env, error);
    }
  };
  const bool is_standby = !options.standby_of.empty();
  const std::string password = reused       ? folder.read_password()
                               : is_standby ? ClusterFolder(options.standby_of).read_password()
                                            : make_secret();
  std::vector<server::Config> configs =
      reused ? read_nodes(folder) : std::vector{first_node(options, password)};
  if (is_standby) {
    pair_with_source(options, folder, !reused, configs);
  }
  configs = plan_nodes(std::move(configs), options);
  if (const auto& tls = configs.front().tls;
      tls && folder.path() / tls->key == folder.path() / kIssuedFiles.key) {
    issue_certificate(folder.path(), configs.front().host, folder.path());
  }
  folder.write_env(configs.front(), password);

  LocalCluster cluster(folder, configs);
  cluster.start(primary_cores, cluster.place_followers(options, replica_cores));
  if (const server::Config* primary = cluster.wait_until_ready(!reused)) {
    folder.write_env(*primary, password);
    fmt::print("ready\n");
    std::fflush(stdout);
    cluster.report_deaths_until_stopped();
  }
}

}  // namespace baton::cli
