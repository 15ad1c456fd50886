// Sorts records by the bytes of their keys, spilling sorted runs to disk when the workspace refuses
// more memory. Equal keys come out in no particular order. Not thread-safe. Includes yield points.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string_view>

#include "sql/exec/workspace.h"
#include "txn/types.h"

namespace baton::sql::exec {

class Sorter {
 public:
  // If only the first `keep` records matter, it drops others early, and may still give more.
  // It is one of `parts` sorters that together take no more memory than a lone one may.
  explicit Sorter(Workspace& workspace, std::optional<std::size_t> keep = std::nullopt,
                  std::size_t parts = 1);
  ~Sorter();

  void add(std::string_view key, std::string_view value);

  // A record such that enough of those added so far come no later. Valid until the next add().
  std::optional<txn::Entry> cutoff() const;

  // Call once, after the last add().
  void finish();

  // The entry is valid until the next call.
  std::optional<txn::Entry> next();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace baton::sql::exec
