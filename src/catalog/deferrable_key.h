// A unique constraint that a transaction may break for a while.
//
// Its index is stored as any unique one. An entry whose key is taken is set aside under that key
// followed by its row's, where a search for the key still finds it. The check moves it to its
// proper key or fails, so no such entry is ever committed, and rows that never clash cost nothing.
#pragma once

#include "catalog/catalog.h"
#include "catalog/write_context.h"

namespace baton::catalog {

class DeferrableKey {
 public:
  DeferrableKey(const WriteContext& context, const Table& table, const Index& index)
      : context_(context), table_(table), index_(index) {}

  // Also queues its check: for the commit if the key is deferred, and otherwise in `immediate`.
  void set_aside(const txn::Entry& entry, std::uint64_t turn, KeyQueue& immediate) const;
  // False if the entry had not been set aside.
  bool erase_aside(const txn::Entry& entry) const;
  // Runs queued checks. Throws 23505.
  void verify(const Catalog& catalog, KeyQueue& queued, std::uint64_t last_turn) const;

 private:
  const WriteContext& context_;
  const Table& table_;
  const Index& index_;
};

// Whether an entry with this key lies aside. Then the view's own transaction has written its row.
bool is_set_aside(const txn::View& view, const Index& index, std::string_view key);

}  // namespace baton::catalog
