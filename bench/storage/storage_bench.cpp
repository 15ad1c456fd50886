// Measures the log and the buffer pool with no trees or SQL above them. Run it with --help.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <ctime>
#include <deque>
#include <fstream>
#include <random>
#include <thread>
#include <vector>

#include "pages/storage.h"

namespace baton::bench {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

struct Options {
  std::filesystem::path dir;
  int seconds = 5;
  int threads = 8;
  int nodes = 4;
  std::size_t record_bytes = 100;
  std::size_t data_mib = 256;
  std::size_t memory_mib = 512;
  std::size_t checkpoint_log_mib = 256;
  std::size_t log_mib_a_second = 20;
  std::size_t incompressible_percent = 45;
};

// A standalone primary whose pages are all stored and checkpointed.
class Node {
 public:
  Node(const Options& options, int number, std::size_t data_mib)
      : storage_({.dir = options.dir / std::to_string(number),
                  .memory_bytes = options.memory_mib << 20,
                  .checkpoint_log_bytes = options.checkpoint_log_mib << 20}),
        payload_(options.record_bytes, 'p'),
        page_count_((data_mib << 20) / pages::kPageBytes) {
    const Lsn start = log().lead(Epoch{1}, log::Log::Replicas::kNone);
    log().flush();
    std::mt19937_64 random(number);
    const std::size_t noisy_bytes = kBodyBytes * options.incompressible_percent / 100;
    for (std::uint64_t id = 0; id < page_count_; ++id) {
      pages::WriteGuard page = storage_.pool().create(PageId{id});
      for (std::size_t offset = 0; offset + sizeof id <= noisy_bytes; offset += sizeof id) {
        store(page.data() + pages::kPageHeaderBytes + offset, random());
      }
      page.mark_changed(start);
    }
    storage_.start_checkpoints([this] { return pages::Checkpoint{log().appended()}; });
    storage_.checkpoint_now(kNever);
  }

  log::Log& log() { return storage_.log(); }
  Lsn append() { return log().append(log::RecordType::kWrite, payload_); }
  void commit() { log().wait_saved(append(), kNever, runtime::Interruptible::kNo); }

  void change_any_page(std::mt19937_64& random) {
    pages::WriteGuard page = storage_.pool().write(PageId{random() % page_count_});
    page.mark_changed(append());
  }
  void read_any_page(std::mt19937_64& random) {
    const PageId page{random() % page_count_};
    while (!storage_.pool().read(page).valid()) {
    }
  }

 private:
  static constexpr std::size_t kBodyBytes = pages::kPageBytes - pages::kPageHeaderBytes;

  pages::Storage storage_;
  const std::string payload_;
  const std::uint64_t page_count_;
};

// Runs `step` over and over on each thread, and returns the steps a second.
template <typename Step>
double repeat(int threads, int seconds, Step step) {
  std::atomic<std::uint64_t> total = 0;
  std::vector<std::jthread> running;
  running.reserve(threads);
  for (int thread = 0; thread < threads; ++thread) {
    running.emplace_back([&, thread](const std::stop_token& stop) {
      std::mt19937_64 random(thread);
      std::uint64_t steps = 0;
      for (; !stop.stop_requested(); ++steps) {
        step(thread, random);
      }
      total += steps;
    });
  }
  std::this_thread::sleep_for(std::chrono::seconds(seconds));
  std::ranges::for_each(running, &std::jthread::request_stop);
  running.clear();
  return static_cast<double>(total) / seconds;
}

template <typename Step>
void print_rate(const Options& options, std::size_t data_mib, Step step) {
  Node node(options, 0, data_mib);
  const double rate = repeat(options.threads, options.seconds,
                             [&](int, std::mt19937_64& random) { step(node, random); });
  fmt::print("{:.0f} a second on {} threads\n", rate, options.threads);
}

std::uint64_t bytes_written() {
  std::ifstream counters("/proc/self/io");
  std::string name;
  std::uint64_t value = 0;
  while (counters >> name >> value && name != "write_bytes:") {
  }
  return value;
}

// Commits are due at a steady pace, so a stall counts once for every commit that it delays.
std::vector<Duration> time_commits(Node& node, int seconds) {
  std::vector<Duration> latencies;
  const Deadline end = after(std::chrono::seconds(seconds));
  for (Deadline due = Clock::now(); due < end;) {
    std::this_thread::sleep_until(due);
    const Deadline started = Clock::now();
    node.commit();
    for (const Deadline done = Clock::now(); due <= started; due += 1ms) {
      latencies.push_back(done - due);
    }
  }
  std::ranges::sort(latencies);
  return latencies;
}

void write_back(const Options& options) {
  std::deque<Node> nodes;
  for (int number = 0; number < options.nodes; ++number) {
    nodes.emplace_back(options, number, options.data_mib);
  }
  const std::uint64_t written_before = bytes_written();
  const std::clock_t cpu_before = std::clock();
  const Deadline start = Clock::now();
  const auto change_pages_at_pace = [&](int number, std::mt19937_64& random) {
    const double due = Seconds(Clock::now() - start).count() * (options.log_mib_a_second << 20);
    while (static_cast<double>(nodes[number].log().appended() - log::kLogStart) < due) {
      nodes[number].change_any_page(random);
    }
    std::this_thread::sleep_for(1ms);
  };
  std::jthread load([&] { repeat(options.nodes, options.seconds, change_pages_at_pace); });
  const std::vector<Duration> latencies = time_commits(nodes.front(), options.seconds);
  load.join();

  const auto ms = [&](double quantile) {
    return 1000 * Seconds(latencies[quantile * (latencies.size() - 1)]).count();
  };
  fmt::print("commit ms: p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, longest {:.2f}; ", ms(0.5), ms(0.99),
             ms(0.999), ms(1));
  fmt::print("{} MiB/s written, {} of it log; {:.2f} cores\n",
             ((bytes_written() - written_before) >> 20) / options.seconds,
             options.nodes * options.log_mib_a_second,
             static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC / options.seconds);
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", options.dir, "A new folder, removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.nodes)->check(CLI::PositiveNumber);
  app.add_option("--record-bytes", options.record_bytes)
      ->check(CLI::Range(std::size_t{0}, log::kMaxPayloadBytes));
  app.add_option("--data-mib", options.data_mib, "For each node")->check(CLI::PositiveNumber);
  app.add_option("--memory-mib", options.memory_mib, "For each node");
  app.add_option("--checkpoint-log-mib", options.checkpoint_log_mib);
  app.add_option("--log-mib-a-second", options.log_mib_a_second, "For each node");
  app.add_option("--incompressible-percent", options.incompressible_percent, "Of each page")
      ->check(CLI::Range(0, 100));
}

void add_measures(CLI::App& app, const Options& options) {
  app.require_subcommand(1);
  app.add_subcommand("append", "Records a second, with nobody waiting")->callback([&] {
    print_rate(options, 0, [](Node& node, auto&) { node.append(); });
  });
  app.add_subcommand("commit", "Records a second, each waited for")->callback([&] {
    print_rate(options, 0, [](Node& node, auto&) { node.commit(); });
  });
  app.add_subcommand("read", "Random page reads a second")->callback([&] {
    print_rate(options, options.data_mib,
               [](Node& node, auto& random) { node.read_any_page(random); });
  });
  app.add_subcommand("change", "Logged changes to random pages a second")->callback([&] {
    print_rate(options, options.data_mib,
               [](Node& node, auto& random) { node.change_any_page(random); });
  });
  app.add_subcommand("write-back", "Commit latency while several nodes checkpoint to one disk")
      ->callback([&] { write_back(options); });
}

}  // namespace
}  // namespace baton::bench

int main(int argc, char** argv) {
  CLI::App app("Measures the log and the buffer pool.");
  baton::bench::Options options;
  baton::bench::add_options(app, options);
  baton::bench::add_measures(app, options);
  CLI11_PARSE(app, argc, argv);
  std::filesystem::remove_all(options.dir);
}
