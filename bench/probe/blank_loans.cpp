#include "blank_loans.h"

#include <string>
#include <thread>
#include <utility>

namespace baton::probe {
namespace {

// For a transaction's 1.3 loans together.
constexpr std::size_t kQuestionBytes = 64;
constexpr std::size_t kAnswerBytes = 400;

}  // namespace

void lend(Link& primary) {
  for (std::string bytes; primary.await_and_receive(bytes);) {
    if (const std::size_t questions = bytes.size() / kQuestionBytes; questions != 0) {
      primary.send(std::string(questions * kAnswerBytes, 'x'));
      bytes.erase(0, questions * kQuestionBytes);
    }
  }
}

BlankLoans::BlankLoans(std::list<Link>& lenders, std::chrono::microseconds pause) {
  for (Link& lender : lenders) {
    std::thread(read_answers, std::ref(lines_.emplace_back(lender))).detach();
  }
  if (!lines_.empty()) {
    std::thread([this, pause] { send_questions(pause); }).detach();
  }
}

void BlankLoans::borrow(std::function<void()> then) {
  if (lines_.empty()) {
    return then();
  }
  Line& line = lines_[asked_++ % lines_.size()];
  const std::scoped_lock lock(line.mutex);
  line.unanswered.push_back(std::move(then));
  ++line.unsent;
}

void BlankLoans::send_questions(std::chrono::microseconds pause) {
  while (true) {
    const auto began = std::chrono::steady_clock::now();
    for (Line& line : lines_) {
      if (const std::size_t questions = line.unsent.exchange(0); questions != 0) {
        line.link.send(std::string(questions * kQuestionBytes, 'x'));
      }
    }
    std::this_thread::sleep_until(began + pause);
  }
}

void BlankLoans::read_answers(Line& line) {
  for (std::string bytes; line.link.await_and_receive(bytes);) {
    const std::scoped_lock lock(line.mutex);
    for (; bytes.size() >= kAnswerBytes; bytes.resize(bytes.size() - kAnswerBytes)) {
      line.unanswered.front()();
      line.unanswered.pop_front();
    }
  }
}

}  // namespace baton::probe
