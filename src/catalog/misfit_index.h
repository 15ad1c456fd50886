// An index that some rows, which are older than it, do not fit: they share a unique key, or have no
// entry since its expressions fail for them. No query reads it.
//
// Invariant: while any row has a unique key, that key's entry names one of them, so the index
// refuses every new duplicate. The others' entries lie aside, and change under that entry's lock.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/error.h"
#include "catalog/index_entries.h"
#include "txn/transaction.h"

namespace baton::catalog {

// Whether it comes from the values in a row or a definition, so that trying again cannot help.
bool is_about_data(const SqlError& error);

class MisfitIndex {
 public:
  MisfitIndex(txn::Transaction& transaction, TreeId tree)
      : transaction_(transaction), tree_(tree) {}

  // As IndexEntries::entry_of, but a row that is stored already may fail, and then has no entry.
  static std::optional<txn::Entry> entry_of(IndexEntries& entries,
                                            std::span<const types::Value> row,
                                            std::string_view row_key, Arena& arena,
                                            std::string& buffer, bool& has_failed);

  // For a build. False if the entry had to go aside.
  bool add(const txn::View& view, const txn::Entry& entry);
  // For a row that the caller has locked.
  void remove(const txn::Entry& entry);

 private:
  txn::Transaction& transaction_;
  const TreeId tree_;
};

}  // namespace baton::catalog
