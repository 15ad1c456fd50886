// The list of trees to free, itself a tree of versioned entries, so that commit and rollback decide
// a tree's fate as they do a row's. A live entry whose writer is below the floor frees its tree.
//
// Dropping a tree inserts an entry. Creating one makes an entry with the root page and then deletes
// it, so a rollback brings the entry back. Counters come and go in the same way.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <set>
#include <span>
#include <string>

#include "tree/forest.h"

namespace baton::txn {

inline constexpr TreeId kGraveyardTree{3};

// Keys sort by transaction. `serial` tells one transaction's entries apart.
std::string grave_key(TxnId writer, std::uint64_t serial);
std::string grave_value(TreeId tree, std::uint64_t bytes);

// Allocates a root together with its entry.
TreeId plant_with_grave(tree::Forest& forest, TxnId writer, std::string_view key);

std::string counter_grave_value(std::string_view counter);
void dig_counter_grave(tree::Forest& forest, TxnId writer, std::string_view key,
                       std::string_view counter);

// Gives one of the writer's versions a second copy (undo_debts.h), and the copies a grave.
void copy_version(tree::Forest& forest, TxnId writer, tree::VersionAddress address,
                  std::string_view bytes);

// Whether their entries are live or not.
std::set<TreeId> trees_with_graves(tree::Forest& forest);

// Frees about `most_pages` of the trees whose entries are below the floor, and returns whether it
// stopped for that reason. The `stranded` are below the floor without having finished.
bool free_dead_trees(tree::Forest& forest, TxnId floor, std::span<const TxnId> stranded,
                     std::int64_t most_pages);

// Visits the trees that wait to be freed, in the order of the transactions that dropped them. It
// stops at a damaged page of the list.
void for_each_drop(tree::Forest& forest,
                   absl::FunctionRef<void(TxnId writer, std::uint64_t bytes)> visit);

}  // namespace baton::txn
