// What a plan::PastScan asks of the session, which is its functions' host.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sql/exec/batch.h"
#include "sql/plan/node.h"

namespace baton::sql::exec {

// It is held for as long as this lives.
class PastSnapshot {
 public:
  virtual ~PastSnapshot() = default;
};

// By name or token.
using PastSnapshots = absl::flat_hash_map<std::string, std::shared_ptr<PastSnapshot>>;

// Imports it unless it is among those, so a name means one snapshot for as long as they are held.
std::shared_ptr<PastSnapshot> hold_past(PastSnapshots& held, std::string_view snapshot,
                                        absl::FunctionRef<std::shared_ptr<PastSnapshot>()> import);

// One table in one snapshot, which it holds too.
class PastRows : public RowSource {
 public:
  // Starts, or starts again, with values for the step's arguments. Those must last until the next.
  virtual void start(std::span<const types::Value> arguments) = 0;
};

class PastHost {
 public:
  virtual ~PastHost() = default;

  // Takes a token or a name.
  virtual std::shared_ptr<PastSnapshot> import_past(std::string_view snapshot) = 0;
  // For a node of that plan, both of which must outlive the result.
  virtual std::unique_ptr<PastRows> open_past(const plan::Plan& plan, const plan::Node& node,
                                              std::shared_ptr<PastSnapshot> snapshot) = 0;
};

}  // namespace baton::sql::exec
