#include "paging/readers.h"

#include <mutex>

#include "io/background.h"
#include "io/disk_budget.h"
#include "runtime/lock_holders.h"
#include "runtime/wait_event.h"

namespace baton::paging {
namespace {

constexpr std::size_t kMostThreadsForLookups = 4;
constexpr std::size_t kScansOnEachThread = 4;

constexpr std::array<runtime::WaitEvent, io::kAskers> kTurnOf{
    {{"IO", "TurnOfLookup"}, {"IO", "TurnOfScan"}, {"IO", "TurnOfDump"}}};

}  // namespace

Readers::Readers(Of whose, std::function<void(const Turn&)> answer)
    : whose_(whose),
      answer_(std::move(answer)),
      lookups_{whose == Of::kWriters ? "page hurrier" : "page reader", io::DiskBudget::kMostDepth,
               kMostThreadsForLookups},
      scans_{"page scanner", kScansOnEachThread, io::DiskBudget::kMostDepth / kScansOnEachThread} {}

void Readers::close() {
  {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    turns_ = {};
  }
  for (Crew* crew : {&lookups_, &scans_}) {
    for (const Reader& reader : crew->readers) {
      reader.task->unpark();
    }
    crew->threads.clear();
  }
}

void Readers::add(std::span<Job> jobs) {
  runtime::WakeBatch wakes;
  const std::scoped_lock lock(mutex_);
  if (closed_) {
    return;
  }
  for (Job& job : jobs) {
    turns_.add(std::move(job));
  }
  start_what_fits(wakes);
}

void Readers::start_what_fits(runtime::WakeBatch& wakes) {
  const unsigned most_cost =
      whose_ == Of::kWriters
          ? UINT_MAX
          : io::DiskBudget::of_this_node().depth_for_loans(Clock::now()) * Turn::kCostOfRun;
  const auto has_reader = [this](io::Asker asker) {
    const Crew& crew = crew_for(asker);
    return !crew.idle.empty() || crew.readers.size() < crew.on_each_thread * crew.most_threads;
  };
  while (cost_under_way_ < most_cost) {
    std::optional<Turn> turn = turns_.take(has_reader);
    if (!turn) {
      return;
    }
    Crew& crew = crew_for(turn->asker());
    if (crew.idle.empty()) {
      hire(crew);
    }
    Reader& reader = crew.readers[crew.idle.top()];
    crew.idle.pop();
    cost_under_way_ += turn->cost;
    reader.turn = std::move(*turn);
    reader.is_busy = true;
    wakes.unpark(*reader.task);
  }
}

void Readers::hire(Crew& crew) {
  io::stop_node_on_failure([&] {
    const std::size_t number = crew.readers.size();
    if (number % crew.on_each_thread == 0) {
      crew.threads.emplace_back(crew.name, whose_ == Of::kWriters ? runtime::Priority::kReplay
                                                                  : runtime::Priority::kOrdinary);
    }
    Reader& reader = crew.readers.emplace_back();
    reader.task = crew.threads.back().spawn([this, &crew, &reader, number] {
      io::stop_node_on_failure([&] { run(crew, reader, number); });
    });
    crew.idle.push(number);
  });
}

// A writer's read is ranked and timed as a lock holder's is. Its commits pace it, and no limit
// does.
void Readers::run(Crew& crew, Reader& reader, std::size_t number) {
  runtime::note_holding_locks(whose_ == Of::kWriters);
  const runtime::Unhurried unlimited(whose_ == Of::kWriters);
  while (!closed_) {
    if (!reader.is_busy) {
      runtime::Task::current().park_until(kNever);
      continue;
    }
    runtime::note_wait(kTurnOf[raw(reader.turn.asker())],
                       Clock::now() - reader.turn.jobs.front().waits_since);
    io::read_as(reader.turn.asker());
    answer_(reader.turn);
    reader.turn.jobs.clear();
    runtime::WakeBatch wakes;
    const std::scoped_lock lock(mutex_);
    cost_under_way_ -= reader.turn.cost;
    reader.is_busy = false;
    crew.idle.push(number);
    start_what_fits(wakes);
  }
}

}  // namespace baton::paging
