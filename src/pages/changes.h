// A list of changes to one page, oldest first: each is its log position, then its sized bytes. A
// frame keeps such a list, and so does the page store, so that a few changes need no page written.
//
// Invariant: a list has every change that follows the page it is kept beside, with no gap. It may
// also have older ones, and the same one twice, as after recovery. Their positions tell.
#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "pages/page.h"
#include "pages/page_format.h"

namespace baton::pages {

inline void add_change(Lsn position, std::string_view change, std::string& list) {
  ByteWriter(list).varint(position).sized(change);
}

inline Lsn last_position(std::string_view list) {
  Lsn last{};
  for (ByteReader from(list); !from.done(); from.sized()) {
    last = std::max(last, from.varint<Lsn>());
  }
  return last;
}

// Returns false, part of the way through, once `apply` has.
template <typename Apply>
bool apply_changes_while(std::string_view list, char* page, const Apply& apply) {
  for (ByteReader from(list); !from.done();) {
    const auto position = from.varint<Lsn>();
    const std::string_view change = from.sized();
    if (page_lsn(page) < position) {
      if (!apply(change)) {
        return false;
      }
      store(page, position);
    }
  }
  return true;
}

inline void apply_changes(const PageFormat* format, std::string_view list, char* page) {
  apply_changes_while(list, page, [&](std::string_view change) {
    format->apply(change, page);
    return true;
  });
}

}  // namespace baton::pages
