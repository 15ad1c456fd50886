// How an insert waits for the row that has its key.
#pragma once

#include "catalog/column_set.h"
#include "catalog/write_context.h"

namespace baton::catalog {

// The row is locked before its new values are known, so a key that may change counts as changed.
txn::LockMode lock_to_assign(const Table& table, Columns assigned);

// Call when an insert into the index has met a live entry. If the entry's row has an open writer,
// that may still give the key up. So this waits for it, as PostgreSQL does, and then tries again.
// Returns whether the entry is in.
bool insert_after_holder(const WriteContext& context, const Table& table, const Index& index,
                         const txn::Entry& entry);

// As Transaction::insert() into the arbiter. But those who wait for a key's writer all wake at
// once, and would reach the row in any order. So this waits in the row's own queue.
bool insert_in_turn(const WriteContext& context, const Table& table, const Index& arbiter,
                    const txn::Entry& entry, Columns assigned);

}  // namespace baton::catalog
