#include "stress.h"

#include <fmt/core.h>

#include "base/parallel.h"
#include "cli/client/connection.h"
#include "clients/control.h"

namespace baton::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToFinish = 120s;

}  // namespace

void wait_for_replicas(const std::vector<std::string>& nodes) {
  const std::string position =
      cli::Connection(nodes.front()).query_row("SELECT pg_current_wal_lsn()").at(0);
  for (std::size_t i = 1; i < nodes.size(); ++i) {
    cli::Connection(nodes[i]).query(
        fmt::format("WAIT FOR LSN '{}' WITH (TIMEOUT '2min')", position));
  }
}

std::int64_t Crew::below(std::int64_t limit) {
  return std::uniform_int_distribution<std::int64_t>(0, limit - 1)(random);
}

bool Crew::succeeded(const Reply& reply) {
  if (reply.failed()) {
    problems.push_back(reply.error);
  }
  return !reply.failed();
}

Pace::Pace(Crew& crew, double turns_a_second)
    : crew_(crew),
      interval_(std::chrono::ceil<Duration>(1s / turns_a_second)),
      next_(crew.start - Duration(crew.below(interval_.count()))) {}

Loop::Sleep Pace::next_turn() {
  next_ = std::max(next_ + interval_, Clock::now() - 1s);
  return crew_.sleep_until(next_);
}

Stress::Stress(const nlohmann::json& settings) : length_(settings.at("seconds").get<int>()) {
  for (int thread = 0; thread < settings.at("threads").get<int>(); ++thread) {
    crews_.emplace_back(thread);
  }
}

void Stress::run() {
  std::vector<std::vector<Job>> starts(crews_.size());
  run_workers(crews_.size(), [&](std::size_t crew, const std::stop_token&) {
    for (std::size_t job = crew; job < jobs_.size(); job += crews_.size()) {
      starts[crew].push_back(jobs_[job](crews_[crew]));
    }
  });
  tell_driver({{"connected", true}});
  wait_for_driver();

  const Clock::time_point start = Clock::now();
  run_workers(crews_.size(), [&](std::size_t number, const std::stop_token&) {
    Crew& crew = crews_[number];
    crew.start = start;
    crew.end = start + length_;
    for (const Job& job : starts[number]) {
      job();
    }
    crew.run(crew.end + kTimeToFinish);
  });
  const std::chrono::duration<double> took = Clock::now() - start;

  std::map<std::string, std::int64_t> counts;
  std::vector<std::string> problems;
  for (const Crew& crew : crews_) {
    for (const auto& [name, count] : crew.counts) {
      counts[std::string(name)] += count;
    }
    problems.insert(problems.end(), crew.problems.begin(), crew.problems.end());
  }
  tell_driver({{"seconds", took.count()}, {"counts", counts}, {"problems", problems}});
}

}  // namespace baton::bench
