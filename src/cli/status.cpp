#include "cli/status.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "cli/client/parallel.h"
#include "server/admin.h"

namespace baton::cli {
namespace {

constexpr std::size_t kQueriesAtOnce = 32;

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

// As SQL shows it.
std::string position(Lsn lsn) {
  const auto offset = static_cast<std::uint64_t>(lsn);
  return fmt::format("{:X}/{:X}", offset >> 32, offset & 0xFFFF'FFFF);
}

std::vector<std::string> node_row(const cluster::NodeStatus& node) {
  const std::string port = std::to_string(node.port);
  if (node.role == "down") {
    return {node.name, node.role, node.host, port, "-", "-", "-", "-", "-", "-", "-", node.detail};
  }
  return {node.name,
          node.role,
          node.host,
          port,
          std::to_string(node.pid),
          node.trusted ? "yes" : "no",
          std::to_string(static_cast<std::uint64_t>(node.epoch)),
          position(node.appended),
          position(node.durable),
          position(node.saved),
          position(node.published),
          node.detail};
}

}  // namespace

std::vector<cluster::NodeStatus> query_nodes(const std::vector<server::Config>& configs) {
  std::vector<cluster::NodeStatus> nodes(configs.size());
  run_tasks(kQueriesAtOnce, configs.size(), [&](std::size_t /*worker*/, std::size_t node) {
    nodes[node] = server::query_node(configs[node]);
  });
  return nodes;
}

std::string status_as_text(const std::vector<cluster::NodeStatus>& nodes) {
  Table members = {{"NAME", "ROLE", "HOST", "PORT", "PID", "TRUSTED", "EPOCH", "APPENDED",
                    "DURABLE", "SAVED", "PUBLISHED", ""}};
  Table holders = {{"NODE", "OLDEST HOLDER OF THE HORIZON", "XMIN", "AGE", "RETAINED"}};
  for (const cluster::NodeStatus& node : nodes) {
    members.push_back(node_row(node));
    if (!node.holders.empty()) {
      const cluster::HolderStatus& oldest = node.holders.front();
      holders.push_back(
          {node.name, oldest.owner, std::to_string(static_cast<std::uint64_t>(oldest.xmin)),
           fmt::format("{:.1f} s", static_cast<double>(oldest.age_ms) / 1e3),
           fmt::format("{:.1f} MB", static_cast<double>(oldest.retained_bytes) / 1e6)});
    }
  }
  return align(members) + (holders.size() > 1 ? "\n" + align(holders) : "");
}

std::string status_as_json(const std::vector<cluster::NodeStatus>& nodes) {
  return nlohmann::json{{"nodes", nodes}}.dump(2) + "\n";
}

}  // namespace baton::cli
