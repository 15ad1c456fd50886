#include "paging/turns.h"

#include <algorithm>

namespace baton::paging {
namespace {

// By asker. While all three wait, they get three, two and two sevenths.
constexpr std::array<unsigned, io::kAskers> kStrides{2, 3, 3};

Turn take_front(std::deque<Job>& line) {
  Turn turn;
  std::size_t pages = 0;
  std::optional<std::uint64_t> last_run;
  do {
    const Question& question = turn.jobs.emplace_back(std::move(line.front())).question;
    line.pop_front();
    pages += question.count_pages();
    const std::uint64_t run = raw(question.page) / pages::kPagesInRun;
    turn.cost +=
        question.count_pages() + (std::exchange(last_run, run) == run ? 0 : Turn::kCostOfRequest);
  } while (!line.empty() && turn.asker() != io::Asker::kShortWork &&
           pages + line.front().question.count_pages() <= pages::Loan::kMostPages);
  return turn;
}

}  // namespace

void Turns::add(Job job) {
  Share& share = shares_[raw(job.question.asker)];
  std::deque<Job>& line = share.lines[job.outbox.get()];
  if (line.empty()) {
    share.order.push_back(job.outbox.get());
  }
  line.push_back(std::move(job));
}

// An asker saves nothing up while it takes no turns.
std::optional<Turn> Turns::take(absl::FunctionRef<bool(io::Asker)> may_start) {
  std::array askers{io::Asker::kShortWork, io::Asker::kLongWork, io::Asker::kBulkWork};
  std::ranges::sort(askers, {}, [this](io::Asker asker) {
    return std::pair(std::max(shares_[raw(asker)].due, clock_), asker);
  });
  for (const io::Asker asker : askers) {
    Share& share = shares_[raw(asker)];
    if (share.order.empty() || !may_start(asker)) {
      continue;
    }
    if (std::optional<Turn> turn = take_from(share)) {
      clock_ = std::max(share.due, clock_);
      share.due = clock_ + std::uint64_t{turn->cost} * kStrides[raw(asker)];
      return turn;
    }
  }
  return std::nullopt;
}

std::optional<Turn> Turns::take_from(Share& share) {
  std::optional<Turn> turn;
  for (std::size_t left = share.order.size(); left > 0 && !turn; --left) {
    const Outbox* const borrower = share.order.front();
    share.order.pop_front();
    const auto line = share.lines.find(borrower);
    if (borrower->is_closed()) {
      line->second.clear();
    } else if (!borrower->is_full()) {
      turn = take_front(line->second);
    }
    if (line->second.empty()) {
      share.lines.erase(line);
    } else {
      share.order.push_back(borrower);
    }
  }
  return turn;
}

}  // namespace baton::paging
