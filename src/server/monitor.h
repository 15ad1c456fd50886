// The pages on a node's HTTP port (docs/monitoring.md).
#pragma once

#include <functional>
#include <string>

#include "runtime/sync.h"
#include "server/http.h"
#include "server/metrics.h"

namespace baton::server {

// Health is open to all, and says only yes or no. Metrics need `token`, unless that is empty.
class Monitor {
 public:
  // `read` may block. It runs on a plain thread, for one caller at a time.
  Monitor(std::string token, std::function<Readings()> read)
      : token_(std::move(token)), read_(std::move(read)) {}

  HttpResponse answer(const HttpRequest& request);

 private:
  Readings read();

  const std::string token_;
  const std::function<Readings()> read_;
  runtime::Mutex reading_;
};

}  // namespace baton::server
