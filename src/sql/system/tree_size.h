#pragma once

#include "txn/view.h"

namespace baton::sql::system {

struct TreeSize {
  double entries = 0;
  double bytes = 0;  // Of keys and values.
};

// An estimate from a few page reads. All zero for no tree, or one with damage at both ends.
TreeSize estimate_size(const txn::View& view, TreeId tree);

}  // namespace baton::sql::system
