// Answers a few of a lender's questions that came together. Replay must have reached their
// positions. For one task, and for a moment.
//
// Invariant: a page that it gives reflects every record up to the position asked for, and says how
// far the borrower must have replayed to use it, which is never past what is saved.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "paging/turns.h"
#include "txn/store.h"

namespace baton::paging {

// How long a question may wait for the lender's log.
inline constexpr Duration kLongestWait = std::chrono::seconds(1);

class Answerer {
 public:
  enum class Source : bool { kMemory, kAnywhere };

  // The points are of the store's log.
  Answerer(txn::Store& store, pages::LogPoints& points, Source source)
      : store_(store), points_(points), source_(source) {}

  // Reads the turn's pages side by side, so that its answers will seldom wait for the disk. A
  // dump's leaves stay out of a full pool. The turn must outlive its answers.
  void fetch(const Turn& turn);
  // Starts their cached pages on the way to the CPU's cache, side by side. Never waits.
  void prefetch(std::span<const Job> jobs);
  // Appends the answer. From memory alone it never waits, and may return false instead.
  bool try_answer(const Job& job, std::string& answers);

 private:
  enum class Packs : bool { kNo, kYes };

  // The excerpt of a leaf that did not enter the pool.
  struct Passed {
    const Question* question;
    PageId page;
    std::string excerpt{};
    std::optional<Lsn> position{};  // None if it has to be read through the pool after all.
  };

  bool should_pass(const Question& question) const;
  io::Reads start_passing();
  std::optional<Answer> make_answer(const Job& job);
  std::optional<Lsn> copy(PageId page, const pages::OnlyKey& key);
  std::optional<Lsn> copy_excerpts(const Question& question);
  template <typename Use>
  std::optional<Lsn> with_page(PageId page, Packs packs, const Use& use);
  log::Mark prove(const Job& job, Lsn reflects);

  txn::Store& store_;
  pages::LogPoints& points_;
  const Source source_;
  const Deadline give_up_ = after(kLongestWait);
  const Lsn saved_ = store_.log().saved();
  std::vector<Passed> passed_;
  std::string packed_;
  int whole_pages_ = 0;
};

}  // namespace baton::paging
