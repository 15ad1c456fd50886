// Fetches the rows that a pipeline is about to change, before its first statement runs.
//
// On a node that borrows its pages, a miss is a round trip. A payment that met one after locking a
// hot account would hold up every other payment to that account for that long. This only fills the
// cache: it takes no snapshot and no lock, and a wrong guess changes no answer.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "sql/plan/node.h"
#include "txn/store.h"

namespace baton::sql {

class Foresight {
 public:
  // Notes each key that the plan looks up by these parameters, up to a limit.
  void add(const plan::Node& node, std::span<const types::Value> parameters);
  // Waits for their leaves, and forgets them. Throws SqlError if one is not to be had.
  void fetch(txn::Store& store);

 private:
  std::map<TreeId, std::vector<std::string>> keys_;
  std::size_t count_ = 0;
};

}  // namespace baton::sql
