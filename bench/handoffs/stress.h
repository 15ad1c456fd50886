// What both stress clients share: their threads, the length of the run, and the tally.
//
// Steps: connect and answer; wait; run; answer the counts and the problems.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <random>

#include "session.h"

namespace baton::bench {

// Returns once every node shows what the first, the primary, has committed.
void wait_for_replicas(const std::vector<std::string>& nodes);

// One thread's share of the sessions.
class Crew : public Loop {
 public:
  explicit Crew(std::uint64_t seed) : random(seed) {}

  Session& connect(const std::string& conninfo) { return sessions_.emplace_back(*this, conninfo); }
  bool running() const { return Clock::now() < end && problems.empty(); }
  // In [0, limit).
  std::int64_t below(std::int64_t limit);
  // Notes a failure as a problem, and returns whether there was none.
  bool succeeded(const Reply& reply);

  Clock::time_point start;
  Clock::time_point end;
  std::mt19937_64 random;
  std::map<std::string_view, std::int64_t> counts;
  std::vector<std::string> problems;  // Wrong answers and broken promises.

 private:
  std::deque<Session> sessions_;
};

// Spaces one session's turns evenly. It makes up for a stall of up to a second.
class Pace {
 public:
  Pace(Crew& crew, double turns_a_second);
  Loop::Sleep next_turn();

 private:
  Crew& crew_;
  Duration interval_;
  Deadline next_;
};

class Stress {
 public:
  explicit Stress(const nlohmann::json& settings);

  // `connect` opens a job's sessions on the crew that it is given, and returns what starts it.
  using Job = std::function<void()>;
  void add(std::function<Job(Crew&)> connect) { jobs_.push_back(std::move(connect)); }
  void run();

 private:
  std::chrono::seconds length_;
  std::deque<Crew> crews_;
  std::vector<std::function<Job(Crew&)>> jobs_;
};

}  // namespace baton::bench
