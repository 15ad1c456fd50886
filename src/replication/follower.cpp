#include "replication/follower.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "base/error.h"
#include "pages/folder_copy.h"

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

constexpr Duration kXminInterval = 100ms;
constexpr Duration kConfirmationLimit = 10s;  // Long enough for a failover.

Answer ask(Channel& channel, const Request& request) {
  send(channel, request);
  return Answer::read(channel.receive(after(kPatience)));
}

}  // namespace

Follower::Follower(txn::Store& store) : store_(store), log_(store.log()) {
  store.set_pin_confirmer([this](TxnId xmin) { return confirm_pin(xmin); });
}

Answer Follower::request(Channel& channel) {
  const Answer answer = ask(channel, {.saved = log_.saved(), .history = log_.history()});
  if (answer.copy) {
    return answer;
  }
  if (answer.from < log_.appended()) {
    spdlog::info("cutting {} bytes of log that were never saved", log_.appended() - answer.from);
  }
  log_.cut(answer.from);  // Also forgets how far the last primary had saved.
  return answer;
}

void Follower::follow(Channel& channel, const Answer& answer, Duration silence,
                      const std::function<void()>& caught_up) {
  const auto report_through = [this](Channel* through) {
    const std::scoped_lock lock(mutex_);
    channel_ = through;
  };
  report_through(&channel);
  const absl::Cleanup disconnects = [&] {
    channel.shutdown();
    report_through(nullptr);
  };
  bool behind = true;
  Lsn reported{};
  Deadline xmin_due{};
  while (true) {
    const Batch batch = Batch::read(channel.receive(after(silence)));
    if (!batch.bytes.empty()) {
      log_.append_bytes(batch.from, batch.bytes);
    }
    log_.follow_saved(batch.saved);
    if (batch.ticket != 0) {
      held_ = batch.held;
      answered_.advance(batch.ticket);
    }
    if (channel.has_message()) {
      continue;  // One sync serves everything that has arrived.
    }
    const Lsn durable = batch.synchronous || behind ? log_.flush() : log_.durable();
    if (behind && durable >= answer.appended) {
      behind = false;
      caught_up();
    }
    if (const Deadline now = Clock::now(); now >= xmin_due) {
      report(true);
      xmin_due = now + kXminInterval;
    } else if (batch.synchronous && durable != reported) {
      report(false);
    }
    reported = durable;
  }
}

void Follower::report(bool with_xmin) {
  const std::scoped_lock lock(mutex_);
  if (channel_ == nullptr) {
    return;
  }
  Report report{.durable = log_.durable()};
  if (with_xmin) {
    report.ticket = tickets_;  // First, so that the xmin covers the pin of every ticket up to it.
    report.xmin = store_.oldest_xmin();
  }
  send(*channel_, report);
}

bool Follower::confirm_pin(TxnId xmin) {
  const std::uint64_t ticket = ++tickets_;
  runtime::run_blocking([this] {
    try {
      report(true);
    } catch (const runtime::NetworkError& error) {
      spdlog::debug("the next connection will ask for a pin's confirmation: {}", error.what());
    }
  });
  if (!answered_.wait(ticket, after(kConfirmationLimit), runtime::Interruptible::kYes)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "could not import the requested snapshot")
        .with_detail("This replica cannot reach the primary to have the snapshot's rows kept.");
  }
  return held_.load() <= xmin;
}

void Follower::stop_confirming() {
  held_ = TxnId{};
  answered_.advance(std::numeric_limits<std::uint64_t>::max());
}

Answer request_copy(Channel& channel) { return ask(channel, {.has_folder = false}); }

void receive_copy(Channel& channel, const pages::StorageOptions& folder) {
  pages::FolderSink sink(folder);
  while (!sink.accept(channel.receive(after(kPatience)))) {
  }
}

}  // namespace baton::replication
