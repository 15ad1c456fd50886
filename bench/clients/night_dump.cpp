// The night's dump. It exports one snapshot, and each worker copies its own id range of every table
// again and again until told to stop. The text is checksummed, not stored.
//
// The exporter then reads every range itself. It goes last, so that it takes no CPU from the run.
//
// With `only_node`, it runs just that node's workers, and other processes run the rest.
//
// Steps: connect and answer; wait, for a snapshot to use or an empty line; answer {snapshot} and
// copy; wait; answer the figures; wait.

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "base/parallel.h"
#include "cli/client/connection.h"
#include "control.h"

namespace baton::bench {
namespace {

using cli::Connection;

constexpr std::uint64_t kPacingBytes = 256 << 10;

// A sum of the rows' hashes, because no order is promised.
struct Checksum {
  std::uint64_t rows = 0;
  std::uint64_t sum = 0;

  void add(std::string_view row) {
    ++rows;
    sum += XXH3_64bits(row.data(), row.size());
  }
  auto operator<=>(const Checksum&) const = default;
};

struct Range {
  std::string copy;
  std::map<Checksum, std::uint64_t> passes;  // How many gave each result.
};

struct Worker {
  std::string node;
  std::optional<Connection> connection;
  std::vector<Range> ranges;
  std::uint64_t bytes = 0;  // Before the driver said to stop.
  std::uint64_t passes = 0;
  std::optional<double> first_pass_seconds;
  std::vector<std::string> cancellations;
  std::string failure;  // What ended it early.
};

// Conditions that cut the table's ids into equal widths, which any server can read.
std::vector<std::string> id_ranges(Connection& connection, std::string_view table,
                                   std::int64_t most) {
  const cli::Row ends = connection.query_row(
      fmt::format("SELECT coalesce((SELECT id FROM {0} ORDER BY id LIMIT 1), 0), "
                  "coalesce((SELECT id FROM {0} ORDER BY id DESC LIMIT 1), 0)",
                  table));
  const std::int64_t lowest = std::stoll(ends[0]);
  const std::int64_t width = std::stoll(ends[1]) - lowest + 1;
  const std::int64_t count = std::min(width, most);
  std::vector<std::string> ranges(count);
  for (std::int64_t i = 1; i < count; ++i) {
    const std::int64_t bound = lowest + width * i / count;
    ranges[i - 1] += fmt::format("{}id < {}", i > 1 ? " AND " : "", bound);
    ranges[i] = fmt::format("id >= {}", bound);
  }
  return ranges;
}

class NightDump {
 public:
  explicit NightDump(const nlohmann::json& settings)
      : exporter_(settings.at("exporter").get<std::string>()),
        workers_(settings.at("workers").get<std::size_t>()),
        worker_bytes_per_second_(settings.at("bytes_per_second").get<double>() /
                                 static_cast<double>(workers_.size())) {
    const auto nodes = settings.at("nodes").get<std::vector<std::string>>();
    const nlohmann::json& only_node = settings.at("only_node");
    run_workers(workers_.size(), [&](std::size_t i, const std::stop_token&) {
      if (only_node.is_null() || only_node == i % nodes.size()) {
        workers_[i].node = nodes[i % nodes.size()];
        workers_[i].connection.emplace(workers_[i].node);
      }
    });
  }

  std::string take_snapshot(const std::string& given) {
    if (!given.empty()) {
      exporter_.begin_in_snapshot(given);
    }
    snapshot_ = given.empty() ? exporter_.begin_and_export_snapshot() : given;
    for (const char* table : {"accounts", "transfers", "holds"}) {
      const std::vector<std::string> ranges = id_ranges(exporter_, table, workers_.size());
      for (std::size_t i = 0; i < ranges.size(); ++i) {
        workers_[i].ranges.push_back({fmt::format("COPY (SELECT * FROM {}{}{}) TO STDOUT", table,
                                                  ranges[i].empty() ? "" : " WHERE ", ranges[i])});
      }
    }
    return snapshot_;
  }

  void copy_until_told() {
    started_ = Clock::now();
    auto copying = std::async(std::launch::async, [&] {
      run_workers(workers_.size(),
                  [&](std::size_t i, const std::stop_token&) { keep_copying(workers_[i]); });
    });
    wait_for_driver();
    stopping_ = true;
    seconds_ = seconds_so_far();
    copying.get();
  }

  nlohmann::json compare_with_exporter() {
    std::uint64_t bytes = 0;
    std::uint64_t passes = 0;
    std::uint64_t ranges_compared = 0;
    std::vector<double> first_passes;
    std::vector<std::string> cancelled;
    std::vector<std::string> problems;
    for (const Worker& worker : workers_) {
      bytes += worker.bytes;
      passes += worker.passes;
      if (worker.first_pass_seconds) {
        first_passes.push_back(*worker.first_pass_seconds);
      }
      cancelled.insert(cancelled.end(), worker.cancellations.begin(), worker.cancellations.end());
      if (!worker.failure.empty()) {
        problems.push_back(worker.failure);
      }
      for (const Range& range : worker.ranges) {
        if (range.passes.empty()) {
          continue;
        }
        Checksum expected;
        exporter_.copy_out(range.copy, [&](std::string_view row) { expected.add(row); });
        for (const auto& [found, count] : range.passes) {
          ranges_compared += count;
          if (found != expected) {
            problems.push_back(fmt::format(
                "{} on {}: {} passes gave {} rows and checksum {:x}, the exporter {} and {:x}",
                range.copy, worker.node, count, found.rows, found.sum, expected.rows,
                expected.sum));
          }
        }
      }
    }
    return {{"bytes", bytes},
            {"seconds", seconds_},
            {"passes", static_cast<double>(passes) / static_cast<double>(workers_.size())},
            {"first_pass_seconds", first_passes},
            {"ranges_compared", ranges_compared},
            {"cancelled", cancelled},
            {"problems", problems}};
  }

 private:
  double seconds_so_far() const {
    return std::chrono::duration<double>(Clock::now() - started_).count();
  }

  // Finishes at least one pass, so that even a short run compares every range.
  void keep_copying(Worker& worker) {
    bool imported = false;
    while (worker.connection && !worker.ranges.empty()) {
      try {
        if (!std::exchange(imported, true)) {
          worker.connection->begin_in_snapshot(snapshot_);
        }
        for (Range& range : worker.ranges) {
          if (stopping_ && worker.passes > 0) {
            return;
          }
          ++range.passes[copy_range(worker, range)];
        }
        if (++worker.passes == 1) {
          worker.first_pass_seconds = seconds_so_far();
        }
      } catch (const cli::ClientError& error) {
        std::string message = fmt::format("{}: {}", worker.node, error.what());
        // A replica may cancel a query in conflict with its replay. Anything else ends the worker.
        if (!error.sqlstate.starts_with("40")) {
          worker.failure = std::move(message);
          return;
        }
        worker.cancellations.push_back(std::move(message));
        if (stopping_) {
          return;
        }
        worker.connection.emplace(worker.node);
        imported = false;
      }
    }
  }

  Checksum copy_range(Worker& worker, const Range& range) {
    Checksum checksum;
    std::uint64_t unpaced = 0;
    worker.connection->copy_out(range.copy, [&](std::string_view row) {
      checksum.add(row);
      unpaced += row.size();
      if (unpaced >= kPacingBytes) {
        pace(worker, std::exchange(unpaced, 0));
      }
    });
    pace(worker, unpaced);
    return checksum;
  }

  void pace(Worker& worker, std::uint64_t bytes) {
    if (stopping_) {
      return;
    }
    worker.bytes += bytes;
    if (worker_bytes_per_second_ > 0) {
      const std::chrono::duration<double> due(static_cast<double>(worker.bytes) /
                                              worker_bytes_per_second_);
      std::this_thread::sleep_until(started_ + due);
    }
  }

  Connection exporter_;
  std::vector<Worker> workers_;
  const double worker_bytes_per_second_;  // Zero is as fast as it can.
  std::string snapshot_;
  Clock::time_point started_;
  double seconds_ = 0;
  std::atomic<bool> stopping_ = false;
};

void run_dump(const nlohmann::json& settings) {
  NightDump dump(settings);
  tell_driver({{"connected", true}});
  tell_driver({{"snapshot", dump.take_snapshot(wait_for_driver())}});
  dump.copy_until_told();
  tell_driver(dump.compare_with_exporter());
  wait_for_driver();
}

}  // namespace
}  // namespace baton::bench

int main() { return baton::bench::run_client(baton::bench::run_dump); }
