#include "cli/client_env.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>

namespace baton::cli {
namespace {

std::string shell_word(const std::string& text) {
  const auto plain = [](char c) { return absl::ascii_isalnum(c) || absl::StrContains("._-/,", c); };
  return std::ranges::all_of(text, plain) ? text
                                          : "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

}  // namespace

std::string client_env(const server::Config& node, const std::string& password) {
  std::string text = fmt::format(
      "export PGHOST={}\nexport PGPORT={}\nexport PGUSER={}\nexport PGDATABASE={}\n{}{}\n",
      shell_word(node.host), node.port, shell_word(node.user), shell_word(node.database),
      kPasswordLine, password);
  if (node.tls) {
    text += fmt::format("export PGSSLMODE=verify-full\nexport PGSSLROOTCERT={}\n",
                        shell_word(node.tls->authority));
  }
  return text;
}

}  // namespace baton::cli
