#include "paging/line.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <vector>

namespace baton::paging {

Line::Line(Dial dial, Callbacks callbacks)
    : dial_(std::move(dial)),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Line::ask(const Question& question) {
  std::unique_lock lock(mutex_);
  const bool first = questions_.empty();
  ByteWriter out(questions_);
  question.write(out);
  lock.unlock();
  if (first) {
    asked_.notify_one();
  }
}

void Line::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "page line");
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
    questions_.clear();
    asked_.wait_for(lock, stop, kReportInterval / 2, [] { return false; });
  }
}

void Line::converse(replication::Channel& channel) {
  const std::jthread sender([&](const std::stop_token& stop) { send_questions(channel, stop); });
  const absl::Cleanup ends = [&] { channel.shutdown(); };
  for (std::vector<Answer> answers;; answers.clear()) {
    ByteReader in(channel.receive(after(kSilenceLimit)));
    const Report report = Report::read(in);
    while (!in.done()) {
      answers.push_back(Answer::read(in));
    }
    callbacks_.heard(report, answers);
  }
}

void Line::send_questions(replication::Channel& channel, const std::stop_token& stop) {
  try {
    for (Deadline report_due{}; !stop.stop_requested();) {
      if (Clock::now() >= report_due) {
        channel.send({}, after(kSilenceLimit));
        report_due = after(kReportInterval);
      }
      std::unique_lock lock(mutex_);
      if (asked_.wait_until(lock, stop, report_due, [this] { return !questions_.empty(); })) {
        const std::string message = std::exchange(questions_, {});
        lock.unlock();
        channel.send(message, kNever);  // If the lender is silent too, the other thread hangs up.
      }
    }
  } catch (const runtime::NetworkError&) {
    channel.shutdown();
  }
}

}  // namespace baton::paging
