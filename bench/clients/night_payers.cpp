// The night's writes from thousands of sessions, which follow the primary from node to node as
// those of a pool do, and record what became of every request.
//
//   night_payers RECORD ACCOUNTS FIRST_NUMBER SESSIONS THREADS CONNINFO...
//
// It prints "ready" once all have logged in. Each line of its input is a new rate to offer, or -1
// for as fast as replies come, and the input's end is its own.
#include <absl/random/zipf_distribution.h>
#include <fmt/core.h>
#include <libpq-fe.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <fstream>
#include <iostream>
#include <random>
#include <span>
#include <thread>

#include "cli/client/connection.h"

namespace {

using namespace std::chrono_literals;

constexpr double kLongestWaitForSession = 1;  // Later requests are given up unsent.
constexpr int kLoginsAtOnce = 64;

enum class Kind : std::uint32_t { kPay, kHold, kSettle };
enum class Outcome : std::uint32_t { kCommitted, kRefused, kInDoubt };

// As in bench/peak/record.py. Times are seconds of CLOCK_MONOTONIC.
struct Request {
  std::uint64_t number = 0;
  double due = 0;
  double end = 0;
  Kind kind{};
  Outcome outcome{};
};

constexpr std::array<std::pair<const char*, const char*>, 4> kStatements = {{
    {"change", "UPDATE accounts SET balance = balance + $2, updated_at = now() WHERE id = $1"},
    {"transfer",
     "INSERT INTO transfers (from_account, to_account, amount, created_at, memo) "
     "VALUES ($1, $2, $3, now(), 'invoice ' || $4)"},
    {"hold", "INSERT INTO holds (account, amount, created_at) VALUES ($1, $2, now())"},
    {"settle",
     "DELETE FROM holds WHERE id = (SELECT id FROM holds ORDER BY id LIMIT 1 FOR UPDATE SKIP "
     "LOCKED)"},
}};

struct Shared {
  std::int64_t accounts = 0;
  int threads = 0;
  std::vector<std::string> nodes;
  std::atomic<std::uint64_t> next_number = 0;
  std::atomic<int> primary = -1;
  std::atomic<double> rate = 0;
  std::atomic<int> logins = 0;
  std::atomic<bool> stopping = false;
};

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// As a pool's health check does. It reads a table, which a deposed primary does not.
[[noreturn]] void watch(Shared& shared, int node) {
  for (;; std::this_thread::sleep_for(20ms)) {
    try {
      baton::cli::Connection session(shared.nodes[node]);
      for (;; std::this_thread::sleep_for(20ms)) {
        if (session.query_row("SELECT pg_is_in_recovery() FROM accounts LIMIT 1").at(0) == "f") {
          shared.primary = node;
        }
      }
    } catch (const baton::cli::ClientError&) {
      int expected = node;
      shared.primary.compare_exchange_strong(expected, -1);
    }
  }
}

// One thread's sessions.
class Payers {
 public:
  Payers(Shared& shared, int sessions) : shared_(shared), sessions_(sessions) {
    for (Session& session : sessions_) {
      away_.push_back(&session);
    }
  }

  void run() {
    while (!shared_.stopping || under_way_ > 0) {
      follow_primary();
      offer();
      std::array<epoll_event, 256> events;
      const timespec pause{.tv_nsec = 200'000};
      const int count = epoll_pwait2(poller_, events.data(), events.size(), &pause, nullptr);
      for (const epoll_event& event : std::span(events.data(), std::max(count, 0))) {
        Session& session = *static_cast<Session*>(event.data.ptr);
        session.state == State::kLoggingIn ? go_on_logging_in(session) : read(session);
      }
    }
  }
  const std::deque<Request>& record() const { return record_; }

 private:
  enum class State { kAway, kLoggingIn, kPreparing, kIdle, kBusy };
  struct Session {
    PGconn* connection = nullptr;
    State state = State::kAway;
    Request request;
  };

  void follow_primary() {
    if (const int primary = shared_.primary; primary >= 0 && primary != node_) {
      node_ = primary;
      for (Session& session : sessions_) {
        drop(session);
      }
    }
    for (int free = kLoginsAtOnce - logging_in_;
         free > 0 && !away_.empty() && node_ >= 0 && shared_.primary == node_; --free) {
      Session& session = *away_.front();
      away_.pop_front();
      session = {PQconnectStart(shared_.nodes[node_].c_str()), State::kLoggingIn};
      ++logging_in_;
      await(session, EPOLL_CTL_ADD, EPOLLOUT);
    }
  }

  void await(Session& session, int operation, std::uint32_t events) {
    epoll_event event{.events = events, .data = {.ptr = &session}};
    if (epoll_ctl(poller_, operation, PQsocket(session.connection), &event) != 0) {
      drop(session);
    }
  }

  void go_on_logging_in(Session& session) {
    const PostgresPollingStatusType status = PQconnectPoll(session.connection);
    if (status == PGRES_POLLING_FAILED) {
      return drop(session);
    }
    if (status == PGRES_POLLING_OK) {
      --logging_in_;
      session.state = State::kPreparing;
      PQenterPipelineMode(session.connection);
      for (const auto& [name, sql] : kStatements) {
        PQsendPrepare(session.connection, name, sql, 0, nullptr);
      }
      PQpipelineSync(session.connection);
    }
    await(session, EPOLL_CTL_MOD, status == PGRES_POLLING_WRITING ? EPOLLOUT : EPOLLIN);
  }

  void offer() {
    const double rate = shared_.stopping ? 0 : shared_.rate / shared_.threads;
    const double time = now();
    due_ = rate > 0 ? std::max(due_, time - kLongestWaitForSession) : time;
    while (rate != 0 && due_ <= time && !idle_.empty()) {
      Session& session = *idle_.front();
      idle_.pop_front();
      if (session.state == State::kIdle) {
        send(session);
        due_ += rate > 0 ? std::exponential_distribution(rate)(random_) : 0;
      }
    }
  }

  // The mix of bench/night/pipelined. A pipeline is one transaction.
  void send(Session& session) {
    const auto execute = [&](const char* name, auto... numbers) {
      const std::vector<std::string> texts{std::to_string(numbers)...};
      std::array<const char*, 4> values{};
      std::ranges::transform(texts, values.begin(), &std::string::c_str);
      PQsendQueryPrepared(session.connection, name, texts.size(), values.data(), nullptr, nullptr,
                          0);
    };
    const std::int64_t accounts = shared_.accounts;
    const std::int64_t payee = 1 + hot_(random_) * 1'000'000'007 % accounts;
    const std::int64_t payer = 1 + (payee + random_() % (accounts - 1)) % accounts;
    const std::int64_t amount = 1 + random_() % 500;
    Request request{.number = shared_.next_number++, .due = due_};
    if (const auto choice = random_() % 10; choice == 0) {
      request.kind = Kind::kHold;
      execute("hold", payer, amount);
    } else if (choice == 1) {
      request.kind = Kind::kSettle;
      execute("settle");
    } else {
      execute("change", std::min(payer, payee), payee < payer ? amount : -amount);
      execute("change", std::max(payer, payee), payee < payer ? -amount : amount);
      execute("transfer", payer, payee, amount, request.number);
    }
    session.request = request;
    session.state = State::kBusy;
    ++under_way_;
    if (PQpipelineSync(session.connection) == 0 || PQstatus(session.connection) == CONNECTION_BAD) {
      drop(session);
    }
  }

  void read(Session& session) {
    if (PQconsumeInput(session.connection) == 0 || session.state == State::kIdle) {
      return drop(session);
    }
    while (PQisBusy(session.connection) == 0) {
      const std::unique_ptr<PGresult, void (*)(PGresult*)> result(PQgetResult(session.connection),
                                                                  PQclear);
      const ExecStatusType status = result ? PQresultStatus(result.get()) : PGRES_COMMAND_OK;
      if (status == PGRES_FATAL_ERROR) {
        return drop(session, promises_failure(*result) ? Outcome::kRefused : Outcome::kInDoubt);
      }
      if (status == PGRES_PIPELINE_SYNC) {
        shared_.logins += session.state == State::kPreparing ? 1 : 0;
        finish(session, Outcome::kCommitted);
        session.state = State::kIdle;
        return idle_.push_back(&session);
      }
    }
  }

  static bool promises_failure(const PGresult& error) {
    const auto is = [&](int field, std::string_view value) {
      const char* text = PQresultErrorField(&error, field);
      return text != nullptr && text == value;
    };
    return is(PG_DIAG_SEVERITY_NONLOCALIZED, "ERROR") && !is(PG_DIAG_SQLSTATE, "08007") &&
           !is(PG_DIAG_SQLSTATE, "40003");
  }

  void finish(Session& session, Outcome outcome) {
    if (session.state == State::kBusy) {
      session.request.end = now();
      session.request.outcome = outcome;
      record_.push_back(session.request);
      --under_way_;
    }
  }

  void drop(Session& session, Outcome outcome = Outcome::kInDoubt) {
    if (session.state != State::kAway) {
      finish(session, outcome);
      logging_in_ -= session.state == State::kLoggingIn ? 1 : 0;
      PQfinish(session.connection);
      session = {};
      away_.push_back(&session);
    }
  }

  Shared& shared_;
  std::vector<Session> sessions_;
  std::deque<Session*> away_;
  std::deque<Session*> idle_;  // Some may have been dropped since.
  const int poller_ = epoll_create1(0);
  int node_ = -1;
  int logging_in_ = 0;
  int under_way_ = 0;
  double due_ = 0;
  std::mt19937_64 random_{std::random_device()()};
  absl::zipf_distribution<std::int64_t> hot_{shared_.accounts - 1, 1.001};
  std::deque<Request> record_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 7) {
    fmt::print(stderr, "usage: {} RECORD ACCOUNTS FIRST_NUMBER SESSIONS THREADS CONNINFO...\n",
               argv[0]);
    return 2;
  }
  Shared shared{.accounts = std::stoll(argv[2]),
                .threads = std::stoi(argv[5]),
                .nodes = {argv + 6, argv + argc},
                .next_number = std::stoull(argv[3])};
  const int each = (std::stoi(argv[4]) + shared.threads - 1) / shared.threads;
  for (int node = 0; node < std::ssize(shared.nodes); ++node) {
    std::thread(watch, std::ref(shared), node).detach();  // One may wait on a frozen node for ever.
  }
  std::deque<Payers> payers;
  std::deque<std::jthread> threads;
  while (std::ssize(threads) < shared.threads) {
    threads.emplace_back(&Payers::run, &payers.emplace_back(shared, each));
  }
  while (shared.logins < each * shared.threads) {
    std::this_thread::sleep_for(10ms);
  }
  std::cout << "ready\n" << std::flush;
  for (double rate = 0; std::cin >> rate;) {
    shared.rate = rate;
  }
  shared.stopping = true;
  threads.clear();
  std::ofstream file(argv[1], std::ios::binary);
  for (const Payers& some : payers) {
    for (const Request& request : some.record()) {
      file.write(reinterpret_cast<const char*>(&request), sizeof request);
    }
  }
  std::quick_exit(file.flush() ? 0 : 1);
}
