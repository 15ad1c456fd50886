// A node as formats 2 and 3 stored it. Such a page is read whole, and is in today's form
// (packed_node.h) once it is next written.
//
//   header, fences   as they are
//   columns          each entry's two lengths, then the first bytes of its key and payload, one
//                    column for each byte
//   tails            the rest of each entry, together, compressed with LZ4
#pragma once

#include <string_view>

namespace baton::tree {

bool unpack_format_3_node(std::string_view packed, char* page);

}  // namespace baton::tree
