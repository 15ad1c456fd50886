// An exported snapshot as text. It holds the whole snapshot, so any node of the cluster can import
// it without asking the exporter, and a code that only those nodes can make. Their key is made
// with the data and kept in it, so no other store has it, however it is configured.
#pragma once

#include <string>
#include <string_view>

#include "base/clock.h"
#include "tree/page_change.h"
#include "txn/snapshot.h"

namespace baton::txn {

class Store;

inline constexpr TreeId kTokenKeyTree{4};

// Puts a random key in the root of kTokenKeyTree, which is empty.
void make_token_key(tree::PageChange& change, tree::PageChange::Page root);

// Makes the store another cluster's, to which no earlier token belongs. For a primary.
void replace_token_key(Store& store);

// The same on every node of one cluster, and on no other. It gives nothing of the key away.
std::uint64_t cluster_number(tree::Forest& forest);

// How a token came to be. One from before cluster version 7 has none, which reads as all zero.
struct TokenOrigin {
  bool is_lasting = false;       // It is of a kept snapshot, or of the history.
  std::uint32_t owner = 0;       // The role that kept it.
  std::int64_t exported_at = 0;  // Of any other, in microseconds since 1970.
};

// Its origin is an export, just now.
std::string make_token(tree::Forest& forest, const Snapshot& snapshot);

// These throw 22023 for a token that is mangled or from another cluster. They never wait.
TokenOrigin origin_of(tree::Forest& forest, std::string_view token);
std::string with_origin(tree::Forest& forest, std::string_view token, const TokenOrigin& origin);
Snapshot snapshot_of(tree::Forest& forest, std::string_view token);

// Throws 22023 for a token that is mangled, from another cluster, or from log that was given up.
// Waits for this node to have the log that would show that, for 30 s at most, and then throws
// 55000.
Snapshot read_token(tree::Forest& forest, std::string_view token, Deadline deadline = kNever);

// Whether it starts as every token does, and no snapshot's name may.
bool looks_like_token(std::string_view text);
// Whether a sound token is this cluster's.
bool is_own_token(tree::Forest& forest, std::string_view token);
// 22023.
SqlError invalid_token(std::string detail);

}  // namespace baton::txn
