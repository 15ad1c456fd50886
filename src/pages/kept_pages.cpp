#include "pages/kept_pages.h"

#include "base/check.h"

namespace baton::pages {

KeptPages KeptPages::sift(std::shared_ptr<Frames> frames, Lsn saved) {
  KeptPages kept{.frames = std::move(frames), .saved = saved};
  for (std::size_t index = 0; index < kept.frames->used(); ++index) {
    Frame& frame = (*kept.frames)[index];
    const PageId page = frame.page();
    if (page == kNoPage) {
      continue;
    }
    const bool was_idle = frame.try_latch() && !frame.is_claimed();
    CHECK(was_idle, "page {} is in use after its pool has closed", raw(page));
    // One with no position was blanked for a change that was never logged.
    const Lsn position = page < kFirstScratchPage ? page_lsn(frame.data()) : Lsn{};
    if (position != Lsn{} && position <= saved) {
      kept.dirty += frame.is_dirty() ? 1 : 0;
      frame.unlatch();
    } else {
      kept.dropped.insert(page);
      kept.frames->remove(frame);
      kept.frames->give_back(frame);
    }
  }
  return kept;
}

}  // namespace baton::pages
