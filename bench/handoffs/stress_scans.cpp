// Scans, on replicas and in both directions, the ranges whose pages are being split and merged.
//
// Each writer owns a lane: a range of keys cut into gaps by rows that never change. Step n inserts
// a run of wide rows into one gap, which splits leaves, and deletes an older run from another,
// whose leaves cleanup then merges. A key names its step, so the newest step in a scan says exactly
// which rows that scan must have. Keys have a long common prefix, so that inner pages split and
// merge too.

#include <fmt/format.h>

#include <algorithm>

#include "cli/client/connection.h"
#include "clients/control.h"
#include "stress.h"

namespace baton::bench {
namespace {

constexpr std::int64_t kGaps = 7;
constexpr std::int64_t kGapKeys = 10'000'000'000;
constexpr std::int64_t kRunRows = 32;
constexpr std::int64_t kLiveRuns = 4;
constexpr int kLabelBytes = 200;
constexpr int kFillerBytes = 1750;
constexpr double kChangesPerStep = 14;  // A little under what was measured, to set the pace.

constexpr const char* kInsertRun =
    "INSERT INTO handoff_lanes (lane, n) SELECT $1, generate_series($2::bigint, $3::bigint)";
constexpr const char* kForward =
    "SELECT n FROM handoff_lanes WHERE lane = $1 ORDER BY lane, label, n";
constexpr const char* kBackward =
    "SELECT n FROM handoff_lanes WHERE lane = $1 ORDER BY lane DESC, label DESC, n DESC";

std::int64_t first_key_of(std::int64_t step) { return step % kGaps * kGapKeys + step * kRunRows; }
std::int64_t step_of(std::int64_t key) { return key % kGapKeys / kRunRows; }

std::vector<std::int64_t> keys_after(std::int64_t newest_step) {
  std::vector<std::int64_t> keys;
  for (std::int64_t gap = 0; gap <= kGaps; ++gap) {
    keys.push_back(gap * kGapKeys);
    for (std::int64_t step = newest_step - kLiveRuns + 1; step <= newest_step; ++step) {
      for (std::int64_t row = 0; step % kGaps == gap && row < kRunRows; ++row) {
        keys.push_back(first_key_of(step) + row);
      }
    }
  }
  return keys;
}

// A sort would hide a scan's order, and a backward scan would never run.
void require_plain_scan(cli::Connection& connection, const char* query) {
  connection.query(fmt::format("DEALLOCATE ALL; PREPARE scan AS {}", query));
  for (const cli::Row& line : connection.query("EXPLAIN EXECUTE scan (1)")) {
    if (line.at(0).find("Sort") != std::string::npos) {
      throw std::runtime_error(fmt::format("the plan sorts: {}", query));
    }
  }
}

void create_lanes(const std::string& primary, int lanes) {
  cli::Connection connection(primary);
  connection.query(
      fmt::format("SET client_min_messages = warning; DROP TABLE IF EXISTS handoff_lanes;"
                  "CREATE TABLE handoff_lanes (lane int, label text "
                  "DEFAULT '{}', n bigint, filler text DEFAULT '{}', PRIMARY KEY (lane, label, n))",
                  std::string(kLabelBytes, 'k'), std::string(kFillerBytes, 'v')));
  connection.query(fmt::format(
      "INSERT INTO handoff_lanes (lane, n) SELECT lane, n FROM generate_series(1, {}) lane, "
      "unnest(ARRAY[{}]) n",
      lanes, fmt::join(keys_after(kLiveRuns), ",")));
  require_plain_scan(connection, kForward);
  require_plain_scan(connection, kBackward);
}

Loop::Task write(Crew& crew, Session& session, int lane, double rate) {
  const std::string remove_run = fmt::format(
      "DELETE FROM handoff_lanes WHERE lane = $1 AND label = '{}' AND n >= $2 AND n < $3",
      std::string(kLabelBytes, 'k'));
  Pace pace(crew, rate);
  for (std::int64_t step = kLiveRuns + 1; crew.running(); ++step) {
    const std::int64_t added = first_key_of(step);
    const std::int64_t removed = first_key_of(step - kLiveRuns);
    session.add(kInsertRun, {lane, added, added + kRunRows - 1});
    session.add(remove_run.c_str(), {lane, removed, removed + kRunRows});
    crew.counts["commits"] += crew.succeeded(co_await session.ask()) ? 1 : 0;
    co_await pace.next_turn();
  }
}

// `newest_seen` is the newest step of this lane that the session has been shown.
void check_scan(Crew& crew, const Session& session, const Result& result, bool forward,
                std::int64_t& newest_seen) {
  std::vector<std::int64_t> keys(result.rows());
  std::int64_t newest = 0;
  for (int row = 0; row < result.rows(); ++row) {
    const std::int64_t key = result.number(row, 0);
    keys[forward ? row : result.rows() - 1 - row] = key;
    newest = std::max(newest, step_of(key));
  }
  if (newest < newest_seen || keys != keys_after(newest)) {
    crew.problems.push_back(fmt::format("a {} scan on {} matches no step from {} on: {}",
                                        forward ? "forward" : "backward", session.node(),
                                        newest_seen, fmt::join(keys, " ")));
  }
  ++crew.counts[forward ? "forward_scans" : "backward_scans"];
  crew.counts["scans_of_a_changed_lane"] += newest > newest_seen ? 1 : 0;
  crew.counts["rows"] += result.rows();
  newest_seen = newest;
}

Loop::Task scan(Crew& crew, Session& session, int lane, double rate) {
  Pace pace(crew, rate);
  std::int64_t newest_seen = kLiveRuns;
  while (crew.running()) {
    co_await pace.next_turn();
    const bool forward = crew.below(2) == 0;
    session.add(forward ? kForward : kBackward, {lane});
    const Reply reply = co_await session.ask();
    if (crew.succeeded(reply)) {
      check_scan(crew, session, reply.results.at(0), forward, newest_seen);
    }
  }
}

void stress_scans(const nlohmann::json& settings) {
  const auto nodes = settings.at("nodes").get<std::vector<std::string>>();
  const int lanes = settings.at("writers");
  const int sessions = settings.at("readers");
  const double step_rate = settings.at("rate").get<double>() / kChangesPerStep / lanes;
  const double scan_rate = settings.at("scan_rate").get<double>() / sessions;
  create_lanes(nodes.front(), lanes);
  wait_for_replicas(nodes);

  Stress stress(settings);
  for (int lane = 1; lane <= lanes; ++lane) {
    stress.add([&, lane](Crew& crew) {
      return [&, lane, &session = crew.connect(nodes.front())] {
        write(crew, session, lane, step_rate);
      };
    });
  }
  const int replicas = static_cast<int>(nodes.size()) - 1;
  for (int reader = 0; reader < sessions; ++reader) {
    stress.add([&, reader](Crew& crew) {
      return [&, reader, &session = crew.connect(nodes[1 + reader % replicas])] {
        scan(crew, session, 1 + reader / replicas % lanes, scan_rate);
      };
    });
  }
  stress.run();
}

}  // namespace
}  // namespace baton::bench

int main() { return baton::bench::run_client(baton::bench::stress_scans); }
