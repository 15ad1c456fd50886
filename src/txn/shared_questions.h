// Lets the sessions of a replica that have the same question for the primary ask it once.
// Thread-safe.
//
// Invariant: a caller gets the answer to a question that was put after it came. So it cannot join
// the one that is under way, and all who come meanwhile share the next.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>

#include "runtime/sync.h"

namespace baton::txn {

class SharedQuestions {
 public:
  // Returns what `put` gives for the question, in this call or in another. Empty if that was in
  // another, and threw. The wait is interruptible.
  std::string ask(const std::string& question, absl::FunctionRef<std::string()> put);

 private:
  struct Round {
    runtime::Watermark is_over;
    std::string answer;
  };
  struct Line {
    std::shared_ptr<Round> under_way;
    std::shared_ptr<Round> next;
  };

  void end(const std::string& question, const std::shared_ptr<Round>& round);

  runtime::Mutex mutex_;
  std::map<std::string, Line> lines_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::txn
