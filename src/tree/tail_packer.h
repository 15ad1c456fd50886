// Compresses the tails of a node's entries (packed_node.h). Thread-safe.
//
// Finding good symbols takes milliseconds, so the process remembers them for the trees that it has
// lately packed most. Each stored node still carries its own copy, and is read without any other.
// Until a tree has symbols, and where they do much worse, its tails go through LZ4 together.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace baton::tree {

// The last is never stored or lent (shared_symbols.h).
enum class TailForm : std::uint8_t { kPlain, kSymbols, kLz4, kSharedSymbols };

struct PackedTails {
  TailForm form;
  std::size_t table_bytes = 0;  // The symbols, which come before the tails.
};

// `tails` is followed by eight bytes that may be read, and `ends` says where each one ends. With
// symbols, those become the ends of their codes. Replaces `out`.
PackedTails pack_tails(TreeId tree, std::string_view tails, std::span<std::uint64_t> ends,
                       std::string& out);

}  // namespace baton::tree
