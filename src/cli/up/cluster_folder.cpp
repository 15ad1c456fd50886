#include "cli/up/cluster_folder.h"

#include <fmt/core.h>

#include <fstream>
#include <stdexcept>

#include "cli/client_env.h"
#include "io/private_file.h"

namespace baton::cli {

std::filesystem::path ClusterFolder::config_file(std::size_t node) const {
  return path_ / (node_name(node) + ".toml");
}

std::vector<server::Config> ClusterFolder::read_configs() const {
  if (!holds_cluster()) {
    throw std::runtime_error(
        fmt::format("{} holds no cluster; `baton up --dir` makes one", path_.string()));
  }
  std::vector<server::Config> configs;
  while (std::filesystem::exists(config_file(configs.size()))) {
    configs.push_back(server::read_config(config_file(configs.size())));
  }
  return configs;
}

void ClusterFolder::write_env(const server::Config& node, const std::string& password) const {
  server::Config located = node;
  if (located.tls) {
    located.tls->authority = path_ / located.tls->authority;
  }
  io::write_private_file(path_ / "env", client_env(located, password));
}

std::string ClusterFolder::read_password() const {
  std::ifstream in(path_ / "env");
  for (std::string line; std::getline(in, line);) {
    if (const std::string_view bare = io::bare_line(line); bare.starts_with(kPasswordLine)) {
      return std::string(bare.substr(kPasswordLine.size()));
    }
  }
  throw std::runtime_error(fmt::format("{0}/env has lost its password; put back a line \"{1}...\"",
                                       path_.string(), kPasswordLine));
}

}  // namespace baton::cli
