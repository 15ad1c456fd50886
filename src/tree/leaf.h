// The one way to a leaf's entries for code that takes it in any form, whole or packed
// (packed_leaf.h). For either, NodeView of a guard's data gives the tree, level, count and free
// bytes.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "pages/buffer_pool.h"
#include "tree/column_run.h"
#include "tree/leaf_change.h"
#include "tree/node.h"
#include "tree/stamp.h"
#include "tree/wanted.h"

namespace baton::tree {

enum class Lookup { kFound, kAbsent, kLeafChanged };

// Copies the key's newest version out of a leaf.
Lookup copy_entry(const pages::ReadGuard& leaf, std::string_view key, Stamp& stamp,
                  std::string& value);

// What a reader needs of a leaf. A copy may have more.
struct Need {
  std::string_view lower;
  std::optional<std::string_view> upper;
  // If every writer in the leaf is below `seen_below`, only these bytes are needed, and of a stamp
  // only its flags and that it is by such a writer.
  const Wanted* wanted = nullptr;
  TxnId seen_below{};
  // If it can take the entries, it does, and the copy has none.
  ColumnRun* columns = nullptr;
};

// Makes a node with the leaf's fences. Returns false if the leaf has changed.
bool copy_needed(const pages::ReadGuard& leaf, const Need& need, PageBuffer& copy);
// The same for a packed leaf outside the pool, which must outlast any columns. Returns false if it
// is malformed.
bool copy_needed(const char* packed, const char* overlay, const Need& need, PageBuffer& copy);

// Starts bringing what a lookup will read towards the CPU, if the leaf is packed.
void prefetch_packed(const pages::ReadGuard& leaf);

struct FoundSlot {
  int slot;  // The first whose key is at least the one looked for.
  bool exists;
};

// These are for a latched leaf. Those that take the pool may wait for memory, and move the leaf.
FoundSlot find_slot(const pages::WriteGuard& leaf, std::string_view key);
Fences fences_of(const pages::WriteGuard& leaf);
// Returns the entry's payload, if it exists, and has room made for a change that adds so many
// bytes.
std::string_view reach_entry(pages::BufferPool& pool, pages::WriteGuard& leaf, FoundSlot found,
                             std::size_t more_bytes);
void apply_change(pages::BufferPool& pool, const LeafChange& change, Lsn position,
                  pages::WriteGuard& leaf);

}  // namespace baton::tree
