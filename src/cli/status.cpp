#include "cli/status.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/parallel.h"
#include "log/frame.h"
#include "server/admin.h"

namespace baton::cli {
namespace {

constexpr std::size_t kQueriesAtOnce = 32;
constexpr Duration kWatchInterval = std::chrono::seconds(1);

using Nodes = std::vector<cluster::NodeStatus>;
using Table = std::vector<std::vector<std::string>>;

std::string align(const Table& table) {
  std::vector<std::size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : table) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

std::vector<std::string> node_row(const cluster::NodeStatus& node) {
  const std::string port = std::to_string(node.port);
  if (node.role == "down") {
    return {node.name, node.role, node.host, port, "-", "-",        "-",
            "-",       "-",       "-",       "-",  "-", node.detail};
  }
  return {node.name,
          node.role,
          node.host,
          port,
          std::to_string(node.pid),
          node.upstream.empty() ? "-" : node.upstream,
          node.trusted ? "yes" : "no",
          std::to_string(static_cast<std::uint64_t>(node.epoch)),
          log::format_position(node.appended),
          log::format_position(node.durable),
          log::format_position(node.saved),
          log::format_position(node.published),
          node.detail};
}

std::string megabytes(double bytes) { return fmt::format("{:.1f} MB", bytes / 1e6); }

std::string holders_as_text(const Nodes& nodes) {
  Table holders = {{"NODE", "OLDEST HOLDER OF THE HORIZON", "XMIN", "AGE", "RETAINED"}};
  for (const cluster::NodeStatus& node : nodes) {
    if (!node.holders.empty()) {
      const cluster::HolderStatus& oldest = node.holders.front();
      holders.push_back({node.name, oldest.owner, std::to_string(raw(oldest.xmin)),
                         fmt::format("{:.1f} s", static_cast<double>(oldest.age_ms) / 1e3),
                         megabytes(oldest.retained_bytes)});
    }
  }
  return holders.size() > 1 ? "\n" + align(holders) : "";
}

// The primary knows most, so its word goes first.
std::string warning_as_text(Nodes nodes) {
  std::ranges::stable_partition(nodes, [](const auto& node) { return node.role == "primary"; });
  for (const cluster::NodeStatus& node : nodes) {
    if (!node.unprotected.empty() && nodes.size() > 1) {
      return fmt::format("\nUNPROTECTED, says {}: {}\n", node.name, node.unprotected);
    }
  }
  return "";
}

std::string partner_as_text(const Nodes& nodes) {
  const auto node = std::ranges::find_if(nodes, [](const auto& of) { return !of.partner.empty(); });
  return node == nodes.end()
             ? ""
             : fmt::format("\n{} {}{}\n",
                           node->is_standby ? "This cluster is the standby of" : "Its standby is",
                           node->partner,
                           std::ranges::any_of(nodes, &cluster::NodeStatus::hears_partner)
                               ? ""
                               : ", which does not answer");
}

// Only during an upgrade.
std::string releases_as_text(Nodes nodes) {
  std::erase_if(nodes, [](const auto& node) { return node.release.empty(); });
  Table table = {{"NODE", "RELEASE", "CLUSTER VERSION", "GOES UP TO"}};
  bool is_upgrading = false;
  for (const cluster::NodeStatus& node : nodes) {
    is_upgrading |=
        node.release != nodes.front().release || node.newest_version > node.cluster_version;
    table.push_back({node.name, node.release, std::to_string(raw(node.cluster_version)),
                     std::to_string(raw(node.newest_version))});
  }
  return is_upgrading ? "\n" + align(table) : "";
}

std::string positions_as_text(const Nodes& nodes) {
  Table members = {{"NAME", "ROLE", "HOST", "PORT", "PID", "UPSTREAM", "TRUSTED", "EPOCH",
                    "APPENDED", "DURABLE", "SAVED", "PUBLISHED", ""}};
  std::ranges::transform(nodes, std::back_inserter(members), node_row);
  return align(members) + holders_as_text(nodes) + releases_as_text(nodes) +
         partner_as_text(nodes) + warning_as_text(nodes);
}

// How far a node's snapshots are behind the newest commit that any node shows. The nodes answer a
// moment apart, so a few milliseconds of log are noise.
std::uint64_t lag_bytes(const cluster::NodeStatus& node, const Nodes& nodes) {
  const Lsn newest = std::ranges::max(nodes, {}, &cluster::NodeStatus::published).published;
  return node.role == "primary" ? 0 : raw(newest) - raw(node.published);
}

// Rates need two answers from one process.
std::vector<std::string> rates(const cluster::NodeStatus& node, const Nodes& before,
                               Duration interval) {
  const auto earlier = std::ranges::find(before, node.name, &cluster::NodeStatus::name);
  if (earlier == before.end() || earlier->pid != node.pid || !earlier->serving || !node.serving) {
    return {"-", "-", "-"};
  }
  const auto rate = [&](std::uint64_t now, std::uint64_t then) {
    return static_cast<double>(now - std::min(now, then)) /
           std::chrono::duration<double>(interval).count();
  };
  return {fmt::format("{:.0f}", rate(node.transactions, earlier->transactions)),
          fmt::format("{:.0f}", rate(node.requests, earlier->requests)),
          megabytes(rate(raw(node.appended), raw(earlier->appended)))};
}

// A cluster in trouble is when this matters most, so an error is shown and the watch goes on.
[[noreturn]] void watch(bool json, const std::function<Nodes()>& query) {
  constexpr std::string_view kClearScreen = "\033[H\033[2J";
  const std::string_view separator = isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n";
  Deadline last = Clock::now();
  for (Nodes nodes;;) {
    const Deadline now = Clock::now();
    const Nodes before = std::exchange(nodes, {});
    try {
      nodes = query();
      json ? fmt::print("{}\n", nlohmann::json{{"nodes", nodes}}.dump())
           : fmt::print("{}{}", separator, activity_as_text(nodes, before, now - last));
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "baton: {}\n", error.what());
    }
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw std::runtime_error("nobody reads the output any more");
    }
    last = now;
    std::this_thread::sleep_until(now + kWatchInterval);
  }
}

}  // namespace

std::vector<cluster::NodeStatus> query_nodes(const std::vector<server::Config>& configs) {
  std::vector<cluster::NodeStatus> nodes(configs.size());
  run_tasks(kQueriesAtOnce, configs.size(), [&](std::size_t /*worker*/, std::size_t node) {
    nodes[node] = server::query_node(configs[node]);
  });
  return nodes;
}

std::string activity_as_text(const Nodes& nodes, const Nodes& before, Duration interval) {
  Table table = {
      {"NAME", "ROLE", "LAG", "WRITES/S", "REQUESTS/S", "LOG/S", "SESSIONS", "RETAINED", ""}};
  for (const cluster::NodeStatus& node : nodes) {
    if (node.role == "down") {
      table.push_back({node.name, node.role, "-", "-", "-", "-", "-", "-", node.detail});
      continue;
    }
    const std::vector<std::string> rate = rates(node, before, interval);
    table.push_back({node.name, node.role, megabytes(lag_bytes(node, nodes)), rate[0], rate[1],
                     rate[2], std::to_string(node.connections), megabytes(node.retained_bytes),
                     node.detail});
  }
  return align(table) + holders_as_text(nodes) + warning_as_text(nodes);
}

void show_status(const StatusOptions& options, const std::function<Nodes()>& query) {
  if (options.watch) {
    watch(options.json, query);
  }
  const Nodes nodes = query();
  fmt::print("{}", options.json ? nlohmann::json{{"nodes", nodes}}.dump(2) + "\n"
                                : positions_as_text(nodes));
}

}  // namespace baton::cli
