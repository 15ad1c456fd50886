// Compares a follower's tree pages with a lender's, while both go on replaying. It only borrows, so
// the lender may run any release.
//
// Invariant: two nodes that have applied the same log never differ, whatever their positions.
#pragma once

#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "paging/messages.h"
#include "replication/channel.h"
#include "txn/store.h"

namespace baton::paging {

// How far a comparison with one lender has got. It outlives a connection.
struct Likeness {
  PageId next{};
  bool is_complete = false;
  std::optional<PageId> unlike;  // The first page that differed.
  // Some page here lacks a change that the lender's has. Other differences blame neither side.
  bool lacks_a_change = false;
};

// Its steps throw runtime::NetworkError if the lender is gone, far behind or of another history.
class Comparison {
 public:
  Comparison(txn::Store& store, replication::Channel& lender, Likeness& likeness,
             std::stop_token stop)
      : store_(store), lender_(lender), likeness_(likeness), stop_(std::move(stop)) {}

  // Starts over if the page that differed no longer does, as after the lender has taken a copy.
  void confirm_difference();
  // Takes the next few pages. One that either side cannot read is passed over.
  void advance();

 private:
  // What a page means, however it is packed.
  struct Gist {
    Lsn position{};
    std::uint64_t fingerprint = 0;
  };
  struct Lent {
    PageId page;
    pages::LogPoint reflects;
    log::Mark proof;
    Gist gist;
  };

  static Gist gist_of(PageId page, char* whole);
  std::optional<Gist> own_gist(PageId page) const;
  std::vector<PageId> next_pages(PageId& from) const;
  std::vector<Lent> borrow(std::span<const PageId> pages, Lsn needed);
  void await_replay(const Lent& lent) const;
  bool weigh(const Lent& lent, Lsn needed, Likeness& found) const;
  Likeness compare(std::vector<PageId> pages, Likeness found);

  txn::Store& store_;
  replication::Channel& lender_;
  Likeness& likeness_;
  const std::stop_token stop_;
};

}  // namespace baton::paging
