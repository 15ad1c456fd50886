#include "server/standalone.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/crypto.h"
#include "cluster/peers/call.h"
#include "cluster/recovery/given_up.h"
#include "io/reserve.h"
#include "replication/backup.h"

namespace baton::server {

Standalone::Standalone(const Config& config, const txn::StoreOptions& options, cluster::Door& door)
    : door_(door),
      folder_(config.data_dir, ""),
      identity_{.name = config.name,
                .role = "primary",
                .host = config.host,
                .port = config.port,
                .pid = ::getpid(),
                .trusted = true,
                .serving = true,
                .unprotected = "this node is standalone"} {
  folder_.bind(folder_.cluster_id().empty() ? random_hex(16) : folder_.cluster_id());
  door_.refuse("this node is recovering its data");
  txn::StoreOptions alone = options;
  alone.storage.mirrors_log = true;
  store_ = txn::Store::open_standalone(alone);
  cluster::part_from_cluster(config.data_dir, *store_);
  runtime::Listener listener({config.host, config.peer_port});
  folder_.publish_peer_port(listener.port());
  io::regain_reserve(config.data_dir);
  door_.list_nodes({identity_});
  door_.attach(*store_);
  operators_.emplace(
      std::move(listener), peer_secret(config),
      [this](replication::Channel& channel) { answer(channel); },
      replication::Acceptor::Serves::kOnFiber);
  spdlog::info("accepting clients");
}

Standalone::~Standalone() {
  door_.refuse("this node is shutting down");
  door_.detach();
}

cluster::NodeStatus Standalone::status() {
  cluster::NodeStatus status = identity_;
  status.epoch = store_->log().last_epoch();
  status.mention(store_->storage().room().report().full, "its disk is full");
  cluster::describe_store(*store_, status);
  cluster::describe_horizon(*store_, status);
  door_.describe(status);
  return status;
}

void Standalone::answer(replication::Channel& channel) {
  const cluster::Purpose purpose = cluster::receive_call(channel).purpose;
  if (purpose == cluster::Purpose::kBackup) {
    replication::converse_on_thread(channel, [&] { replication::send_backup(*store_, channel); });
  } else if (purpose == cluster::Purpose::kStatus) {
    status_threads_.converse(channel, [&] {
      cluster::answer_call(channel, [this] { return nlohmann::json(status()); });
    });
  }
}

}  // namespace baton::server
