// A page on its way to another node, with a checksum. One that is packed in the lender's pool goes
// as it is, with its overlay, and can stay so in the borrower's. Any other is packed as for the
// disk.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "pages/forms.h"
#include "pages/guards.h"

namespace baton::pages {

// Replaces `lent`, and gives the page's log position. Gives nothing if the page has changed.
std::optional<Lsn> copy_for_peer(const PageFormat* format, const ReadGuard& page,
                                 std::string& lent);

// A loan's wish for the part that serves a key, which no excerpt's wish is like. The lender may
// give the page all the same.
std::string wish_for_part(std::string_view key);
OnlyKey key_wished_by(std::string_view wish);
// Replaces `lent`.
void copy_part_for_peer(PageId page, std::string_view part, std::string& lent);

// Whether it is of a page that no record has changed, as far as the lender knows.
bool is_lent_blank(std::string_view lent);
// As Forms::fill(). Returns false if it was damaged on the way.
bool fill_from_peer(Forms& forms, Frame& frame, PageId page, std::string_view lent, Form form);
// The same for a whole page, outside the pool.
bool unpack_from_peer(const PageFormat& format, PageId page, std::string_view lent, char* whole);

}  // namespace baton::pages
