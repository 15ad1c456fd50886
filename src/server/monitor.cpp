#include "server/monitor.h"

#include <absl/strings/match.h>

#include <mutex>

#include "base/crypto.h"

namespace baton::server {
namespace {

HttpResponse health(bool good) {
  return good ? HttpResponse{200, "yes\n"} : HttpResponse{503, "no\n"};
}

bool shows_token(const std::string& authorization, std::string_view token) {
  constexpr absl::string_view kScheme = "Bearer ";
  return absl::StartsWithIgnoreCase(authorization, kScheme) &&
         secrets_equal(authorization.substr(kScheme.size()), token);
}

}  // namespace

// A node's status is read under a thread's lock, and can wait for the disk. On a fiber that would
// let a second caller block the worker on the same lock, for ever.
Readings Monitor::read() {
  const std::scoped_lock lock(reading_);
  Readings readings;
  runtime::run_blocking([&] { readings = read_(); });
  return readings;
}

HttpResponse Monitor::answer(const HttpRequest& request) {
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (path == "/metrics") {
    if (!token_.empty() && !shows_token(request.authorization, token_)) {
      return {401, "send this node's metrics_token as a bearer token\n"};
    }
    return {200, format_metrics(read())};
  }
  if (path == "/health/live") {
    return health(true);
  }
  if (path == "/health") {
    return health(read().status.serving);
  }
  if (path == "/health/primary") {
    const cluster::NodeStatus status = read().status;
    return health(status.serving && status.role == "primary" && !status.refuses_writes);
  }
  if (path == "/health/replica") {
    const cluster::NodeStatus status = read().status;
    return health(status.serving && (status.role == "sync" || status.role == "replica") &&
                  !status.upstream.empty() && status.current && !status.warming);
  }
  if (path == "/health/failover") {
    return health(read().status.unprotected.empty());
  }
  return {404, "try /metrics, /health, or /health/ and primary, replica, failover or live\n"};
}

}  // namespace baton::server
