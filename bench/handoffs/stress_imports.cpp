// Hands snapshots from exporters to importers while writers churn and cleanup runs.
//
// Each writer owns a short queue of rows and a row that balances their values. A transaction
// deletes the oldest, adds one and mends the balance. So every snapshot has the same number of
// rows, whose values sum to zero, and no two snapshots have the same sum of keys.
//
// Only the oldest snapshot can lose a race with cleanup, and an importer that waits protects every
// newer one. So spells of quick handoffs, in which the oldest snapshot is always being handed over,
// alternate with spells of slow ones, in which importers come late and then wait for cleanup.

#include <fmt/core.h>

#include "cli/client/connection.h"
#include "clients/control.h"
#include "stress.h"

namespace baton::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kQueueRows = 3;
constexpr Duration kSpell = 3s;
constexpr std::chrono::duration<double> kMeanLateness = 300ms;
constexpr Duration kMostLateness = 1s;
constexpr Duration kWaitForCleanup = 220ms;  // Two of its rounds.
constexpr std::string_view kSnapshotIsGone = "42704";

constexpr const char* kBegin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
constexpr const char* kChecksum =
    "SELECT count(*), coalesce(sum(value), 0), coalesce(sum(step), 0), "
    "coalesce(sum(abs(value)), 0) FROM handoff_rows";

std::int64_t value_at(std::int64_t step) { return step * step % 1'000'003; }

void create_rows(const std::string& primary, int writers) {
  cli::Connection connection(primary);
  connection.query(
      "SET client_min_messages = warning; DROP TABLE IF EXISTS handoff_rows;"
      "CREATE TABLE handoff_rows "
      "(writer int, step bigint, value bigint NOT NULL, PRIMARY KEY (writer, step))");
  std::int64_t balance = 0;
  for (std::int64_t step = kQueueRows; step >= 0; --step) {
    connection.query(
        fmt::format("INSERT INTO handoff_rows SELECT w, {}, {} FROM generate_series(1, {}) w", step,
                    step > 0 ? value_at(step) : balance, writers));
    balance -= value_at(step);
  }
}

Loop::Task write(Crew& crew, Session& session, int writer, double rate) {
  Pace pace(crew, rate);
  for (std::int64_t step = kQueueRows + 1; crew.running(); ++step) {
    const std::int64_t oldest = step - kQueueRows;
    session.add("DELETE FROM handoff_rows WHERE writer = $1 AND step = $2", {writer, oldest});
    session.add("INSERT INTO handoff_rows VALUES ($1, $2, $3)", {writer, step, value_at(step)});
    session.add("UPDATE handoff_rows SET value = value + $2 WHERE writer = $1 AND step = 0",
                {writer, value_at(oldest) - value_at(step)});
    crew.counts["commits"] += crew.succeeded(co_await session.ask()) ? 1 : 0;
    co_await pace.next_turn();
  }
}

std::string checksum_in(const Result& result) {
  return fmt::format("{} rows, balance {}, steps {}, values {}", result.text(0, 0),
                     result.text(0, 1), result.text(0, 2), result.text(0, 3));
}

// When the exporter ends.
enum class Order { kAfterImportIsAnswered, kJustAfterImport, kJustBeforeImport, kLongBeforeImport };

Duration lateness(Crew& crew) {
  const auto drawn = kMeanLateness * std::exponential_distribution<>()(crew.random);
  return std::min(std::chrono::ceil<Duration>(drawn), kMostLateness);
}

// Returns whether the import was accepted.
bool judge_import(Crew& crew, const Reply& import, const Reply& end) {
  const bool exporter_was_open = import.answered_at <= end.sent_at;
  const bool overlapped = !exporter_was_open && import.sent_at < end.answered_at;
  const bool refused = import.sqlstate == kSnapshotIsGone && !exporter_was_open;
  ++crew.counts["handoffs"];
  ++crew.counts[exporter_was_open ? "before_end" : overlapped ? "overlapping_end" : "after_end"];
  if (refused) {
    ++crew.counts[overlapped ? "overlapping_end_refused" : "after_end_refused"];
  }
  return crew.succeeded(end) && !refused && crew.succeeded(import);
}

Loop::Task hand_over(Crew& crew, Session& exporter, Session& importer, std::int64_t rows) {
  while (crew.running()) {
    const bool slow = (Clock::now() - crew.start) / kSpell % 2 == 1;
    const auto order =
        slow && crew.below(2) == 0 ? Order::kLongBeforeImport : static_cast<Order>(crew.below(3));

    exporter.add(kBegin);
    exporter.add(kChecksum);
    exporter.add("SELECT pg_export_snapshot()");
    const Reply exported = co_await exporter.ask();
    if (!crew.succeeded(exported)) {
      break;
    }
    const Result& expected = exported.results.at(1);
    if (expected.number(0, 0) != rows || expected.number(0, 1) != 0) {
      crew.problems.push_back(fmt::format("an exporter on {} saw {}, but {} rows must balance",
                                          exporter.node(), checksum_in(expected), rows));
    }
    const std::string_view token = exported.results.at(2).text(0, 0);
    exporter.add("COMMIT");
    importer.add(kBegin);
    importer.add_once(fmt::format("SET TRANSACTION SNAPSHOT '{}'", token));

    co_await crew.sleep_until(after(slow ? lateness(crew) / 4 : 0s));
    if (order == Order::kLongBeforeImport) {
      exporter.send();
      co_await crew.sleep_until(after(lateness(crew)));
    }
    if (order == Order::kJustBeforeImport) {
      exporter.send();
    }
    importer.send();
    if (order == Order::kJustAfterImport) {
      exporter.send();
    }
    const Reply import = co_await importer.reply();
    if (order == Order::kAfterImportIsAnswered) {
      exporter.send();
    }
    const Reply end = co_await exporter.reply();

    if (!judge_import(crew, import, end)) {
      importer.add_once("ROLLBACK");
      crew.succeeded(co_await importer.ask());
      continue;
    }
    co_await crew.sleep_until(after(slow ? kWaitForCleanup : 0s));
    importer.add(kChecksum);
    importer.add("COMMIT");
    const Reply seen = co_await importer.ask();
    if (crew.succeeded(seen) && checksum_in(seen.results.at(0)) != checksum_in(expected)) {
      crew.problems.push_back(fmt::format("{} exported {}, but {} imported {}", exporter.node(),
                                          checksum_in(expected), importer.node(),
                                          checksum_in(seen.results.at(0))));
    }
    ++crew.counts[slow ? "compared_after_cleanup" : "compared_at_once"];
  }
}

void stress_imports(const nlohmann::json& settings) {
  const auto nodes = settings.at("nodes").get<std::vector<std::string>>();
  const int writers = settings.at("writers");
  const double rate = settings.at("rate").get<double>() / writers;
  const std::int64_t rows = writers * (kQueueRows + 1);
  create_rows(nodes.front(), writers);
  wait_for_replicas(nodes);

  Stress stress(settings);
  for (int writer = 1; writer <= writers; ++writer) {
    stress.add([&, writer](Crew& crew) {
      return [&, writer, &session = crew.connect(nodes.front())] {
        write(crew, session, writer, rate);
      };
    });
  }
  for (std::size_t pair = 0; pair < settings.at("readers").get<std::size_t>(); ++pair) {
    stress.add([&, pair](Crew& crew) {
      return [&, &exporter = crew.connect(nodes[pair % nodes.size()]),
              &importer = crew.connect(nodes[pair / nodes.size() % nodes.size()])] {
        hand_over(crew, exporter, importer, rows);
      };
    });
  }
  stress.run();
}

}  // namespace
}  // namespace baton::bench

int main() { return baton::bench::run_client(baton::bench::stress_imports); }
