#include "cli/up/cluster_folder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include "cluster/private_file.h"

namespace baton::cli {
namespace {

constexpr std::string_view kPasswordLine = "export PGPASSWORD=";

std::string shell_word(const std::string& text) {
  const auto plain = [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '_'; };
  return std::ranges::all_of(text, plain) ? text
                                          : "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

}  // namespace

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
  cluster::write_private_file(
      path_ / "env",
      fmt::format(
          "export PGHOST={}\nexport PGPORT={}\nexport PGUSER={}\nexport PGDATABASE={}\n{}{}\n",
          shell_word(node.host), node.port, shell_word(node.user), shell_word(node.database),
          kPasswordLine, password));
}

std::string ClusterFolder::read_password() const {
  std::ifstream in(path_ / "env");
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with(kPasswordLine)) {
      return line.substr(kPasswordLine.size());
    }
  }
  throw std::runtime_error(fmt::format("{0}/env has lost its password; put back a line \"{1}...\"",
                                       path_.string(), kPasswordLine));
}

}  // namespace baton::cli
