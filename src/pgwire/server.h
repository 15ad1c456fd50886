// Accepts PostgreSQL clients, and runs each one's session as a fiber. Thread-safe.
//
// It listens from construction, but refuses every client with 57P03 until a store is attached.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "pgwire/traffic.h"
#include "runtime/scheduler.h"
#include "runtime/socket.h"
#include "runtime/tls.h"
#include "sql/exec/other_replicas.h"
#include "sql/exec/workspace.h"
#include "sql/session/monitoring/node_row.h"
#include "sql/session/settings/settings.h"
#include "txn/kept_snapshots.h"
#include "txn/slot_table.h"
#include "txn/store.h"

namespace baton::pgwire {

struct ServerOptions {
  runtime::Address address;  // Port zero picks a free one.
  std::string user = "baton";
  std::string database = "baton";
  std::string password_verifier;  // From make_verifier() in scram.h.
  unsigned workers = runtime::allowed_cores();
  runtime::Pinned pinned = runtime::Pinned::kNo;
  std::size_t max_connections = 10'000;
  // Beyond those, connections are let in far enough to be told so, or to cancel a statement.
  std::size_t spare_connections = 1000;
  std::size_t max_message_bytes = std::size_t{64} << 20;
  Duration authentication_timeout = std::chrono::seconds(60);
  Duration stall_timeout = std::chrono::minutes(10);      // For a client that has stopped reading.
  sql::exec::WorkspaceOptions workspace;                  // Memory and temporary files for queries.
  sql::SettingsPtr settings = sql::Settings::defaults();  // What sessions start with.
  const runtime::TlsIdentity* tls = nullptr;              // With one, clients must use TLS.
  // For pg_stat_replication. Called from any session.
  std::function<std::vector<sql::ReplicaRow>()> list_replicas = [] {
    return std::vector<sql::ReplicaRow>();
  };
  std::function<sql::Upstream()> find_upstream = [] { return sql::Upstream(); };
  std::function<sql::ArchiverRow()> describe_archiver = [] { return sql::ArchiverRow(); };
  sql::exec::OtherReplicas other_replicas;
};

class Server {
 public:
  // Throws runtime::NetworkError if it cannot listen, and SqlError for a malformed verifier.
  explicit Server(const ServerOptions& options);
  // Detaches first.
  ~Server();

  std::uint16_t port() const;
  std::size_t connection_count() const;
  Traffic::Totals traffic() const;
  // The attached store's, if there is one.
  std::vector<txn::Slot> slots() const;
  std::vector<txn::KeptStatus> kept_snapshots() const;
  std::size_t stopped_subscriptions() const;

  // What baton_nodes shows from now on, whichever store is attached.
  void set_nodes(std::vector<sql::NodeRow> nodes);

  // Replaces ServerOptions::password_verifier, for later logins.
  void set_password(const std::string& verifier);

  // Runs a share of another node's query on a worker, and gives the answer, or none if it cannot.
  // Meanwhile it calls `is_wanted` a few times a second.
  std::optional<std::string> run_share(std::string_view request,
                                       const std::function<bool()>& is_wanted);

  // Starts serving. To change to another store, detach() first.
  void attach(txn::Store& store);

  // New clients get 57P03 with this message, and every session is ended: with 57P01, or with 40001
  // if a replica's data is being replaced under it. One that is waiting for its commit just loses
  // its connection. Does not wait for any of that.
  enum class Cause : bool { kStopsServing, kReplacesData };
  void refuse(const std::string& reason, Cause cause = Cause::kStopsServing);

  // Refuses, with the last reason given, and waits until nothing here touches the store.
  void detach();

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace baton::pgwire
