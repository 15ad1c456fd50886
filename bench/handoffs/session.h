// A pipelined libpq connection for a Loop's coroutines: queue statements, send them, and await the
// reply. Replies are read and timed as they arrive, even while the coroutine awaits something else.
#pragma once

#include <libpq-fe.h>

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "loop.h"

namespace baton::bench {

class Result {
 public:
  explicit Result(PGresult* result) : result_(result, PQclear) {}

  int rows() const { return PQntuples(result_.get()); }
  std::string_view text(int row, int column) const {
    return PQgetvalue(result_.get(), row, column);
  }
  std::int64_t number(int row, int column) const;
  std::string_view tag() const { return PQcmdStatus(result_.get()); }

 private:
  std::unique_ptr<PGresult, decltype(&PQclear)> result_;
};

struct Reply {
  bool failed() const { return !error.empty(); }

  std::vector<Result> results;  // One for each statement before the first that failed.
  std::string sqlstate;
  std::string error;
  Clock::time_point sent_at;
  Clock::time_point answered_at;
};

class Session {
 public:
  Session(Loop& loop, const std::string& conninfo);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // Queues a statement that is prepared on its first use. `sql` is known by its address.
  void add(const char* sql, std::initializer_list<std::int64_t> parameters = {});
  // Queues a statement that will not be used again.
  void add_once(const std::string& sql);
  // What was queued is one transaction, unless it says otherwise. Await the session for the Reply
  // before queueing more. A lost connection ends the Loop's run with an exception.
  void send();

  struct Awaiter {
    bool await_ready() const { return session.answered_; }
    void await_suspend(std::coroutine_handle<> task) { session.waiter_ = task; }
    Reply await_resume();

    Session& session;
  };
  Awaiter reply() { return {*this}; }
  Awaiter ask();  // Both send() and reply().

  const std::string& node() const { return node_; }

 private:
  void check(int succeeded) const;
  void read_input();
  void take(PGresult* raw);

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  std::string node_;
  std::set<const char*> prepared_;
  std::function<void()> on_input_ = [this] { read_input(); };
  Reply reply_;
  bool awaited_ = false;
  bool answered_ = false;
  std::coroutine_handle<> waiter_;
};

}  // namespace baton::bench
