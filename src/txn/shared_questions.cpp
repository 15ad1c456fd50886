#include "txn/shared_questions.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>
#include <utility>

#include "base/schedule_point.h"

namespace baton::txn {

// The first to come for a round puts its question.
std::string SharedQuestions::ask(const std::string& question,
                                 absl::FunctionRef<std::string()> put) {
  const auto await = [](Round& round) {
    schedule_point("questions.before_wait");
    round.is_over.wait(1, kNever, runtime::Interruptible::kYes);
  };
  std::unique_lock lock(mutex_);
  Line& line = lines_[question];
  if (const std::shared_ptr<Round> others = line.next) {
    lock.unlock();
    await(*others);
    return others->answer;
  }
  const std::shared_ptr<Round> own = line.next = std::make_shared<Round>();
  const std::shared_ptr<Round> earlier = line.under_way;
  lock.unlock();
  const absl::Cleanup ends = [&] { end(question, own); };
  if (earlier) {
    await(*earlier);
  }
  {
    const std::scoped_lock again(mutex_);
    line.under_way = std::exchange(line.next, nullptr);
  }
  return own->answer = put();
}

void SharedQuestions::end(const std::string& question, const std::shared_ptr<Round>& round) {
  const std::scoped_lock lock(mutex_);
  Line& line = lines_.at(question);
  (line.next == round ? line.next : line.under_way).reset();
  if (!line.next && !line.under_way) {
    lines_.erase(question);
  }
  round->is_over.advance(1);
}

}  // namespace baton::txn
