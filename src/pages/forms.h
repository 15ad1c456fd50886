// Changes the form in which a frame holds its page. Thread-safe, and never waits. The caller has
// the frame's latch.
//
// A whole page takes a block. A packed one takes two pieces: the bytes that its format packed,
// which never change, and an overlay with what has changed since. A part is only an overlay, in a
// piece or, if none was free, a block.
//
// Invariant: the page means the same in either form, and stays in its frame. So the claim, the
// dirty flag and the list of changes need no handing over, and a checkpoint cannot miss it.
#pragma once

#include <atomic>
#include <cstddef>
#include <string_view>

#include "io/disk.h"
#include "pages/extent.h"
#include "pages/frames.h"
#include "pages/page_format.h"
#include "pages/tally.h"

namespace baton::pages {

class Forms {
 public:
  Forms(Frames& frames, Packing packing, const io::Disk& disk, Tally& tally);

  Packing packing() const { return packing_; }
  void note_shortage() { is_short_.store(true, std::memory_order_relaxed); }

  // Gives a frame that has a block the stored page, which is intact, with the list's changes. It
  // stays packed if `form` allows and memory is short. Returns false if the page is malformed.
  bool fill(Frame& frame, PageId page, Extent extent, std::string_view stored,
            std::string_view list, Form form);
  // The same for what another node's guard showed, or with no packed bytes, for a part.
  void fill(Frame& frame, std::string_view packed, std::string_view overlay, Form form);

  // These two return false, having changed nothing, if no memory is free or the page has no such
  // form. The first packs the page afresh, with an empty overlay. A caller that has just packed the
  // page's contents passes those bytes.
  bool try_pack(Frame& frame, std::string_view known = {});
  // For a packed page's overlay to grow to one length, and its list by another.
  bool try_make_room(Frame& frame, std::size_t overlay_bytes, std::size_t more_listed_bytes);

  // `spare` is from Frames::try_take_free(), and is given back.
  void unpack(Frame& frame, Frame& spare);
  void move_part_to_block(Frame& frame, Frame& spare);

  // Whether packing it afresh would give back much of its memory. Needs no latch, and may be wrong.
  static bool has_large_overlay(const Frame& frame);

 private:
  bool may_pack() const { return packing_ != Packing::kNever && !disk_.is_out_of_room(); }
  bool keeps_packed(Form form) const {
    return form != Form::kWhole && is_short_.load(std::memory_order_relaxed) && may_pack();
  }
  bool try_hold(Frame& frame, std::string_view packed, std::string_view overlay,
                std::size_t spare_bytes = 0);

  Frames& frames_;
  const PageFormat* const format_;
  const Packing packing_;
  const io::Disk& disk_;
  Tally& tally_;
  std::atomic<bool> is_short_;
};

}  // namespace baton::pages
