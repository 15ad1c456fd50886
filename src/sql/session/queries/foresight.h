// Fetches the rows that a pipeline is about to change, before its first statement runs.
//
// A miss takes a read, or a round trip to a page server. A payment that met one after locking a hot
// account would hold up every other payment to that account for that long. This only fills the
// cache: it takes no snapshot and no lock, and a wrong guess changes no answer.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "sql/session/queries/plan_cache.h"
#include "txn/store.h"

namespace baton::sql {

class Foresight {
 public:
  // Call once for each request. It is worth its cost only on a primary that is missing pages.
  bool is_wanted(const txn::Store& store);
  // Notes each key that the plan looks up or inserts by its parameters, up to a limit.
  using ReadParameter = absl::FunctionRef<types::Value(std::size_t position)>;
  void add(PlannedQuery& planned, ReadParameter read);
  // Waits for their leaves. One that is not to be had is left to the statement that needs it, so
  // this throws only an interrupt. It may be repeated, if a long wait has let them be evicted.
  void fetch(txn::Store& store) const;
  // Call when the request has ended.
  void forget() { keys_.clear(); }
  bool is_empty() const { return keys_.empty(); }

 private:
  std::vector<txn::KeyInTree> keys_;
  std::uint64_t misses_seen_ = 0;
  int requests_left_ = 0;  // Before it stops, if there is no further miss.
};

}  // namespace baton::sql
