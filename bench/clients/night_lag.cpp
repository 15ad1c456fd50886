// Measures replica lag as a client sees it: from the acknowledgement of a commit on the primary to
// the first reply from a replica that shows it. That includes the time the replica takes to answer,
// so it never understates.
//
// Commits come at a steady pace, whether or not the replicas keep up, so a stall counts once for
// every commit that it delays.
//
// Steps: connect and answer; wait; measure; wait; answer each replica's lags, and when each
// commit was acknowledged.

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <atomic>
#include <condition_variable>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "base/parallel.h"
#include "cli/client/connection.h"
#include "control.h"

namespace baton::bench {
namespace {

using namespace std::chrono_literals;
using cli::Connection;

constexpr int kDefaultBeatMs = 47;  // Out of step with any timer of the engine's.
constexpr Duration kRetryInterval = 1ms;
constexpr Duration kTimeToCatchUp = 120s;

// When each beat was acknowledged. Beat n sets the probe's row to n, counting from 1.
class Acknowledgements {
 public:
  void add() {
    const std::scoped_lock lock(mutex_);
    times_.push_back(Clock::now());
    changed_.notify_all();
  }

  void finish() {
    const std::scoped_lock lock(mutex_);
    finished_ = true;
    changed_.notify_all();
  }

  // In seconds from 1970.
  std::vector<double> wall_times() {
    const std::scoped_lock lock(mutex_);
    const auto offset =
        std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
    std::vector<double> seconds;
    seconds.reserve(times_.size());
    for (const Clock::time_point time : times_) {
      seconds.push_back(std::chrono::duration<double>(time.time_since_epoch() + offset).count());
    }
    return seconds;
  }

  // Empty if the beats ended before this one.
  std::optional<Clock::time_point> wait_for(std::size_t beat) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return finished_ || times_.size() >= beat; });
    return times_.size() >= beat ? std::optional(times_[beat - 1]) : std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Clock::time_point> times_;
  bool finished_ = false;
};

std::size_t read_beat(Connection& replica, const std::string& probe) {
  try {
    const std::vector<cli::Row> rows =
        replica.query("SELECT beat FROM night_probe WHERE id = " + probe);
    return rows.empty() ? 0 : std::stoull(rows[0][0]);
  } catch (const cli::ClientError& error) {
    if (!error.sqlstate.starts_with("40")) {  // A cancelled read just adds to the lag.
      throw;
    }
    return 0;
  }
}

std::vector<double> watch(Connection& replica, const std::string& probe, Acknowledgements& beats) {
  std::vector<double> lags_ms;
  std::size_t seen = 0;
  Clock::time_point seen_at;
  while (const auto acknowledged = beats.wait_for(lags_ms.size() + 1)) {
    while (seen <= lags_ms.size()) {
      seen = read_beat(replica, probe);
      seen_at = Clock::now();
      if (seen_at - *acknowledged > kTimeToCatchUp) {
        throw std::runtime_error(fmt::format("{} stopped replaying", replica.address().text()));
      }
      if (seen <= lags_ms.size()) {
        std::this_thread::sleep_for(kRetryInterval);
      }
    }
    const std::chrono::duration<double, std::milli> lag = seen_at - *acknowledged;
    lags_ms.push_back(std::max(0.0, lag.count()));
  }
  return lags_ms;
}

void beat(Connection& primary, const std::string& probe, Duration interval, Acknowledgements& beats,
          const std::atomic<bool>& stopping) {
  const absl::Cleanup finish = [&] { beats.finish(); };
  for (std::size_t number = 1; !stopping; ++number) {
    const Deadline next = after(interval);
    primary.query(fmt::format("UPDATE night_probe SET beat = {} WHERE id = {}", number, probe));
    beats.add();
    std::this_thread::sleep_until(next);
  }
}

void measure_lag(const nlohmann::json& settings) {
  Connection primary(settings.at("primary").get<std::string>());
  std::vector<Connection> replicas;
  for (const auto& replica : settings.at("replicas")) {
    replicas.emplace_back(replica.get<std::string>());
  }
  // A row of its own, so that no beat of an earlier run can be taken for one of ours.
  const std::string probe =
      primary.query_row("INSERT INTO night_probe (beat) VALUES (0) RETURNING id").at(0);
  tell_driver({{"connected", true}});
  wait_for_driver();

  const std::chrono::milliseconds interval(settings.value("beat_ms", kDefaultBeatMs));
  Acknowledgements beats;
  std::atomic<bool> stopping = false;
  std::vector<std::vector<double>> lags_ms(replicas.size());
  auto measuring = std::async(std::launch::async, [&] {
    run_workers(replicas.size() + 1, [&](std::size_t i, const std::stop_token&) {
      if (i == replicas.size()) {
        beat(primary, probe, interval, beats, stopping);
      } else {
        lags_ms[i] = watch(replicas[i], probe, beats);
      }
    });
  });
  wait_for_driver();
  stopping = true;
  measuring.get();
  tell_driver({{"lags_ms", lags_ms}, {"acknowledged", beats.wall_times()}});
}

}  // namespace
}  // namespace baton::bench

int main() { return baton::bench::run_client(baton::bench::measure_lag); }
