#include "pages/forms.h"

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"
#include "pages/changes.h"

namespace baton::pages {
namespace {

// Any larger, and it would gain too little over a whole page.
constexpr std::size_t kMostHeldBytes = kPageBytes * 7 / 8;
// A page with a queue is likely to be changed again, and this much room spares it a move for that.
constexpr std::size_t kSpareShareDivisor = 28;
constexpr std::size_t kSpareBytesOfPart = 320;
// A write asks for room twice, and this spares it a second move.
constexpr std::size_t kSpareBytesOnGrowth = 32;

struct FormBuffers {
  std::array<char, kMostOverlayBytes> overlay;
  alignas(kCacheLineBytes) std::array<char, kPageBytes> page;
  std::array<char, kMostRepackedBytes> packed;
  std::array<char, kMostHeldBytes> shared;
};

FormBuffers& form_buffers() {
  thread_local const auto mine = std::make_unique_for_overwrite<FormBuffers>();
  return *mine;
}

}  // namespace

Forms::Forms(Frames& frames, Packing packing, const io::Disk& disk, Tally& tally)
    : frames_(frames),
      format_(frames.format()),
      packing_(format_ != nullptr && format_->make_overlay != nullptr ? packing : Packing::kNever),
      disk_(disk),
      tally_(tally),
      is_short_(packing != Packing::kWhenShort) {}

bool Forms::fill(Frame& frame, PageId page, Extent extent, std::string_view stored,
                 std::string_view list, Form form) {
  frame.note_queued(list.size());
  if (keeps_packed(form)) {
    const std::string_view packed = packed_by_format(stored);
    char* overlay = form_buffers().overlay.data();
    const std::size_t spare = list.empty() ? 0 : packed.size() / kSpareShareDivisor;
    if (const std::size_t bytes = format_->make_overlay(packed, list, overlay);
        bytes > 0 && try_hold(frame, packed, {overlay, bytes}, spare)) {
      return true;
    }
  }
  if (!unpack_intact_page(format_, page, extent, stored, frame.data())) {
    return false;
  }
  apply_changes(format_, list, frame.data());
  // A split or a purge in a queue makes every load this slow, until the page is merged.
  if (keeps_packed(form) && !list.empty() && format_->can_stay_packed(frame.data())) {
    frame.note_queued(kPageBytes);
  }
  return true;
}

void Forms::fill(Frame& frame, std::string_view packed, std::string_view overlay, Form form) {
  if (packed.empty()) {
    frames_.mark_as_part(frame);
    if (!try_hold(frame, {}, overlay, kSpareBytesOfPart)) {
      overlay.copy(frame.data(), kMostOverlayBytes);
    }
  } else if (!keeps_packed(form) || !try_hold(frame, packed, overlay)) {
    char* aligned = form_buffers().overlay.data();
    overlay.copy(aligned, kMostOverlayBytes);
    format_->expand(packed, aligned, frame.data());
  }
}

bool Forms::try_hold(Frame& frame, std::string_view packed, std::string_view overlay,
                     std::size_t spare_bytes) {
  if (packed.size() > kMostHeldBytes) {
    return false;
  }
  if (!packed.empty()) {
    packed = format_->share(packed, form_buffers().shared.data());
  }
  if (!frames_.try_reshape(frame, packed, overlay, overlay.size() + spare_bytes, spare_bytes / 4)) {
    return false;
  }
  frame.set_lists_changes(true);
  frame.usage().forget_form();
  return true;
}

bool Forms::try_pack(Frame& frame, std::string_view known) {
  if (!may_pack() || frame.is_part() || frame.page() >= kFirstScratchPage ||
      known.size() > kMostHeldBytes) {
    return false;
  }
  FormBuffers& mine = form_buffers();
  char* page = frame.data();
  if (frame.is_packed()) {
    if (!format_->repack(frame.packed_bytes(), page, mine.page.data())) {
      format_->expand(frame.packed_bytes(), page, mine.page.data());
    }
    page = mine.page.data();
  }
  store(page + sizeof(Lsn), frame.page());
  if (!format_->can_stay_packed(page)) {
    return false;
  }
  const std::string_view packed(mine.packed.data(),
                                known.empty() ? format_->pack(page, mine.packed)
                                              : known.copy(mine.packed.data(), known.size()));
  std::copy_n(page, kPageHeaderBytes, mine.packed.data());  // Known bytes have an older one.
  const std::size_t bytes = format_->make_overlay(packed, {}, mine.overlay.data());
  const bool is_packed = bytes > 0 && try_hold(frame, packed, {mine.overlay.data(), bytes});
  tally_.pages_packed += is_packed ? 1 : 0;
  return is_packed;
}

bool Forms::try_make_room(Frame& frame, std::size_t overlay_bytes, std::size_t more_listed_bytes) {
  if (overlay_bytes > kMostOverlayBytes) {  // Its piece may be larger, but readers' copies are not.
    return false;
  }
  const std::size_t listed = frame.listed_bytes();
  const std::size_t to_list =
      frame.is_dirty() || listed + more_listed_bytes > kMostListedBytes ? 0 : more_listed_bytes;
  const std::size_t room = frame.page_room();
  if (overlay_bytes <= room && listed + to_list <= frame.list_room()) {
    return true;
  }
  const char* overlay = frame.data();
  return frames_.try_reshape(frame, {}, {overlay, format_->overlay_bytes(overlay)},
                             std::min(overlay_bytes + kSpareBytesOnGrowth, kMostOverlayBytes),
                             to_list);
}

void Forms::unpack(Frame& frame, Frame& spare) {
  format_->expand(frame.packed_bytes(), frame.data(), spare.data());
  frame.usage().note_unpacking();
  frames_.take_block_of(spare, frame);
  ++tally_.pages_unpacked;
}

void Forms::move_part_to_block(Frame& frame, Frame& spare) {
  std::copy_n(frame.data(), format_->overlay_bytes(frame.data()), spare.data());
  frames_.take_block_of(spare, frame);
  frames_.mark_as_part(frame);
}

bool Forms::has_large_overlay(const Frame& frame) {
  constexpr std::size_t kLeastWorthPacking = 512;
  constexpr std::size_t kShareDivisor = 8;
  const io::RacyReads racy;
  const std::size_t room = frame.page_room();
  return room >= kLeastWorthPacking && frame.is_packed() && !frame.is_part() &&
         room > frame.packed_bytes().size() / kShareDivisor;
}

}  // namespace baton::pages
