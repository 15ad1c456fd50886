#include "paging/line.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <vector>

#include "paging/urgency.h"

namespace baton::paging {

Line::Line(Dial dial, Callbacks callbacks)
    : dial_(std::move(dial)),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Line::ask(const Question& question) {
  const std::scoped_lock lock(mutex_);
  if (messages_.empty()) {
    owes_ring_ = true;
  }
  if (messages_.empty() || messages_.back().size() >= kMessageBytes) {
    messages_.emplace_back();
  }
  ByteWriter out(messages_.back());
  question.write(out, protocol_);
  is_urgent_.store(question.is_from_primary, std::memory_order_relaxed);
}

void Line::withdraw(std::uint64_t ticket) {
  if (protocol_ >= kProtocolWithWithdrawals) {
    ask({.ticket = ticket, .is_from_primary = is_urgent_, .is_withdrawal = true});
  }
}

void Line::flush(Duration pause, runtime::WakeBatch& wakes) {
  pause_.store(pause, std::memory_order_relaxed);
  if (owes_ring_ && owes_ring_.exchange(false)) {
    ring(wakes);
  }
}

void Line::ring(runtime::WakeBatch& wakes) { bell_.advance(++rings_, wakes); }

// Empty if there is none by the deadline, or at a stop.
std::string Line::take_message(Deadline deadline, const std::stop_token& stop, bool& has_more) {
  while (true) {
    const std::uint64_t rung = bell_.value();
    if (const std::scoped_lock lock(mutex_); !messages_.empty()) {
      std::string message = std::move(messages_.front());
      messages_.pop_front();
      has_more = !messages_.empty();
      return message;
    }
    if (stop.stop_requested() || !bell_.wait(rung + 1, deadline, runtime::Interruptible::kNo)) {
      return {};
    }
  }
}

void Line::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    try {
      const std::unique_ptr<replication::Channel> channel = dial_();
      const std::stop_callback hangs_up(stop, [&] { channel->shutdown(); });
      converse(*channel);
    } catch (const std::exception& error) {
      spdlog::debug("no line to a lender of pages: {}", error.what());
    }
    callbacks_.broke();
    std::unique_lock lock(mutex_);
    messages_.clear();
    std::condition_variable_any().wait_for(lock, stop, kReportInterval / 2, [] { return false; });
  }
}

void Line::converse(replication::Channel& channel) {
  protocol_ = channel.protocol();
  const std::jthread sender([&](const std::stop_token& stop) { send_questions(channel, stop); });
  const absl::Cleanup ends = [&] { channel.shutdown(); };
  Urgency urgency("page line");
  for (std::vector<Answer> answers;; answers.clear()) {
    urgency.set(is_urgent_.load(std::memory_order_relaxed));
    ByteReader in(channel.receive(after(kSilenceLimit)));
    const Report report = Report::read(in);
    while (!in.done()) {
      answers.push_back(Answer::read(in));
    }
    callbacks_.heard(report, answers);
  }
}

void Line::send_questions(replication::Channel& channel, const std::stop_token& stop) {
  Urgency urgency("page asker");
  const std::stop_callback ends_wait(stop, [this] {
    runtime::WakeBatch wakes;
    ring(wakes);
  });
  try {
    for (Deadline report_due{}; !stop.stop_requested();) {
      if (Clock::now() >= report_due) {
        channel.send({}, after(kSilenceLimit));
        report_due = after(kReportInterval);
      }
      bool has_more = false;
      if (const std::string message = take_message(report_due, stop, has_more); !message.empty()) {
        const Deadline next_message =
            after(has_more ? Duration::zero() : pause_.load(std::memory_order_relaxed));
        urgency.set(is_urgent_.load(std::memory_order_relaxed));
        channel.send(message, kNever);  // If the lender is silent too, the other thread hangs up.
        std::this_thread::sleep_until(next_message);  // Meanwhile, asking wakes nobody.
      }
    }
  } catch (const runtime::NetworkError&) {
    channel.shutdown();
  }
}

}  // namespace baton::paging
