#include "paging/answerer.h"

#include <algorithm>
#include <utility>

#include "pages/lent_page.h"
#include "tree/excerpt.h"
#include "tree/forest.h"
#include "tree/leaf_part.h"

namespace baton::paging {
namespace {

// Packing a page takes as long as lending ten, so the readers share that work, as after a load.
constexpr int kMostPackedInline = 4;

using PagesOfLoan = absl::InlinedVector<PageId, pages::Loan::kMostPages>;

PagesOfLoan pages_of(const Question& question) {
  PagesOfLoan all{question.page};
  all.insert(all.end(), question.more_pages.begin(), question.more_pages.end());
  return all;
}

}  // namespace

void Answerer::fetch(const Turn& turn) {
  PagesOfLoan wanted;
  for (const Job& job : turn.jobs) {
    for (const PageId page : pages_of(job.question)) {
      if (!store_.storage().holdings().lacks(page)) {  // Or a peer would be asked.
        wanted.push_back(page);
      }
    }
  }
  store_.storage().pool().fetch(wanted);
}

bool Answerer::try_answer(const Job& job, std::string& answers) {
  const std::optional<Answer> answer = make_answer(job);
  if (answer) {
    ByteWriter out(answers);
    answer->write(out);
  }
  return answer.has_value();
}

std::optional<Answer> Answerer::make_answer(const Job& job) {
  const PageId page = job.question.page;
  pages::Holdings& holdings = store_.storage().holdings();
  log::Log& log = store_.log();
  const auto refusal = [&] {
    return Answer{job.question.ticket,
                  holdings.is_lost(page) ? Answer::Kind::kDamaged : Answer::Kind::kRefused};
  };
  if (!covers(holdings.held(), page) || log.numbering().is_stranded() ||
      points_.at(job.question.needed.position) != job.question.needed) {
    return refusal();
  }
  const pages::OnlyKey key = pages::key_wished_by(job.question.wish);
  std::optional<Lsn> reflects =
      key || job.question.wish.empty() ? copy(page, key) : copy_excerpts(job.question);
  if (!reflects) {
    return source_ == Source::kMemory ? std::nullopt : std::optional(refusal());
  }
  // A blank page may have been dropped or freed by any record so far.
  if (*reflects == Lsn{} || store_.forest().versions.is_dropped(page)) {
    reflects = log.saved();
  }
  if (*reflects > log.saved()) {  // Only on a primary.
    if (source_ == Source::kMemory) {
      return std::nullopt;
    }
    if (!log.wait_saved(*reflects, give_up_, runtime::Interruptible::kNo)) {
      return refusal();
    }
  }
  if (!covers(holdings.held(), page)) {
    return refusal();
  }
  return Answer{job.question.ticket, Answer::Kind::kPage, points_.at(*reflects), packed_,
                prove(job, *reflects)};
}

// These two give the last position that shows in packed_.
std::optional<Lsn> Answerer::copy(PageId page, const pages::OnlyKey& key) {
  return with_page(page, key ? Packs::kNo : Packs::kYes, [&](const pages::ReadGuard& guard) {
    return tree::lend_page(guard, key, packed_);
  });
}

std::optional<Lsn> Answerer::copy_excerpts(const Question& question) {
  const auto all = pages_of(question);
  const auto prefetch = [this](PageId page) {
    const auto guard = store_.storage().pool().read_if_cached(page, pages::Form::kAny);
    if (guard) {
      prefetch_bytes(guard->data(), 2 * kCacheLineBytes);
      tree::prefetch_packed(*guard);
    }
    return guard.has_value();
  };
  if (source_ == Source::kMemory && !std::ranges::all_of(all, prefetch)) {
    return std::nullopt;
  }
  const tree::Wish wish = tree::Wish::decode(question.wish);
  const auto append = [&](const pages::ReadGuard& guard) {
    return tree::append_excerpt(guard, wish, packed_);
  };
  packed_.clear();
  Lsn newest{};
  for (const PageId page : all) {
    if (const auto position = with_page(page, wish.key ? Packs::kNo : Packs::kYes, append)) {
      newest = std::max(newest, *position);
    } else if (source_ == Source::kMemory) {
      return std::nullopt;
    } else {
      tree::append_no_excerpt(page, packed_);
    }
  }
  return newest;
}

// Calls `use` until the page has stayed the same throughout, and it gives a position.
template <typename Use>
std::optional<Lsn> Answerer::with_page(PageId page, Packs packs, const Use& use) {
  pages::BufferPool& pool = store_.storage().pool();
  while (true) {
    const std::optional<pages::ReadGuard> guard = source_ == Source::kMemory
                                                      ? pool.read_if_cached(page, pages::Form::kAny)
                                                      : pool.read_if_kept(page, pages::Form::kAny);
    if (!guard) {
      return std::nullopt;
    }
    if (!guard->is_packed() && std::exchange(packs, Packs::kNo) == Packs::kYes) {
      if (source_ == Source::kMemory && ++whole_pages_ > kMostPackedInline) {
        return std::nullopt;
      }
      if (pool.pack_for_lending(*guard)) {
        continue;
      }
    }
    if (const std::optional<Lsn> position = use(*guard)) {
      return position;
    }
  }
}

// At the newest position that both logs have, where neither need read its disk. The last proof
// goes on serving a borrower that is cut off, after this node has let that log go.
log::Mark Answerer::prove(const Job& job, Lsn reflects) {
  const Lsn in_both = std::min(job.question.saved, saved_);
  const Lsn position = std::max({reflects, job.question.needed.position, in_both});
  log::Mark proof = job.outbox->last_proof();
  if (proof.position != position) {
    proof = store_.log().mark_from(position);
    if (proof.position == in_both) {
      job.outbox->set_last_proof(proof);
    }
  }
  return proof;
}

}  // namespace baton::paging
