// A node as it is stored and lent. It knows no schema: it only finds that the same byte of each
// entry tends to be alike.
//
//   header, fences   as they are
//   columns          each entry's two lengths, then the first bytes of its key and payload, one
//                    column for each byte (byte_columns.h)
//   tails            the rest of each entry, together, compressed with LZ4
//
// So a shared prefix, a stamp that was never changed and the high bytes of a number cost nothing
// for each entry. Slots and the gaps between cells are not stored.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace baton::tree {

// As in pages::PageFormat. The entries keep their slots, and their cells come back in key order.
std::size_t pack_node(const char* page, std::span<char> out);
bool unpack_node(std::string_view packed, char* page);

}  // namespace baton::tree
