// A part of a leaf is what one writer needs of it: an overlay (packed_leaf.h) with no packed node.
// It has the leaf's header, a range of keys, the slot where that range starts, and every entry in
// the range. So a change to a key in the range is logged, and finds its leaf full, exactly as if
// the leaf were all there.
//
// Say that a leaf has the keys 10, 20 and 30. The part for 20 has that entry and starts at slot 1.
// The part for 25 has no entry, starts at slot 2, and takes inserts of any key between 20 and 30.
//
// Invariant: while a frame holds a part, nothing outside the range changes. So any copy of the leaf
// that was taken meanwhile completes it, however few of the part's changes that copy has.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "pages/guards.h"

namespace baton::tree {

// A larger entry is written only to a leaf that is all there.
inline constexpr std::size_t kLargestEntryInPart = 6 << 10;

// As pages::copy_for_peer(), but given a key, it lends only that key's part where that will serve.
std::optional<Lsn> lend_page(const pages::ReadGuard& page, const pages::OnlyKey& key,
                             std::string& lent);

// As in pages::PageFormat.
bool part_serves(const char* part, std::string_view key);
void complete_part(const char* part, char* page);

}  // namespace baton::tree
