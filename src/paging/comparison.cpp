#include "paging/comparison.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "pages/copy_chunks.h"
#include "pages/lent_page.h"
#include "tree/forest.h"
#include "tree/page_format.h"
#include "tree/page_map.h"
#include "txn/store.h"

namespace baton::paging {

using namespace std::chrono_literals;

constexpr std::size_t kPagesComparedAtOnce = 64;
constexpr Duration kComparisonPatience = 5s;

void Comparison::confirm_difference() {
  if (likeness_.unlike && !compare({*likeness_.unlike}, {}).unlike) {
    likeness_ = {};
  }
}

void Comparison::advance() {
  Likeness further = likeness_;
  std::vector<PageId> pages = next_pages(further.next);
  further.is_complete = pages.empty();
  likeness_ = compare(std::move(pages), further);
}

// The first map that was never used is the last page. The lender may have used it.
std::vector<PageId> Comparison::next_pages(PageId& from) const {
  std::vector<PageId> pages;
  while (pages.size() < kPagesComparedAtOnce && !pages::is_version_page(from)) {
    const PageId page = std::exchange(from, successor(from));
    if (!tree::is_map(page)) {
      if (tree::is_allocated(store_.forest(), page)) {
        pages.push_back(page);
      }
    } else if (const std::optional<Gist> map = own_gist(page)) {
      pages.push_back(page);
      from = map->position == Lsn{} ? pages::kFirstVersionPage : from;
    } else {
      from = tree::next_map(page);
    }
  }
  return pages;
}

// A busy page has moved on here by the time that it is read. So for a second try, replay stops at
// the position of each lent page in turn.
Likeness Comparison::compare(std::vector<PageId> pages, Likeness found) {
  const absl::Cleanup frees_replay = [this] { store_.limit_replay(Lsn{UINT64_MAX}); };
  store_.storage().pool().fetch(pages);
  for (bool is_in_step = false; !pages.empty(); is_in_step = true) {
    if (is_in_step) {
      store_.limit_replay({});
    }
    const Lsn needed = store_.published();
    for (const Lent& lent : borrow(std::exchange(pages, {}), needed)) {
      if (is_in_step) {
        store_.limit_replay(lent.reflects.position);
      }
      await_replay(lent);
      if (!weigh(lent, needed, found)) {
        pages.push_back(lent.page);
      }
    }
  }
  return found;
}

// In the order of their positions.
std::vector<Comparison::Lent> Comparison::borrow(std::span<const PageId> pages, Lsn needed) {
  Question question{.needed = pages::point_at(store_.log(), needed),
                    .saved = store_.log().saved(),
                    .asker = io::Asker::kLongWork};
  for (ByteWriter out(lender_.draft()); question.ticket < pages.size(); ++question.ticket) {
    question.page = pages[question.ticket];
    question.write(out, lender_.protocol());
  }
  lender_.send_draft(after(kComparisonPatience));
  std::vector<Lent> lent;
  tree::PageBuffer whole;
  for (std::size_t answered = 0; answered < pages.size();) {
    ByteReader in(lender_.receive(after(kComparisonPatience)));
    for (Report::read(in); !in.done(); ++answered) {
      const Answer answer = Answer::read(in);
      if (answer.kind == Answer::Kind::kDamaged) {
        continue;
      }
      if (answer.kind != Answer::Kind::kPage || answer.ticket >= pages.size() ||
          !pages::unpack_from_peer(tree::page_format(), pages[answer.ticket], answer.packed,
                                   whole.bytes)) {
        throw runtime::NetworkError("it cannot lend its pages yet");
      }
      const PageId page = pages[answer.ticket];
      lent.push_back({page, answer.reflects, answer.proof, gist_of(page, whole.bytes)});
    }
  }
  std::ranges::sort(lent, {}, [](const Lent& each) { return each.reflects.position; });
  return lent;
}

void Comparison::await_replay(const Lent& lent) const {
  const Lsn position = lent.reflects.position;
  for (const Deadline end = after(kComparisonPatience);
       !store_.wait_published(position, after(20ms));) {
    if (stop_.stop_requested() || Clock::now() > end) {
      throw runtime::NetworkError("this node has yet to catch up with it");
    }
  }
  if (pages::point_at(store_.log(), position) != lent.reflects ||
      store_.log().contradicts(lent.proof)) {
    throw runtime::NetworkError("it has another log");
  }
}

// Returns false if the page here has a change that the lender need not have had.
bool Comparison::weigh(const Lent& lent, Lsn needed, Likeness& found) const {
  // First, so that a page which is allocated afterwards counts as having moved on.
  if (!tree::is_allocated(store_.forest(), lent.page)) {
    return true;
  }
  const std::optional<Gist> own = own_gist(lent.page);
  if (own && own->position > std::max(needed, lent.reflects.position)) {
    return false;
  }
  if (own && own->fingerprint != lent.gist.fingerprint) {
    found.unlike = found.unlike.value_or(lent.page);
    found.lacks_a_change |= own->position < lent.gist.position;
  }
  return true;
}

std::optional<Comparison::Gist> Comparison::own_gist(PageId page) const {
  tree::PageBuffer whole;
  while (const auto guard = store_.storage().pool().read_if_kept(page, pages::Form::kAny)) {
    if (guard->copy_page(whole.bytes)) {
      return gist_of(page, whole.bytes);
    }
  }
  return std::nullopt;
}

Comparison::Gist Comparison::gist_of(PageId page, char* whole) {
  store(whole + sizeof(Lsn), page);  // A blank page may lack its number.
  return {pages::page_lsn(whole), pages::fingerprint_of(&tree::page_format(), whole)};
}

}  // namespace baton::paging
