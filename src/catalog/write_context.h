#pragma once

#include "base/arena.h"
#include "catalog/session.h"
#include "txn/view.h"
#include "types/context.h"

namespace baton::catalog {

// The statement that a row is written for.
struct WriteContext {
  txn::Transaction& transaction() const { return session.transaction(); }

  Session& session;
  const txn::View& view;
  Arena& arena;                    // Scratch. It may be reset between rows.
  const types::Context& printing;  // For the values in error messages.
  bool keeps_generated = false;    // New rows bring the values of their generated columns.
  bool as_stored = false;          // A generated value that cannot be computed is NULL.
};

}  // namespace baton::catalog
