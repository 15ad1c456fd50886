#include "cli/check.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <optional>
#include <vector>

#include "base/parallel.h"
#include "cli/client/tool_session.h"
#include "cli/comparison.h"

namespace baton::cli {
namespace {

constexpr std::size_t kNodesAtOnce = 16;
constexpr std::chrono::seconds kConnectLimit{10};
constexpr std::chrono::seconds kProgressInterval{10};

struct CheckStep {
  std::string subject;
  std::string sql;  // Gives a row for each finding.
};

// A step looks its table up again, so one that has been dropped meanwhile is skipped.
std::vector<CheckStep> steps_for_tables(Connection& node) {
  std::vector<CheckStep> steps;
  for (const Row& table :
       node.query("SELECT oid, oid::pg_catalog.regclass FROM pg_catalog.pg_class WHERE relkind IN "
                  "('r', 'm') AND oid >= 16384")) {
    steps.push_back({"table " + table[1],
                     "SELECT pg_catalog.unnest(pg_catalog.baton_check(oid)) FROM "
                     "pg_catalog.pg_class WHERE oid = " +
                         table[0]});
  }
  return steps;
}

// They come last, and leave out the leaves that the tables' checks have read from the disk.
std::vector<CheckStep> steps_for_disk(std::size_t jobs) {
  std::vector<CheckStep> steps(jobs);
  for (std::size_t part = 0; part < jobs; ++part) {
    steps[part] = {
        "disk", fmt::format("SELECT pg_catalog.unnest(pg_catalog.baton_check_pages({}, {}, true))",
                            part, jobs)};
  }
  return steps;
}

void show_progress(const CheckOptions& options, const Address& address) try {
  Connection watcher(options.conninfo, address, kConnectLimit);
  use_tool_settings(watcher);
  watcher.query(kOnlyBuiltIns);
  for (const Row& row : watcher.query(R"(
      SELECT concat_ws(' of ', phase, relid), floor(100 * sum(done) / sum(total)),
             make_interval(secs => max(seconds_left))
      FROM baton_progress WHERE phase LIKE 'checking %' AND done > 0 GROUP BY 1 ORDER BY 1)")) {
    fmt::print(stderr, "{}: {}: {}%, about {} left\n", address.text(), row[0], row[1], row[2]);
  }
} catch (const ClientError& error) {
  fmt::print(stderr, "{}: its progress is unknown: {}\n", address.text(), error.what());
}

// Returns whether the node is sound.
bool check_node(const CheckOptions& options, const CheckedNode& node) {
  const Address& address = node.address;
  std::vector<std::optional<Connection>> sessions(options.jobs);
  const auto session = [&](std::size_t worker) -> Connection& {
    if (!sessions[worker]) {
      sessions[worker] = node.connect_for_indexes(options.conninfo);
    }
    return *sessions[worker];
  };
  std::atomic<std::size_t> findings = 0;
  const auto report = [&](const std::string& subject, const std::string& finding) {
    fmt::print("{}: {}: {}\n", address.text(), subject, finding);
    ++findings;
  };
  try {
    const std::vector<CheckStep> catalog = {
        {"catalog", "SELECT pg_catalog.unnest(pg_catalog.baton_check())"}};
    const std::vector<CheckStep> tables = steps_for_tables(session(0));
    const auto take_step = [&](std::size_t worker, const CheckStep& step) {
      try {
        for (const Row& finding : session(worker).query(step.sql)) {
          report(step.subject, finding[0]);
        }
      } catch (const ClientError& error) {
        const bool is_damage = error.sqlstate.starts_with("XX");
        report(step.subject,
               fmt::format("{}{}", is_damage ? "" : "could not be checked: ", error.what()));
        if (!is_damage) {
          session(worker).query("SELECT 1");  // Only a lost session ends this node's check.
        }
      }
    };
    auto work = std::async(std::launch::async, [&] {
      for (const auto& steps : {catalog, tables, steps_for_disk(options.jobs)}) {
        run_tasks(options.jobs, steps.size(),
                  [&](std::size_t worker, std::size_t each) { take_step(worker, steps[each]); });
      }
    });
    while (work.wait_for(kProgressInterval) != std::future_status::ready) {
      show_progress(options, address);
    }
    work.get();
    if (findings == 0) {
      fmt::print("{}: no damage in its pages, its catalog or its {} tables\n", address.text(),
                 tables.size());
    }
  } catch (const ClientError& error) {
    report("could not be checked", error.what());
  }
  return findings == 0;
}

}  // namespace

void check(const CheckOptions& options) {
  Connection first(options.conninfo);
  use_tool_settings(first);
  first.query(kOnlyBuiltIns);
  std::vector<CheckedNode> nodes;
  for (const Row& node : first.query("SELECT host, port FROM baton_nodes WHERE role <> 'pages'")) {
    nodes.push_back({.address = {node[0], node[1]}});
  }
  if (!options.discover || nodes.size() < 2) {
    nodes = {{.address = first.address()}};
  }
  run_tasks(kNodesAtOnce, nodes.size(), [&](std::size_t /*worker*/, std::size_t node) {
    nodes[node].is_sound = check_node(options, nodes[node]);
  });
  if (nodes.size() > 1) {
    compare_nodes(options.conninfo, nodes);
  }
  const auto failed = std::ranges::count(nodes, false, &CheckedNode::is_sound);
  if (failed != 0) {
    throw std::runtime_error(
        fmt::format("{} of {} nodes did not pass the check", failed, nodes.size()));
  }
}

}  // namespace baton::cli
