// How a replaced version joins its entry's chain: as a plain delta, an anchor or a base.
//
// Invariant: a base, and any anchor that a link leads to, gives its value when it is applied to any
// later value of the entry that can reach it. So a change outside the margins starts a new base,
// and that links to nothing.
#pragma once

#include <string>
#include <string_view>

#include "tree/version_store.h"

namespace baton::tree {

// A transaction's place in the version store, and buffers that it reuses.
struct WriteContext {
  unsigned lane = 0;
  // Versions by writers below it are visible to all, so their chains are cut.
  TxnId floor{};
  // The floor, or less while a stranded transaction's rows need their versions (Stamp::settle).
  TxnId may_settle_below{};
  // An old snapshot is holding the floor back, so every changed row should have a base.
  bool floor_is_old = false;
  // How many versions that writer has put on the placed shelf.
  TxnId placer{};
  unsigned placed = 0;
  std::uint64_t deleted_bytes = 0;  // The sum of the versions', until the writer resets it.
  std::string delta, version, change, record;
};

struct Replacement {
  Stamp old_stamp;
  std::string_view old_value;
  std::string_view new_value;
};

// Fills in what `version` replaced, with its delta in the context's buffer. Sets the new stamp's
// depth and, if the version is a base, its margins.
void extend_chain(const VersionStore& versions, const Replacement& change, WriteContext& context,
                  Stamp& stamp, Version& version);

// All but a transaction's first change to an entry go on the recent shelf, so that undoing that
// shelf before the others undoes each entry's changes in order.
VersionStore::Shelf choose_shelf(const Version& version, WriteContext& context);

}  // namespace baton::tree
