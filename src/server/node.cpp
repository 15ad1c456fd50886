#include "server/node.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "cluster/node.h"
#include "cluster/private_file.h"
#include "pgwire/server.h"
#include "server/standalone.h"

namespace baton::server {
namespace {

// Beyond what the primary keeps for each replica: enough for one to carry on with a new primary.
constexpr std::uint64_t kKeptLogBytes = 128 << 20;

// What a node needs whatever its size: stacks, and buffers for its disks and peers.
constexpr std::uint64_t kFixedMemoryBytes = 16 << 20;

// What these two leave is for sessions, plans and locks.
std::size_t storage_memory(const Config& config) {
  return (config.memory_bytes - kFixedMemoryBytes) / 100 * 70;
}
std::size_t query_memory(const Config& config) {
  return (config.memory_bytes - kFixedMemoryBytes) / 100 * 15;
}

class SqlDoor : public cluster::Door {
 public:
  SqlDoor(const Config& config, const runtime::TlsIdentity* tls)
      : server_({.address = {config.host, config.port},
                 .user = config.user,
                 .database = config.database,
                 .password_verifier = config.password_verifier,
                 .workers = config.workers == 0 ? runtime::allowed_cores() : config.workers,
                 .max_connections = config.max_connections,
                 .workspace = {.memory_bytes = query_memory(config), .directory = config.data_dir},
                 .tls = tls}) {}

  void list_nodes(const std::vector<cluster::NodeStatus>& nodes) override {
    std::vector<sql::NodeRow> rows;
    rows.reserve(nodes.size());
    for (const cluster::NodeStatus& node : nodes) {
      rows.push_back({node.name, node.role, node.host, node.port});
    }
    server_.set_nodes(std::move(rows));
  }
  void attach(txn::Store& store) override { server_.attach(store); }
  void refuse(const std::string& reason) override { server_.refuse(reason); }
  void detach() override { server_.detach(); }

 private:
  pgwire::Server server_;
};

// The end of a node's life: a signal from outside, or a failure in one of its threads.
class Ending {
 public:
  // Threads inherit the mask, so the signals reach wait() alone.
  Ending() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    sigaddset(&signals_, SIGHUP);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    std::signal(SIGPIPE, SIG_IGN);
  }

  void fail(const std::string& why) {
    const std::scoped_lock lock(mutex_);
    failure_ = failure_.value_or(why);
    ::kill(::getpid(), SIGTERM);
  }

  void wait(const std::function<void()>& on_hang_up) {
    for (int signal = 0; sigwait(&signals_, &signal) == 0 && signal == SIGHUP;) {
      on_hang_up();
    }
    const std::scoped_lock lock(mutex_);
    if (failure_) {
      throw std::runtime_error(*failure_);
    }
    spdlog::info("shutting down");
  }

 private:
  sigset_t signals_{};
  std::mutex mutex_;
  std::optional<std::string> failure_;
};

void require_private_key(const std::filesystem::path& key) {
  try {
    cluster::read_private_file(key);
  } catch (const SqlError& error) {
    throw SqlError(error.state, "setting \"tls.key\" names {}: {}", key.string(), error.message);
  }
}

void reload_certificate(std::optional<runtime::TlsIdentity>& tls) {
  try {
    if (tls) {
      tls->reload();
      spdlog::info("new clients get the certificate that is now on disk");
    }
  } catch (const SqlError& error) {
    spdlog::error("the old certificate stays in use: {}", error.message);
  }
}

txn::StoreOptions store_options(const Config& config) {
  return {.storage = {.dir = config.data_dir,
                      .memory_bytes = storage_memory(config),
                      .keep_log_bytes = config.cluster ? kKeptLogBytes : 0},
          .retention_bytes = config.retention_bytes};
}

}  // namespace

void run_node(const Config& config) {
  Ending ending;
  spdlog::set_default_logger(spdlog::stderr_logger_mt(config.name));
  std::optional<runtime::TlsIdentity> tls;
  if (config.tls) {
    require_private_key(config.tls->key);
    tls.emplace(*config.tls);
  }
  const auto reload = [&] { reload_certificate(tls); };
  SqlDoor door(config, tls ? &*tls : nullptr);
  spdlog::info("listening on {}:{}", config.host, config.port);
  if (config.cluster) {
    const cluster::Node node({.cluster = *config.cluster,
                              .name = config.name,
                              .peer_address = {config.host, config.peer_port},
                              .sql_port = config.port,
                              .store = store_options(config)},
                             door, [&](const std::string& why) { ending.fail(why); });
    ending.wait(reload);
  } else {
    const Standalone node(config, store_options(config), door);
    ending.wait(reload);
  }
}

}  // namespace baton::server
