// Changes to an index that is still being built concurrently. Such an index may lack a row's entry,
// and may hold stale ones, for rows that changed before writers began to keep it.
//
// An entry is judged stale under its own lock, from the newest version of its row. A writer that is
// about to make it right again has yet to put it, and will wait for that lock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "catalog/index_entries.h"
#include "txn/transaction.h"

namespace baton::catalog {

class UnfinishedIndex {
 public:
  UnfinishedIndex(txn::Transaction& transaction, const Table& table, IndexEntries& entries);

  // These two are for a row that the caller has locked. False if another row has the unique key.
  [[nodiscard]] bool put(const txn::Entry& entry);
  void remove(const txn::Entry& entry);

  void remove_if_stale(std::string_view key);

 private:
  bool lock(std::string_view key);  // Sets found_.
  bool is_stale(const txn::Entry& entry);
  void erase(std::string_view key);

  txn::Transaction& transaction_;
  const Table& table_;
  IndexEntries& entries_;
  const TreeId tree_;
  const txn::View view_;
  std::string found_;
  // The last row that an entry was judged by. It may have thousands more.
  struct JudgedRow {
    std::string key;
    std::string stored;  // Joined, since a change to its side entry leaves the row as it was.
    absl::flat_hash_map<std::string, std::string> entries;
  };
  std::optional<JudgedRow> judged_;
};

}  // namespace baton::catalog
