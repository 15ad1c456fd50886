#pragma once

#include "base/arena.h"
#include "catalog/session.h"
#include "txn/view.h"
#include "types/context.h"

namespace baton::catalog {

class ActionOwners;

// Sees each inserted or updated row as its triggers have left it, before any constraint does, and
// throws to refuse it. The row is in the positions of the table or partition that is to hold it.
class RowAdmission {
 public:
  virtual ~RowAdmission() = default;
  virtual void admit(const Table& holder, std::span<const types::Value> row, Arena& arena) = 0;
};

// The statement that a row is written for.
struct WriteContext {
  txn::Transaction& transaction() const { return session.transaction(); }

  Session& session;
  const txn::View& view;
  Arena& arena;                    // Scratch. It may be reset between rows.
  const types::Context& printing;  // For the values in error messages.
  bool keeps_generated = false;    // New rows bring the values of their generated columns.
  bool as_stored = false;          // A generated value that cannot be computed is NULL.
  RowAdmission* admission = nullptr;
  const ActionOwners* action = nullptr;  // If it is a foreign key's.
  bool moves_row = false;  // An erase or an insert is half of an update across partitions.
};

}  // namespace baton::catalog
