// A thread that answers pgbench's pipelines without running them. It logs blank bytes for each,
// and holds the replies until those are saved.
#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "blank_log.h"
#include "link.h"

namespace baton::probe {

class Responder {
 public:
  Responder();

  // These two are for any thread.
  void log_in(int fd, SSL_CTX& tls) const;
  void wake() const;

  [[noreturn]] void run(BlankLog& log, std::uint64_t logged_bytes);

 private:
  struct Session {
    Link link;
    std::string requests;
    std::string replies;
    bool has_executed = false;
    std::uint64_t awaited = 0;
  };

  void answer(Session& session, BlankLog& log, std::uint64_t logged_bytes);

  const int epoll_;
  const int doorbell_;
  std::deque<Session*> waiting_;  // In the log's order.
};

}  // namespace baton::probe
