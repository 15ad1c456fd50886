// Finds the tables whose existing rows should give up their wide values, and moves a few in turns
// (side_move.h). It works for at most a quarter of the time.
#pragma once

#include <atomic>
#include <cstdint>

#include "catalog/manager.h"
#include "txn/store.h"

namespace baton::catalog {

// Runs until its task is interrupted, and then throws. It rests unless the store is a primary's at
// cluster version 6 or later. `rows_moved` rises as it goes.
[[noreturn]] void keep_moving_values_apart(Manager& manager, txn::Store& store,
                                           std::atomic<std::uint64_t>& rows_moved);

}  // namespace baton::catalog
