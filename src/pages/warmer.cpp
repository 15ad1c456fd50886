#include "pages/warmer.h"

#include <utility>
#include <vector>

namespace baton::pages {
namespace {

constexpr std::size_t kFewestFramesToWarm = 8192;
constexpr std::size_t kPagesWarmedAtOnce = 256;
constexpr std::size_t kShareLeftFreeDivisor = 8;

}  // namespace

void Warmer::start() {
  if (frames_.capacity() >= kFewestFramesToWarm) {
    thread_ = io::start_thread("warmer", [this] { run(); });
  }
}

// One batch is read while the one before it enters the pool.
void Warmer::run() {
  const Holdings& holdings = pool_.holdings();
  std::optional<PageId> page = local_.first_stored_from({});
  const auto has_more = [&] { return page && !is_version_page(*page); };
  io::Reads reads;
  std::vector<PageId> pages;
  while (!stopping_ && has_more() &&
         frames_.free_count() > frames_.capacity() / kShareLeftFreeDivisor) {
    for (pages.clear(); has_more() && pages.size() < kPagesWarmedAtOnce;
         page = local_.first_stored_from(successor(*page))) {
      if (!holdings.lacks(*page)) {
        pages.push_back(*page);
      }
    }
    io::Reads earlier = std::exchange(reads, pool_.start_fetching(pages));
    pool_.wait(earlier);
    tally_.pages_warmed += pages.size();
  }
  pool_.wait(reads);
}

}  // namespace baton::pages
