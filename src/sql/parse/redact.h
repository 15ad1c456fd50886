#pragma once

#include <string>
#include <string_view>

namespace baton::sql {

// The text as it may be logged or shown to others. After the letters PASSWORD, every constant is
// left out, and so is the next word, since a statement that does not parse must give nothing away
// either. The other words stay, so that no statement can hide behind those letters. The
// constants of a statement with a subscription's CONNECTION go too.
std::string shown_text(std::string_view text, std::size_t max_bytes);

}  // namespace baton::sql
