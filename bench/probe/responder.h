// A thread that answers pgbench's pipelines without running them. It borrows and logs blank bytes
// for each, and holds the replies until those are saved.
#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <string>

#include "blank_loans.h"
#include "blank_log.h"
#include "link.h"

namespace baton::probe {

class Responder {
 public:
  Responder();

  // These two are for any thread.
  void log_in(int fd, SSL_CTX& tls) const;
  void wake() const;

  [[noreturn]] void run(BlankLoans& loans, BlankLog& log, std::uint64_t logged_bytes);

 private:
  struct Session {
    Link link;
    std::string requests;
    std::string replies;
    bool has_executed = false;
    std::uint64_t awaited = 0;
  };

  void answer(Session& session, BlankLoans& loans, BlankLog& log, std::uint64_t logged_bytes);

  // The first that waits, if its bytes are saved.
  Session* take_saved(const BlankLog& log);

  const int epoll_;
  const int doorbell_;
  std::mutex mutex_;
  std::deque<Session*> waiting_;  // In the log's order. Guarded by the mutex.
};

}  // namespace baton::probe
