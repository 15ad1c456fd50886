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

bool Answerer::should_pass(const Question& question) const {
  if (question.asker != io::Asker::kBulkWork || question.wish.empty() ||
      pages::key_wished_by(question.wish) || !store_.storage().pool().bypass().is_in_use()) {
    return false;
  }
  const tree::Wish wish = tree::Wish::decode(question.wish);
  return !wish.key && wish.versions.empty();
}

void Answerer::fetch(const Turn& turn) {
  pages::BufferPool& pool = store_.storage().pool();
  PagesOfLoan for_pool;
  for (const Job& job : turn.jobs) {
    if (job.is_withdrawn()) {
      continue;
    }
    const bool passes = should_pass(job.question);
    for (const PageId page : pages_of(job.question)) {
      if (pool.is_cached(page) || pool.holdings().lacks(page)) {  // A peer would be asked for that.
        continue;
      }
      passes ? passed_.push_back({&job.question, page}) : for_pool.push_back(page);
    }
  }
  io::Reads passing = passed_.empty() ? io::Reads() : start_passing();
  pool.fetch(for_pool);
  pool.wait(passing);
}

io::Reads Answerer::start_passing() {
  PagesOfLoan pages(passed_.size());
  std::ranges::transform(passed_, pages.begin(), &Passed::page);
  return store_.storage().pool().bypass().start_reading(
      pages, [this](std::size_t index, std::string_view packed, std::string_view changes) {
        auto& [question, page, excerpt, position] = passed_[index];
        position = tree::append_excerpt_of_stored(page, packed, changes,
                                                  tree::Wish::decode(question->wish), excerpt);
      });
}

// A lookup's time goes to a chain of misses: the pool's table, the frame, and the page's header.
void Answerer::prefetch(std::span<const Job> jobs) {
  pages::BufferPool& pool = store_.storage().pool();
  for (const Job& job : jobs) {
    if (const char* page = pool.guess_address(job.question.page)) {
      prefetch_bytes(page, 2 * kCacheLineBytes);
    }
  }
  for (const Job& job : jobs) {
    if (const auto guard = pool.read_if_cached(job.question.page, pages::Form::kAny)) {
      tree::prefetch_packed(*guard);
    }
  }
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
  if (source_ == Source::kAnywhere && job.is_withdrawn()) {
    return Answer{job.question.ticket, Answer::Kind::kRefused};
  }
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
    const auto passed = std::ranges::find_if(passed_, [&](const Passed& each) {
      return each.question == &question && each.page == page && each.position;
    });
    if (passed != passed_.end()) {
      packed_ += passed->excerpt;
      newest = std::max(newest, passed->position.value());
    } else if (const auto position = with_page(page, wish.key ? Packs::kNo : Packs::kYes, append)) {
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
    if (std::exchange(packs, Packs::kNo) == Packs::kYes &&
        pages::BufferPool::would_pack_for_lending(*guard)) {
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
