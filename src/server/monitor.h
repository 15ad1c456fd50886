// The pages on a node's HTTP port (docs/monitoring.md).
#pragma once

#include <functional>
#include <string_view>

#include "server/http.h"
#include "server/metrics.h"

namespace baton::server {

// Health is open to all, and says only yes or no. Metrics need `token`, unless that is empty.
HttpResponse answer_monitor(const HttpRequest& request, std::string_view token,
                            const std::function<Readings()>& read);

}  // namespace baton::server
