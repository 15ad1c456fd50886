#include "cli/dump/snapshot_keeper.h"

#include <fmt/core.h>

#include <condition_variable>
#include <mutex>

namespace baton::cli {
namespace {

// So several renewals in a row can fail, and most of the time is left at an interruption.
constexpr int kRenewalsInALifetime = 8;

}  // namespace

SnapshotKeeper::SnapshotKeeper(const DumpOptions& options, Reading reading,
                               const std::string& dump_id)
    : options_(options), reading_(std::move(reading)), name_(quote_literal("dump-" + dump_id)) {}

void SnapshotKeeper::hold() {
  keep();
  renewer_ = std::jthread([this](const std::stop_token& stop) { keep_renewing(stop); });
}

void SnapshotKeeper::keep(const std::string& also) const {
  std::vector<Address> nodes = reading_.sources;
  std::erase(nodes, reading_.exporter);
  nodes.insert(nodes.begin(), reading_.exporter);
  // Each needs the primary, so a few more can only get round one that is away.
  constexpr std::size_t kMostNodes = 3;
  nodes.resize(std::min(nodes.size(), kMostNodes));
  for (const Address& node : nodes) {
    try {
      Connection session(options_.conninfo, node, std::chrono::seconds(options_.patience_seconds));
      use_dump_settings(session);
      keep_in(session, also);
      return;
    } catch (const ClientError& error) {
      if (!error.blames_node() || &node == &nodes.back()) {
        throw;
      }
    }
  }
}

// Only the role that has kept a name can renew it, and another may have resumed the dump.
void SnapshotKeeper::keep_in(Connection& session, const std::string& also) const {
  constexpr int kSecondsToLetGo = 60;
  const std::string sql = fmt::format(
      "SELECT pg_catalog.baton_keep_snapshot({}, '{} seconds'); {}", name_,
      options_.resume_within_seconds != 0 ? options_.resume_within_seconds : kSecondsToLetGo, also);
  try {
    session.begin_in_snapshot(reading_.snapshot);
    session.query(sql);
  } catch (const ClientError& error) {
    if (error.sqlstate != "42710" && error.sqlstate != "42501") {
      throw;
    }
    session.query("ROLLBACK");
    const std::vector<Row> owner =
        session.query("SELECT owner FROM pg_catalog.baton_snapshots WHERE name = " + name_ +
                      " AND pg_catalog.pg_has_role(owner, 'MEMBER')");
    if (owner.empty()) {
      throw;
    }
    session.query("SET ROLE " + quote_identifier(owner[0][0]));
    session.begin_in_snapshot(reading_.snapshot);
    session.query(sql);
  }
}

void SnapshotKeeper::keep_renewing(const std::stop_token& stop) const {
  const auto pause =
      Duration(std::chrono::seconds(options_.resume_within_seconds)) / kRenewalsInALifetime;
  std::mutex unused;
  std::unique_lock lock(unused);
  std::condition_variable_any timer;
  while (!timer.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); })) {
    try {
      keep();
    } catch (const ClientError& error) {
      fmt::print(stderr, "warning: the snapshot could not be kept for longer: {}\n", error.what());
    }
  }
}

void SnapshotKeeper::release() try {
  renewer_ = {};
  keep(fmt::format("SELECT pg_catalog.baton_drop_snapshot({})", name_));
} catch (const ClientError& error) {
  fmt::print(stderr, "warning: snapshot {} is left to expire: {}\n", name_, error.what());
}

}  // namespace baton::cli
