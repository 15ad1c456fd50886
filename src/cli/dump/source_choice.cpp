#include "cli/dump/source_choice.h"

#include <fmt/core.h>

#include <algorithm>

namespace baton::cli {
namespace {

constexpr Duration kFirstPause = std::chrono::milliseconds(250);
constexpr Duration kLongestPause = std::chrono::seconds(10);
// A worker that can read elsewhere meanwhile waits no longer for a node.
constexpr std::chrono::seconds kPatienceOfALook{2};
// So a node that hangs takes at most about a tenth of a worker's time.
constexpr int kPausePerTimeLost = 10;

}  // namespace

SourceChoice::SourceChoice(const DumpOptions& options, const Reading& reading, std::size_t worker,
                           Progress& progress)
    : options_(options),
      reading_(reading),
      progress_(progress),
      patience_(options.patience_seconds) {
  for (std::size_t turn = 0; turn < reading.sources.size(); ++turn) {
    nodes_.push_back({reading.sources[(worker + turn) % reading.sources.size()]});
  }
  nodes_.push_back({reading.exporter});
}

bool SourceChoice::is_replica(Connection& connection) const {
  return reading_.server == Server::kBaton &&
         connection.query_row("SELECT pg_catalog.pg_is_in_recovery()")[0] == "t";
}

void SourceChoice::enter_snapshot(Connection& connection) const {
  use_dump_settings(connection);
  if (reading_.server == Server::kBaton) {
    connection.query("SET baton.as_stored = on");
  }
  connection.begin_in_snapshot(reading_.snapshot);
}

std::optional<Connection> SourceChoice::open_if_replica(const Address& address) const try {
  Connection connection(options_.conninfo, address, std::min(patience_, kPatienceOfALook));
  if (!is_replica(connection)) {
    return std::nullopt;
  }
  enter_snapshot(connection);
  connection.set_patience(patience_);
  return connection;
} catch (const ClientError&) {
  return std::nullopt;
}

void SourceChoice::put_off(Node& node, Duration time_lost) {
  node.pause = std::clamp(node.pause * 2, kFirstPause, kLongestPause);
  node.next_look = after(std::max(node.pause, time_lost * kPausePerTimeLost));
}

void SourceChoice::note_finished_part() {
  for (Node& each : nodes_) {
    each.has_failed = false;
  }
  nodes_[current_].pause = {};
}

void SourceChoice::note_failure(Duration silent) {
  session_.reset();
  nodes_[current_].has_failed = true;
  put_off(nodes_[current_], silent);
}

// One that has lately failed comes after the others, since it may hang again.
void SourceChoice::take_any_node() {
  const auto demerit = [now = Clock::now()](const Node& each) {
    return std::pair(each.has_failed, each.next_look > now);
  };
  const auto next = std::ranges::min_element(nodes_, {}, demerit);
  current_ = next - nodes_.begin();
  enter_snapshot(session_.emplace(options_.conninfo, next->address, patience_));
}

void SourceChoice::look_for_better_node() {
  const std::size_t better = is_replica(*session_) ? current_ : nodes_.size();
  for (std::size_t at = 0; at < better; ++at) {
    Node& other = nodes_[at];
    const Clock::time_point start = Clock::now();
    if (other.has_failed || other.next_look > start || other.address == node()) {
      continue;
    }
    if (std::optional<Connection> opened = open_if_replica(other.address)) {
      session_ = std::move(opened);
      current_ = at;
      return;
    }
    put_off(other, Clock::now() - start);
  }
}

Connection* SourceChoice::session() {
  while (!std::ranges::all_of(nodes_, &Node::has_failed)) {
    const Clock::time_point start = Clock::now();
    try {
      if (!session_) {
        take_any_node();
      }
      look_for_better_node();
      return &*session_;
    } catch (const ClientError& error) {
      progress_.note(fmt::format("cannot use {}: {}", node().text(), error.what()));
      note_failure(Clock::now() - start);
    }
  }
  return nullptr;
}

}  // namespace baton::cli
