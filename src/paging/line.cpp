#include "paging/line.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <vector>

#include "paging/urgency.h"

namespace baton::paging {

Line::Line(Dial dial, Callbacks callbacks)
    : dial_(std::move(dial)),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Line::ask(const Question& question) {
  const std::scoped_lock lock(mutex_);
  if (messages_.empty() || messages_.back().size() >= kMessageBytes) {
    messages_.emplace_back();
  }
  ByteWriter out(messages_.back());
  question.write(out, protocol_);
  is_urgent_.store(question.is_from_primary, std::memory_order_relaxed);
}

void Line::flush(Duration pause) {
  pause_.store(pause, std::memory_order_relaxed);
  asked_.notify_one();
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
    asked_.wait_for(lock, stop, kReportInterval / 2, [] { return false; });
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
  try {
    for (Deadline report_due{}; !stop.stop_requested();) {
      if (Clock::now() >= report_due) {
        channel.send({}, after(kSilenceLimit));
        report_due = after(kReportInterval);
      }
      std::unique_lock lock(mutex_);
      if (asked_.wait_until(lock, stop, report_due,
                            [this]() REQUIRES_LOCK(mutex_) { return !messages_.empty(); })) {
        const std::string message = std::move(messages_.front());
        messages_.pop_front();
        const Deadline next_message =
            after(messages_.empty() ? pause_.load(std::memory_order_relaxed) : Duration::zero());
        lock.unlock();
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
