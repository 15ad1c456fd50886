// Which of the catalog's rows each recent transaction wrote, so that a catalog is brought up to
// date without reading the rest. The notes are rows of txn::kCatalogTree, so every node has them,
// and they are undone with the changes.
//
//   key:    kChangeNotesKey, the writer's ID and the row's key, all big-endian
//
// Old notes are erased. One with no writer then holds the greatest ID that has lost any.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "txn/snapshot.h"
#include "txn/transaction.h"

namespace baton::catalog {

inline constexpr std::uint64_t kChangeNotesKey = std::uint64_t{2} << 32;
inline constexpr std::size_t kKeptChangeNotes = 256;

void add_change_note(txn::Transaction& transaction, std::uint64_t key);

// Keeps at least kKeptChangeNotes. It does nothing while another transaction is at it.
void erase_old_change_notes(txn::Transaction& transaction);

// The keys of the rows that the view may see otherwise than `earlier` did, with repeats. Nothing if
// the notes do not go back that far.
std::optional<std::vector<std::uint64_t>> keys_changed_since(const txn::Snapshot& earlier,
                                                             const txn::View& view);

}  // namespace baton::catalog
