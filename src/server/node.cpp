#include "server/node.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <numeric>

#include "base/thread_mutex.h"
#include "cluster/node.h"
#include "cluster/peers/older_peers.h"
#include "io/long_reads.h"
#include "io/private_file.h"
#include "io/waiting_disk.h"
#include "pgwire/server.h"
#include "runtime/heap.h"
#include "runtime/residence.h"
#include "runtime/restart.h"
#include "runtime/thread.h"
#include "server/backup/archiver.h"
#include "server/machine.h"
#include "server/monitor.h"
#include "server/standalone.h"
#include "sql/exec/spill_file.h"

namespace baton::server {
namespace {

// Beyond what the primary keeps for each replica: enough for one to carry on with a new primary.
constexpr std::uint64_t kKeptLogBytes = 128 << 20;

// What a node needs whatever its size: its threads' stacks and heaps, and buffers for its disks and
// peers. A busy one uses about 21 MB for those.
constexpr std::uint64_t kFixedMemoryBytes = 24 << 20;

// A very small budget is overrun, rather than left with nothing to work in.
std::uint64_t working_memory(const Config& config) {
  return memory_of(config) - std::min(kFixedMemoryBytes, memory_of(config) / 2);
}

std::size_t storage_memory(const Config& config) {
  constexpr std::uint64_t kSessionsBytes = 32 << 20;  // Their plans and locks too.
  const std::uint64_t working = working_memory(config);
  return working / 100 * 95 - std::min(kSessionsBytes, working / 100 * 25);
}

// The allocator keeps about a megabyte for each busy thread, which no limit on the heap can see.
unsigned worker_count(const Config& config) {
  constexpr std::uint64_t kMemoryForAWorker = 4 << 20;
  return std::min<std::uint64_t>(config.workers == 0 ? runtime::allowed_cores() : config.workers,
                                 std::max<std::uint64_t>(memory_of(config) / kMemoryForAWorker, 1));
}

// The code of the program and its libraries is locked in memory, and each worker has buffers for
// the disk, of which the fixed part covers a few. A small budget has no room for all that.
std::size_t program_memory(const Config& config) {
  constexpr std::uint64_t kCodeBytes = 28 << 20;
  constexpr std::uint64_t kWorkerBytes = 1 << 20;
  constexpr unsigned kWorkersInFixedPart = 4;
  constexpr std::uint64_t kSmallBudgetBytes = 96 << 20;
  const unsigned workers = std::max(worker_count(config), kWorkersInFixedPart);
  return std::min(kCodeBytes + (workers - kWorkersInFixedPart) * kWorkerBytes,
                  (std::max(memory_of(config), kSmallBudgetBytes) - kSmallBudgetBytes) / 4);
}

// Under a load, the threads that write pages take more buffers than the fixed part has room for. A
// very small budget is overrun by those too.
std::size_t cache_memory(const Config& config) {
  constexpr std::uint64_t kWriteBuffersBytes = 8 << 20;
  const std::uint64_t spare =
      std::max(working_memory(config), kFixedMemoryBytes) - kFixedMemoryBytes;
  return storage_memory(config) - std::min(kWriteBuffersBytes, spare / 2) - program_memory(config);
}

// A node may go a tenth and 64 MB past `memory`. Some of that is kept for what is not measured:
// stacks, and memory that the allocator has yet to give back.
std::size_t heap_limit(const Config& config) {
  constexpr std::uint64_t kOverrunBytes = 64 << 20;
  return (working_memory(config) - storage_memory(config) + memory_of(config) / 10 +
          kOverrunBytes) /
         100 * 70;
}

// One operator takes at most half of this. On a small node, most of the heap is the overrun.
std::size_t query_memory(const Config& config) {
  return std::max(working_memory(config) / 10, heap_limit(config) / 4);
}

std::vector<sql::ReplicaRow> replica_rows(const cluster::Door::Replicas& replicas) {
  std::vector<sql::ReplicaRow> rows;
  rows.reserve(replicas.size());
  for (const auto& [peer, relay, voter, standing] : replicas) {
    rows.push_back({.name = peer.name,
                    .host = peer.address.host,
                    .upstream = relay,
                    .level = standing.ready,
                    .synchronous = voter,
                    .xmin = standing.xmin,
                    .appended = standing.appended,
                    .durable = standing.durable,
                    .replayed = standing.replayed});
  }
  return rows;
}

class SqlDoor : public cluster::Door {
 public:
  SqlDoor(const Config& config, const runtime::TlsIdentity* tls)
      : archive_(config.archive),
        keeper_(config),
        server_(
            {.address = {config.host, config.port},
             .user = config.user,
             .database = config.database,
             .password_verifier = config.password_verifier,
             .workers = worker_count(config),
             .pinned = runtime::Pinned{config.pin_workers},
             .max_connections = config.max_connections,
             .workspace = {.memory_bytes = query_memory(config),
                           .file_bytes = config.temp_file_bytes,
                           .directory = config.data_dir},
             .settings = sql::Settings::defaults()->with("log_min_duration_statement",
                                                         config.log_min_duration_statement),
             .tls = tls,
             .list_replicas = [this] { return replica_rows(list_replicas_()); },
             .find_upstream = [this] { return find_upstream(); },
             .describe_archiver = [this] { return describe_archiver(); },
             .other_replicas = config.cluster ? other_replicas() : sql::exec::OtherReplicas()}) {}

  void list_nodes(const std::vector<cluster::NodeStatus>& nodes) override {
    std::vector<sql::NodeRow> rows;
    rows.reserve(nodes.size());
    for (const cluster::NodeStatus& node : nodes) {
      rows.push_back({node.name, node.role, node.host, node.port});
    }
    server_.set_nodes(std::move(rows));
  }
  void set_password(const std::string& verifier) override { server_.set_password(verifier); }
  void show_replicas(std::function<Replicas()> list) override { list_replicas_ = std::move(list); }
  void describe(cluster::NodeStatus& status) override {
    status.requests = traffic().requests.count();
    status.connections = server_.connection_count();
    const std::scoped_lock lock(mutex_);
    if (archiver_) {
      archiver_->describe(status);
    }
  }
  pgwire::Traffic::Totals traffic() const { return server_.traffic(); }
  std::vector<txn::Slot> slots() const { return server_.slots(); }
  std::vector<txn::KeptStatus> kept_snapshots() const { return server_.kept_snapshots(); }
  std::size_t stopped_subscriptions() const { return server_.stopped_subscriptions(); }
  // The node ends every session before it is gone.
  void belong_to(cluster::Node& node) { node_ = &node; }
  std::optional<std::string> run_share(std::string_view request,
                                       const std::function<bool()>& is_wanted) override {
    return server_.run_share(request, is_wanted);
  }
  void attach(txn::Store& store) override {
    server_.attach(store);
    start_archiving(store);
  }
  void start_archiving(txn::Store& store) override {
    const std::scoped_lock lock(mutex_);
    if (!archiver_ && !store.log().is_in_memory()) {
      archiver_ = std::make_unique<Archiver>(store, archive_, keeper_);
    }
  }
  void refuse(const std::string& reason) override { server_.refuse(reason); }
  void refuse_for_new_data(const std::string& reason) override {
    server_.refuse(reason, pgwire::Server::Cause::kReplacesData);
  }
  void detach() override {
    server_.detach();
    std::unique_lock lock(mutex_);
    const std::unique_ptr<Archiver> ending = std::move(archiver_);
    lock.unlock();  // It may be waiting for its disk.
  }

 private:
  const Place archive_;
  BackupKeeper keeper_;
  ThreadMutex mutex_;
  std::unique_ptr<Archiver> archiver_ GUARDED_BY_LOCK(mutex_);
  sql::Upstream find_upstream() {
    std::string name;
    if (cluster::Node* node = node_) {
      runtime::run_blocking([&] { name = node->status().upstream; });
    }
    return name.empty() ? std::nullopt : sql::Upstream(name);
  }
  sql::exec::OtherReplicas other_replicas() {
    return {[this](std::size_t most) {
              cluster::Node* node = node_;
              return node != nullptr ? node->share_calls().list(most)
                                     : std::vector<std::string>{""};
            },
            [this](const std::string& name) { return node_.load()->share_calls().call(name); }};
  }
  sql::ArchiverRow describe_archiver() {
    sql::ArchiverRow row;
    runtime::run_blocking([&] {
      const std::scoped_lock lock(mutex_);
      row = archiver_ ? archiver_->work_done() : row;
    });
    return row;
  }

  std::atomic<cluster::Node*> node_ = nullptr;
  std::function<Replicas()> list_replicas_ = [] { return Replicas(); };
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
  ThreadMutex mutex_;
  std::optional<std::string> failure_;
};

void require_private_key(const std::filesystem::path& key) {
  try {
    io::read_private_file(key);
  } catch (const SqlError& error) {
    throw SqlError(error.state, "setting \"tls.key\" names {}: {}", key.string(), error.message);
  }
}

void reload_certificate(const Config& config, std::optional<runtime::TlsIdentity>& tls) {
  try {
    if (tls) {
      require_private_key(config.tls->key);
      tls->reload();
      spdlog::info("new clients get the certificate that is now on disk");
    }
  } catch (const SqlError& error) {
    spdlog::error("the old certificate stays in use: {}", error.message);
  }
}

// The node must never count as full because of what a query has spilled.
std::uint64_t room_for_data(const Config& config, std::uint64_t promised) {
  std::uint64_t room = io::free_bytes_at(config.data_dir);
  while (room < promised + 2 * io::WaitingDisk::kMarginBytes &&
         sql::exec::SpillFile::sacrifice_largest()) {
    room = io::free_bytes_at(config.data_dir);
  }
  return io::free_bytes_on_fuller_device(config.data_dir);
}

void take_memory(const Config& config) {
  runtime::heap::set_limit(heap_limit(config), worker_count(config));
  io::allow_long_reads(memory_of(config) / 24);
  runtime::residence::set_ordinary(static_cast<std::int64_t>(memory_of(config)));
  spdlog::info("using {} MB of memory{}", memory_of(config) >> 20,
               keep_code_in_memory() ? "" : "; raise ulimit -l to 64 MB to keep its code resident");
  if (const std::uint64_t available = available_memory(); memory_of(config) / 10 * 11 > available) {
    spdlog::warn("\"memory\" is too much for this machine, which allows {} MB", available >> 20);
  }
}

txn::StoreOptions store_options(const Config& config, io::Disk& disk) {
  // Lets small tests meet packed leaves and stripes. Off, since it packs a leaf at nearly every use
  // (journal/column-chunks.md).
  const bool always_packs = ::secure_getenv("BATON_DEBUG_PACKING") != nullptr;
  // The same for stored queues, which it rewrites all the time (journal/stored-queues.md).
  const bool spills = ::secure_getenv("BATON_DEBUG_SPILLING") != nullptr;
  return {
      .storage = {.dir = config.data_dir,
                  .log_home = config.log_dir,
                  .memory_bytes = cache_memory(config),
                  .keep_log_bytes = config.cluster ? kKeptLogBytes : 0,
                  .remembers_hot_pages = true,
                  .disk = &disk,
                  .packing = always_packs ? pages::Packing::kAlways : pages::Packing::kWhenShort,
                  .evicts_eagerly = ::secure_getenv("BATON_DEBUG_EVICTION") != nullptr,
                  .spilling = spills ? pages::Spilling::kAtRandom : pages::Spilling::kWhenItPays},
      .retention_bytes = config.retention_bytes,
      .slot_log_bytes = config.slot_retention_bytes,
      .history = history_of(config)};
}

}  // namespace

void run_node(const Config& config) {
  runtime::prepare_for_restart();
  runtime::make_room_for_priorities();
  runtime::reserve_cores_for_pinned(config.pin_workers ? worker_count(config) : 0);
  Ending ending;
  spdlog::set_default_logger(spdlog::stderr_logger_mt(config.name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
  std::optional<runtime::TlsIdentity> tls;
  if (config.tls) {
    require_private_key(config.tls->key);
    tls.emplace(*config.tls);
  }
  const runtime::TlsIdentity* identity = tls ? &*tls : nullptr;
  if (!config.log_dir.empty() && !std::filesystem::is_directory(config.log_dir)) {
    throw std::runtime_error(
        fmt::format("log_dir {} is not a folder. Is its device mounted?", config.log_dir.string()));
  }
  take_memory(config);
  SqlDoor door(config, identity);
  io::WaitingDisk disk(
      io::system_disk(), [&] { return room_for_data(config, disk.promised()); }, config.data_dir);
  const auto watch_until_the_end = [&](const std::function<cluster::NodeStatus()>& status) {
    const absl::Cleanup lets_the_node_end = [&] { disk.stop_waiting(); };
    Monitor monitor(config.metrics_token, [&] {
      return Readings{status(),
                      door.traffic(),
                      config.data_dir,
                      tls ? std::optional(tls->expiry()) : std::nullopt,
                      door.slots(),
                      door.stopped_subscriptions(),
                      door.kept_snapshots()};
    });
    std::optional<HttpServer> http;
    if (config.http_port != 0) {
      http.emplace(runtime::Address{config.host, config.http_port}, identity,
                   [&](const HttpRequest& request) { return monitor.answer(request); });
    }
    ending.wait([&] { reload_certificate(config, tls); });
  };
  spdlog::info("listening on {}:{} {} TLS, with data in {}", config.host, config.port,
               tls ? "with" : "without", config.data_dir.string());
  if (config.cluster) {
    cluster::require_no_older_peer(*config.cluster, config.name, config.data_dir);
    cluster::Node node({.cluster = *config.cluster,
                        .name = config.name,
                        .peer_address = {config.host, config.peer_port},
                        .sql_port = config.port,
                        .store = store_options(config, disk),
                        .page_server = config.page_server,
                        .zone = config.zone,
                        .never_votes = config.never_votes,
                        .borrows = config.borrowing,
                        .password_verifier = config.password_verifier,
                        .cores = std::min(worker_count(config), runtime::allowed_cores())},
                       door, [&](const std::string& why) { ending.fail(why); });
    door.belong_to(node);
    watch_until_the_end([&] { return node.status(); });
  } else {
    Standalone node(config, store_options(config, disk), door);
    watch_until_the_end([&] { return node.status(); });
  }
}

}  // namespace baton::server
