// What the operators of a fragment know of the parallel run that they are in. Each core that takes
// part has a lane: its own copy of the fragment's operators, and its own State.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "runtime/sync.h"
#include "sql/plan/node.h"

namespace baton::sql::exec {

class ExchangedRows;
class JoinFilters;
struct State;

struct Piece {
  plan::PieceSource source;
  // Of a scan.
  std::string lower;
  std::optional<std::string> upper;
  // Of an Exchange.
  std::size_t first_part = 0;
  std::size_t end_part = 0;
};

// Shared by all the lanes under one Gather.
struct Team {
  State& owner;          // The Gather's. Lanes use it only for subqueries that run once.
  runtime::Mutex mutex;  // Guards `owner` while pieces run.
  absl::flat_hash_map<const plan::Node*, const ExchangedRows*> exchanges;
  absl::flat_hash_map<const plan::Node*, const JoinFilters*> joins;  // Built from an Exchange.
};

}  // namespace baton::sql::exec
