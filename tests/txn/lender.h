// Stands in for the page servers, in a test of a store that keeps no pages.
#pragma once

#include <random>

#include "pages/lent_page.h"
#include "support/fuzzing.h"
#include "tree/excerpt.h"
#include "tree/leaf_part.h"
#include "tree/page_map.h"
#include "txn/harness.h"

namespace baton::txn {

// Copies a page when it is asked for, and answers at once unless it is holding answers back.
class Lender final : public pages::PageSource {
 public:
  using Loan = pages::Loan;

  void lend_from(Store* store) {
    between_loans([&] { store_ = store; });
  }
  void between_loans(const std::function<void()>& act) {
    const std::scoped_lock lock(mutex_);
    act();
  }

  void ask(std::span<const std::shared_ptr<Loan>> loans) override {
    const std::scoped_lock lock(mutex_);
    for (const auto& loan : loans) {
      if (Store* store = store_) {
        before_lending(*loan);
        fill(*store, *loan);
        after_lending_(*loan);
      } else {
        loan->error = SqlError(sqlstate::kIoError, "away");
      }
      holding_ ? held_.push_back(loan) : loan->answered.advance(1);
    }
    asked_.advance(asked_.value() + 1);
  }
  std::uint64_t round_trips() const { return asked_.value(); }
  bool is_coming(const Loan&) const override {
    awaited_by_replay.advance(1);
    return catches_up;
  }
  Lsn oldest_needed_log() const override { return needed_log; }
  Lsn pace_limit() const override { return Lsn{UINT64_MAX}; }

  // Every third answer, on average, until the result is called.
  auto damage_answers(std::uint64_t seed) {
    between_loans([&] {
      after_lending_ = [random = std::mt19937(seed)](Loan& loan) mutable {
        loan.packed = random() % 3 == 0 ? test::mutated(loan.packed, random) : loan.packed;
      };
    });
    return [this] { between_loans([this] { after_lending_ = [](Loan&) {}; }); };
  }

  // Starts `action`, and returns once it has asked for a page whose answer is held back.
  template <typename Action>
  auto hold_during(Action action) {
    const std::uint64_t before = asked_.value();
    holding_ = true;
    auto result = in_background(std::move(action));
    asked_.wait(before + 1, kNever, runtime::Interruptible::kNo);
    return result;
  }
  void answer() {
    const std::scoped_lock lock(mutex_);
    holding_ = false;
    for (const auto& loan : std::exchange(held_, {})) {
      loan->answered.advance(1);
    }
  }

  // As a lender does that has saved more log than it has replayed.
  void let_held_reflect(const pages::LogPoint& point) {
    between_loans([&] {
      for (const auto& loan : held_) {
        loan->reflects = point;
      }
    });
  }

  std::atomic<Lsn> needed_log{Lsn{UINT64_MAX}};
  std::atomic<bool> forgets_freed_pages = false;  // As one does that has copied its shards since.
  std::atomic<bool> catches_up = false;
  mutable runtime::Watermark awaited_by_replay;
  std::function<void(const Loan&)> before_lending = [](const Loan&) {};

 private:
  void fill(Store& store, Loan& loan) const {
    constexpr PageId kNeverUsed{60000};
    Lsn newest{};
    const pages::OnlyKey key = pages::key_wished_by(loan.wish);
    const auto add = [&](PageId id) {
      std::optional<Lsn> position;
      while (!position) {
        const pages::ReadGuard page = store.storage().pool().read(id, pages::Form::kAny);
        position = key || loan.wish.empty()
                       ? tree::lend_page(page, key, loan.packed)
                       : tree::append_excerpt(page, tree::Wish::decode(loan.wish), loan.packed);
      }
      newest = std::max(newest, *position);
    };
    const bool is_forgotten = forgets_freed_pages && !pages::is_version_page(loan.page) &&
                              !tree::is_allocated(store.forest(), loan.page);
    add(is_forgotten ? kNeverUsed : loan.page);
    std::ranges::for_each(loan.more_pages, add);
    newest = newest == Lsn{} ? store.log().saved() : newest;
    loan.reflects = pages::point_at(store.log(), newest);
    loan.proof = store.log().mark_at(std::max(newest, std::min(loan.saved, store.log().saved())));
  }

  std::atomic<Store*> store_ = nullptr;
  std::atomic<bool> holding_ = false;
  runtime::Watermark asked_;
  std::mutex mutex_;
  std::function<void(Loan&)> after_lending_ = [](Loan&) {};
  std::vector<std::shared_ptr<Loan>> held_;
};

struct HasLender {
  Lender lender_;  // In a base, to outlive the stores.
};

}  // namespace baton::txn
