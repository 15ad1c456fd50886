// A small HTTP server for monitoring: one GET or HEAD on each connection.
//
// Each connection is a fiber with a deadline and a limit on its size, so a slow or hostile caller
// cannot delay a load balancer's health check.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <string>

#include "runtime/scheduler.h"
#include "runtime/socket.h"
#include "runtime/tls.h"

namespace baton::server {

struct HttpRequest {
  std::string target;  // The path and the query.
  std::string authorization;
};

struct HttpResponse {
  unsigned status;
  std::string text;
};

class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  // With `tls`, which must outlive it, it speaks only HTTPS. `handler` runs on one thread. Throws
  // runtime::NetworkError if it cannot listen.
  HttpServer(const runtime::Address& address, const runtime::TlsIdentity* tls, Handler handler);
  ~HttpServer();

  std::uint16_t port() const { return listener_.port(); }

 private:
  void accept_callers();
  void make_room();
  void serve(runtime::Socket& socket) const;

  const runtime::TlsIdentity* const tls_;
  const Handler handler_;
  std::list<runtime::Socket> callers_;  // Oldest first. Used by the fibers alone.
  runtime::Listener listener_;
  runtime::Scheduler scheduler_{1};  // Waits for its fibers, which use the members above.
};

}  // namespace baton::server
