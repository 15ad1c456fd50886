#include "sql/exec/share_board.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "runtime/idle_workers.h"
#include "runtime/wait_event.h"

namespace baton::sql::exec {
namespace {

// A share is taken back once it has been out for this long, and twice as long as any other took.
constexpr Duration kLeastPatienceWithShare = std::chrono::milliseconds(50);

}  // namespace

ShareBoard::ShareBoard(std::vector<Share> shares, std::vector<std::string> nodes, bool joins_shares)
    : shares_(std::move(shares)),
      nodes_(std::move(nodes)),
      joins_shares_(joins_shares),
      slots_(shares_.size()),
      fibers_(nodes_.size()) {}

std::optional<std::size_t> ShareBoard::find_free(std::size_t node) const {
  const auto owner = [this](std::size_t number) { return number * nodes_.size() / slots_.size(); };
  std::optional<std::size_t> best;
  for (std::size_t number = 0, in_a_row = 0, most = 0; number < slots_.size(); ++number) {
    const bool is_free = slots_[number].progress == Progress::kFree;
    if (is_free && owner(number) == node) {
      return number;
    }
    in_a_row = !is_free ? 0 : number > 0 && owner(number - 1) == owner(number) ? in_a_row + 1 : 1;
    if (in_a_row > most) {
      most = in_a_row;
      best = number;
    }
  }
  return best;
}

std::optional<std::size_t> ShareBoard::lend(std::size_t node) {
  const std::optional<std::size_t> number = find_free(node);
  if (number) {
    slots_[*number] = {Progress::kLent, node, Clock::now()};
  }
  return number;
}

// Each gets its first share at once, or the session might take that before the fiber has started.
void ShareBoard::ask_others(const OtherReplicas& replicas, ShareRequest request) {
  request_ = std::move(request);
  try {
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      const std::optional<std::size_t> first = nodes_[node].empty() ? std::nullopt : lend(node);
      if (first) {
        fibers_[node] =
            runtime::spawn_on(runtime::worker_number(),
                              [board = shared_from_this(), node, first, call = replicas.call] {
                                board->stand_for(node, *first, call);
                              });
      }
    }
  } catch (const std::system_error& error) {
    spdlog::debug("a query uses fewer replicas: {}", error.what());
  }
  runtime::yield();
}

void ShareBoard::stand_for(std::size_t node, std::size_t first,
                           const std::function<OtherReplicas::Ask(const std::string&)>& call) {
  OtherReplicas::Ask ask;
  for (std::optional number = first; number && fibers_[node];
       number = fibers_[node] ? lend(node) : std::nullopt) {
    Slot& slot = slots_[*number];
    Slot outcome;
    try {
      if (!ask) {
        ask = call(nodes_[node]);
      }
      request_.share = shares_[*number];
      outcome.answer = ask(request_.encode());
      outcome.progress = Progress::kAnswered;
      longest_share_ = std::max(longest_share_, Clock::now() - slot.lent_at);
    } catch (const std::exception& error) {
      spdlog::debug("{} did not run its share of a query: {}", nodes_[node], error.what());
      fibers_[node].reset();
    }
    if (slot.progress == Progress::kLent) {
      slot = std::move(outcome);
      session_->unpark();
    }
  }
  fibers_[node].reset();
}

ShareBoard::Turn ShareBoard::give(std::size_t number) {
  Slot slot = std::exchange(slots_[number], {Progress::kGiven});
  if (slot.progress == Progress::kAnswered) {
    return {number, std::move(slot.answer)};
  }
  std::size_t last = number;
  if (joins_shares_ && std::ranges::count(fibers_, nullptr) == std::ssize(fibers_)) {
    while (number > 0 && slots_[number - 1].progress == Progress::kFree) {
      slots_[--number].progress = Progress::kGiven;
    }
    while (last + 1 < slots_.size() && slots_[last + 1].progress == Progress::kFree) {
      slots_[++last].progress = Progress::kGiven;
    }
  }
  own_start_ = Clock::now();
  return {.number = number,
          .to_run = {shares_[number].first_scan, shares_[number].lower, shares_[last].last_scan,
                     shares_[last].upper}};
}

std::optional<ShareBoard::Turn> ShareBoard::next() {
  if (const std::optional<Deadline> start = std::exchange(own_start_, std::nullopt)) {
    longest_share_ = std::max(longest_share_, Clock::now() - *start);
  }
  const std::size_t own_node = std::ranges::find(nodes_, "") - nodes_.begin();
  for (;; session_->check_interrupt()) {
    if (const auto answered = std::ranges::find(slots_, Progress::kAnswered, &Slot::progress);
        answered != slots_.end()) {
      return give(answered - slots_.begin());
    }
    if (const std::optional<std::size_t> number = find_free(own_node)) {
      return give(*number);
    }
    const auto oldest = std::ranges::min_element(slots_, {}, [](const Slot& slot) {
      return slot.progress == Progress::kLent ? slot.lent_at : kNever;
    });
    if (oldest->progress != Progress::kLent) {
      return std::nullopt;
    }
    const Deadline overdue =
        oldest->lent_at + std::max(kLeastPatienceWithShare, 2 * longest_share_);
    if (Clock::now() >= overdue) {
      dismiss(oldest->node);
      return give(oldest - slots_.begin());
    }
    static constexpr runtime::WaitEvent kWait{"IPC", "ParallelFinish"};
    const runtime::Waiting waiting(kWait);
    session_->park_until(overdue);
  }
}

void ShareBoard::dismiss(std::size_t node) {
  if (const std::shared_ptr<runtime::Task> fiber = std::move(fibers_[node])) {
    fiber->interrupt({sqlstate::kQueryCanceled, "the share is no longer wanted"});
  }
}

void ShareBoard::close() noexcept {
  std::ranges::fill(slots_, Slot{Progress::kGiven});
  for (std::size_t node = 0; node < nodes_.size(); ++node) {
    dismiss(node);
  }
}

}  // namespace baton::sql::exec
