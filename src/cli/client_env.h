#pragma once

#include <string>
#include <string_view>

#include "server/config.h"

namespace baton::cli {

inline constexpr std::string_view kPasswordLine = "export PGPASSWORD=";

// Shell exports that log libpq's clients in to `node`, and make them check its certificate.
std::string client_env(const server::Config& node, const std::string& password);

}  // namespace baton::cli
