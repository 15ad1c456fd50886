#include "pgwire/server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/check.h"
#include "base/crypto.h"
#include "pgwire/conversation.h"
#include "pgwire/startup.h"
#include "pgwire/upgrade_gate.h"
#include "runtime/descriptor_budget.h"
#include "runtime/scheduler.h"
#include "runtime/sync.h"
#include "sql/session/queries/lent_work.h"
#include "sql/session/subscriptions/subscribers.h"
#include "txn/read_lease.h"
#include "txn/slots.h"
#include "txn/store.h"

namespace baton::pgwire {
namespace {

using runtime::DescriptorUse;
using runtime::has_descriptors_for;

// How long work goes on for a client that has closed its side. It may still be reading.
constexpr Duration kHangUpGrace = std::chrono::seconds(1);

constexpr Duration kDescriptorWatchInterval = std::chrono::seconds(1);
constexpr Duration kAcceptPause = std::chrono::milliseconds(5);

constexpr std::size_t kLongestLoggedName = 63;

constexpr std::size_t kSharesForEachWorker = 2;
constexpr Duration kShareCheckInterval = std::chrono::milliseconds(100);

SqlError authentication_timed_out() {
  return SqlError(sqlstate::kQueryCanceled, "canceling authentication due to timeout").fatal();
}

SqlError too_many_clients() {
  return SqlError(sqlstate::kTooManyConnections, "sorry, too many clients already").fatal();
}

SqlError too_few_descriptors() {
  return too_many_clients()
      .with_detail("The node is short of file descriptors.")
      .with_hint("Raise its limit on open files.");
}

SqlError client_lost() {
  return SqlError(sqlstate::kConnectionFailure, "connection to client lost").fatal();
}

SqlError conflict_with_recovery() {
  return SqlError(sqlstate::kSerializationFailure,
                  "terminating connection due to conflict with recovery")
      .fatal();
}

}  // namespace

class Server::Service {
 public:
  explicit Service(const ServerOptions& options)
      : options_(options),
        verifier_(Verifier::parse(options.password_verifier)),
        listener_(options.address),
        scheduler_(options.workers, options.pinned),
        acceptor_([this](const std::stop_token& stop) { accept_clients(stop); }) {}

  ~Service() {
    acceptor_.request_stop();
    listener_.shutdown();
    acceptor_.join();
    detach();
    const std::scoped_lock lock(mutex_);
    for (const auto& [pid, connection] : connections_) {
      connection.task->interrupt(shutting_down(*refusal_));
    }
  }

  std::uint16_t port() const { return listener_.port(); }

  Traffic::Totals traffic() const { return traffic_.totals(); }

  std::size_t connection_count() {
    const std::scoped_lock lock(mutex_);
    return sessions_;
  }

  std::vector<txn::Slot> slots() {
    const std::scoped_lock lock(mutex_);
    return engine_ ? engine_->store.slots().table().list() : std::vector<txn::Slot>();
  }

  std::vector<txn::KeptStatus> kept_snapshots() {
    const std::scoped_lock lock(mutex_);
    return engine_ ? txn::list_kept(engine_->store, txn::Store::Count::kRough)
                   : std::vector<txn::KeptStatus>();
  }

  std::size_t stopped_subscriptions() {
    const std::scoped_lock lock(mutex_);
    return engine_ ? engine_->subscribers->count_failing() : 0;
  }

  void set_nodes(std::vector<sql::NodeRow> nodes) {
    const std::scoped_lock lock(mutex_);
    nodes_ = std::move(nodes);
  }

  void set_password(const std::string& verifier) {
    const std::scoped_lock lock(mutex_);
    verifier_ = Verifier::parse(verifier);
  }

  std::vector<sql::NodeRow> nodes() {
    const std::scoped_lock lock(mutex_);
    return nodes_;
  }

  void attach(txn::Store& store) {
    const std::scoped_lock lock(mutex_);
    if (!engine_) {
      engine_.emplace(store,
                      sql::EngineOptions{options_.user, options_.database, options_.workspace,
                                         [this] { return nodes(); }, options_.list_replicas,
                                         options_.settings, options_.find_upstream,
                                         options_.max_connections, options_.describe_archiver});
    }
    CHECK(&engine_->store == &store, "another store is still attached");
    store.pause_chores(false);
    upgrade_.start(scheduler_, *engine_);
    refusal_.reset();
    cause_ = Cause::kStopsServing;
  }

  std::optional<std::string> run_share(std::string_view request,
                                       const std::function<bool()>& is_wanted) {
    std::unique_lock lock(mutex_);
    if (refusal_ || shares_ >= kSharesForEachWorker * options_.workers) {
      return std::nullopt;
    }
    const std::int32_t pid = unused_pid();
    std::optional<std::string> answer;
    const auto task = scheduler_.spawn([&, pid] {
      answer = answer_share(pid, request);
      const std::scoped_lock leaving(mutex_);
      connections_.erase(pid);
      share_ended_.notify_all();
    });
    connections_.emplace(pid, Connection{task, new_secret(), ++arrivals_});
    for (++shares_; connections_.contains(pid);) {
      const Deadline next_check = after(kShareCheckInterval);
      while (connections_.contains(pid) && Clock::now() < next_check) {
        share_ended_.wait_until(lock, next_check);
      }
      if (connections_.contains(pid)) {
        lock.unlock();
        if (!is_wanted()) {
          task->interrupt(client_lost());
        }
        lock.lock();
      }
    }
    --shares_;
    return answer;
  }

  void refuse(const std::string& reason, Cause cause) {
    const std::scoped_lock lock(mutex_);
    cause_ = refusal_ ? cause_ : cause;
    end_sessions(reason);
  }

  void detach() {
    std::unique_lock lock(mutex_);
    end_sessions(refusal_.value_or("the database system is shutting down"));
    while (sessions_ != 0) {
      no_sessions_.wait_until(lock, kNever);
    }
    upgrade_.close();
    if (engine_) {
      engine_->subscribers->await_end();
    }
    engine_.reset();
  }

 private:
  struct Connection {
    std::shared_ptr<runtime::Task> task;
    std::int32_t secret = 0;
    std::uint64_t arrival = 0;
    bool has_session = false;
  };

  SqlError shutting_down(const std::string& reason) const REQUIRES_LOCK(mutex_) {
    SqlError error = cause_ == Cause::kReplacesData ? conflict_with_recovery()
                                                    : sql::terminated_by_administrator();
    return std::move(error).with_detail(reason);
  }

  void end_sessions(const std::string& reason) REQUIRES_LOCK(mutex_) {
    refusal_ = reason;
    upgrade_.stop(shutting_down(reason));
    if (engine_) {
      engine_->subscribers->stop(shutting_down(reason));
      engine_->store.pause_chores(true);
    }
    for (const auto& [pid, connection] : connections_) {
      if (connection.has_session) {
        connection.task->interrupt(shutting_down(reason));
      }
    }
  }

  // The connection that has taken longest to log in goes, so silent ones cannot keep others out.
  void make_room() REQUIRES_LOCK(mutex_) {
    const bool crowded =
        sessions_ + strangers_.size() >= options_.max_connections + options_.spare_connections ||
        !has_descriptors_for(DescriptorUse::kSlowLogin);
    if (crowded && !strangers_.empty()) {
      connections_.at(strangers_.begin()->second).task->interrupt(too_many_clients());
      strangers_.erase(strangers_.begin());
    }
  }

  // The node's own files have grown into what clients hold, so the newest of those go.
  void give_back_descriptors() {
    const std::scoped_lock lock(mutex_);
    make_room();
    std::map<std::uint64_t, runtime::Task*, std::greater<>> newest_first;
    if (!has_descriptors_for(DescriptorUse::kNewConnection, connections_.size() - sessions_)) {
      for (const auto& [pid, connection] : connections_) {
        newest_first.emplace(connection.arrival, connection.task.get());
      }
    }
    std::size_t ended = 0;
    for (const auto& [arrival, task] : newest_first) {
      if (!has_descriptors_for(DescriptorUse::kSlowLogin, ended++)) {
        task->interrupt(too_few_descriptors());
      }
    }
  }

  void accept_clients(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      runtime::measure_descriptors();
      if (!has_descriptors_for(DescriptorUse::kNewConnection)) {
        give_back_descriptors();
        runtime::sleep_for(kAcceptPause);
      } else if (auto socket = listener_.accept(after(kDescriptorWatchInterval))) {
        start_connection(std::move(*socket));
      }
    }
  }

  static std::int32_t new_secret() {
    return load<std::int32_t>(random_bytes(sizeof(std::int32_t)).data());
  }

  std::int32_t unused_pid() REQUIRES_LOCK(mutex_) {
    do {
      last_pid_ = last_pid_ % std::numeric_limits<std::int32_t>::max() + 1;
    } while (connections_.contains(last_pid_));
    return last_pid_;
  }

  void start_connection(runtime::Socket socket) {
    const std::int32_t secret = new_secret();
    const std::scoped_lock lock(mutex_);
    make_room();
    const CancelKey key{unused_pid(), secret};
    try {
      auto body = [this, key, client = std::move(socket),
                   counted = runtime::ClientDescriptor()]() mutable {
        const runtime::ClientDescriptor until_closed = std::move(counted);
        serve(std::move(client), key);
      };
      connections_.emplace(key.pid,
                           Connection{scheduler_.spawn(std::move(body)), secret, ++arrivals_});
      strangers_.emplace(arrivals_, key.pid);
    } catch (const std::system_error& error) {
      spdlog::warn("dropped a new connection: {}", error.what());
    }
  }

  void serve(runtime::Socket socket, CancelKey key) {
    Channel channel(std::move(socket));
    runtime::Timeout hang_up_timeout(client_lost);
    try {
      channel.socket().on_hang_up([&, &task = runtime::Task::current()] {
        hang_up_timeout.start(kHangUpGrace);
        task.unpark();
      });
      converse_or_explain(channel, key);
    } catch (const runtime::NetworkError& error) {
      spdlog::debug("connection {} ended: {}", key.pid, error.what());
    } catch (const std::exception& error) {
      spdlog::error("connection {} failed unexpectedly: {}", key.pid, error.what());
    }
    const std::scoped_lock lock(mutex_);
    strangers_.erase(connections_.at(key.pid).arrival);
    connections_.erase(key.pid);
  }

  void converse_or_explain(Channel& channel, CancelKey key) {
    try {
      if (const std::optional<StartupRequest> request = log_in(channel, key)) {
        converse(channel, key, *request);
      }
    } catch (const SqlError& error) {
      spdlog::debug("connection {} ended: {}", key.pid, error.message);
      // Clients take any error in reply to a commit to mean that it failed.
      if (error.state != sqlstate::kTransactionResolutionUnknown) {
        write_error(channel, sql::Severity::kFatal, error);
      }
      channel.flush_last();
    }
  }

  struct Account {
    std::string user;  // As sql::Login has it.
    Verifier verifier;
  };

  // Returns nothing if the client only came to cancel a statement.
  std::optional<StartupRequest> log_in(Channel& channel, CancelKey key) {
    runtime::Timeout timeout(authentication_timed_out);
    timeout.start(options_.authentication_timeout);
    auto first = read_first_request(channel, options_.tls);
    if (const auto* target = std::get_if<CancelKey>(&first)) {
      cancel(*target);
      return std::nullopt;
    }
    auto& request = std::get<StartupRequest>(first);
    const Account account = account_of(request.user, key.pid);
    if (!authenticate(channel, request.user, account.verifier, brake_)) {
      traffic_.count(Traffic::kFailedLogin);
      spdlog::warn("password authentication failed for user \"{}\" from {}",
                   absl::Utf8SafeCEscape(request.user.substr(0, kLongestLoggedName)),
                   channel.socket().peer().host);
      throw SqlError(sqlstate::kInvalidPassword, "password authentication failed for user \"{}\"",
                     request.user);
    }
    if (request.database != options_.database) {
      throw SqlError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist",
                     request.database);
    }
    request.user = account.user;
    return std::move(request);
  }

  // Keeps the store attached for as long as the result lives, or throws if there is no room.
  // Meanwhile a refusal interrupts the connection, since anything that reads the store may wait.
  [[nodiscard]] auto admit(std::int32_t pid) {
    const std::scoped_lock lock(mutex_);
    if (refusal_) {
      throw SqlError(sqlstate::kCannotConnectNow, "{}", *refusal_);
    }
    if (sessions_ >= options_.max_connections) {
      traffic_.count(Traffic::kTurnedAway);
      throw too_many_clients();
    }
    if (!has_descriptors_for(DescriptorUse::kNewSession, connections_.size() - sessions_)) {
      traffic_.count(Traffic::kTurnedAway);
      throw too_few_descriptors();
    }
    ++sessions_;
    connections_.at(pid).has_session = true;
    return absl::Cleanup([this, pid] {
      const std::scoped_lock leaving(mutex_);
      connections_.at(pid).has_session = false;
      if (--sessions_ == 0) {
        no_sessions_.notify_all();
      }
    });
  }

  // Whether a login works tells of the roles, which a deposed primary no longer knows.
  Account account_of(const std::string& user, std::int32_t pid) {
    const auto admission = admit(pid);
    txn::ReadLease& lease = engine_->store.read_lease();
    lease.await_confirmation(lease.next_round());
    std::unique_lock lock(mutex_);
    Verifier first = verifier_;
    lock.unlock();
    const std::string superuser = engine_->bootstrap_superusers_name();
    if (user == superuser) {
      return {"", first};
    }
    if (superuser != options_.user && !has_named_superuser_.exchange(true)) {
      spdlog::warn(
          R"(another role is named "{}", so the first superuser is "{}". Change the setting user)",
          options_.user, superuser);
    }
    const std::optional<std::string> stored = engine_->find_verifier(user);
    return {user, stored ? Verifier::parse(*stored) : decoy_verifier(user, first)};
  }

  void converse(Channel& channel, CancelKey key, const StartupRequest& request) {
    sql::Login login{key.pid,      channel.socket().peer(), request.settings,
                     request.user, request.replication,     channel.socket().local()};
    {
      const std::scoped_lock lock(mutex_);
      strangers_.erase(connections_.at(key.pid).arrival);
    }
    const auto admission = admit(key.pid);
    upgrade_.pass();
    login.replicas = options_.other_replicas.list ? &options_.other_replicas : nullptr;
    Conversation conversation(channel, *engine_, login, options_, traffic_);
    channel.write('K').int32(key.pid).int32(key.secret).finish();
    conversation.run();
  }

  std::optional<std::string> answer_share(std::int32_t pid, std::string_view request) try {
    const auto admission = admit(pid);
    upgrade_.pass();
    return sql::run_share(*engine_, pid, request);
  } catch (const std::exception& error) {
    spdlog::debug("a share of another node's query failed: {}", error.what());
    return std::nullopt;
  }

  void cancel(CancelKey key) {
    const std::scoped_lock lock(mutex_);
    const auto found = connections_.find(key.pid);
    if (found != connections_.end() && found->second.has_session &&
        found->second.secret == key.secret) {
      found->second.task->interrupt(sql::cancelled_by_user());
    }
  }

  const ServerOptions options_;
  Verifier verifier_ GUARDED_BY_LOCK(mutex_);
  Traffic traffic_;
  GuessBrake brake_;
  std::atomic<bool> has_named_superuser_ = false;  // In the log.
  UpgradeGate upgrade_;

  runtime::Mutex mutex_;
  std::optional<sql::Engine> engine_;  // Changed under mutex_, while no session uses it.
  std::optional<std::string> refusal_ GUARDED_BY_LOCK(mutex_) =
      "the database system is starting up";
  Cause cause_ GUARDED_BY_LOCK(mutex_) =
      Cause::kStopsServing;  // Of the first refusal since it last served.
  absl::flat_hash_map<std::int32_t, Connection> connections_ GUARDED_BY_LOCK(mutex_);
  std::map<std::uint64_t, std::int32_t> strangers_
      GUARDED_BY_LOCK(mutex_);  // Those not logged in, by arrival.
  std::uint64_t arrivals_ GUARDED_BY_LOCK(mutex_) = 0;
  std::vector<sql::NodeRow> nodes_ GUARDED_BY_LOCK(mutex_);
  std::int32_t last_pid_ GUARDED_BY_LOCK(mutex_) = 0;
  std::size_t sessions_ GUARDED_BY_LOCK(mutex_) = 0;
  runtime::ConditionVariable no_sessions_;
  std::size_t shares_ GUARDED_BY_LOCK(mutex_) = 0;
  runtime::ConditionVariable share_ended_;

  runtime::Listener listener_;
  runtime::Scheduler scheduler_;  // Destroyed before what its fibers use, and waits for them.
  std::jthread acceptor_;
};

Server::Server(const ServerOptions& options) : service_(std::make_unique<Service>(options)) {}
Server::~Server() = default;

std::uint16_t Server::port() const { return service_->port(); }
std::size_t Server::connection_count() const { return service_->connection_count(); }
Traffic::Totals Server::traffic() const { return service_->traffic(); }
std::vector<txn::Slot> Server::slots() const { return service_->slots(); }
std::vector<txn::KeptStatus> Server::kept_snapshots() const { return service_->kept_snapshots(); }
std::size_t Server::stopped_subscriptions() const { return service_->stopped_subscriptions(); }
void Server::set_nodes(std::vector<sql::NodeRow> nodes) { service_->set_nodes(std::move(nodes)); }
void Server::set_password(const std::string& verifier) { service_->set_password(verifier); }
std::optional<std::string> Server::run_share(std::string_view request,
                                             const std::function<bool()>& is_wanted) {
  return service_->run_share(request, is_wanted);
}

void Server::attach(txn::Store& store) { service_->attach(store); }
void Server::refuse(const std::string& reason, Cause cause) { service_->refuse(reason, cause); }
void Server::detach() { service_->detach(); }

}  // namespace baton::pgwire
