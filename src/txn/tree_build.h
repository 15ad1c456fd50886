// Fills a new tree page by page, in ranges of keys that can be filled side by side. Any view that
// can reach the tree sees its entries, and a rollback frees it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "txn/private_tree.h"
#include "txn/transaction.h"

namespace baton::txn {

class TreeBuild {
 public:
  // Each cut is the least key of the next range. They rise strictly, and none is empty or too long.
  TreeBuild(Transaction& transaction, std::vector<std::string> cuts,
            TreeKind kind = TreeKind::kLogged);

  // For a tree that will not be written to. Its leaves stay in the pool as they were packed for the
  // log, and so are not packed again for the disk. Those that are much read get unpacked.
  void keep_packed() { keeps_packed_ = true; }
  // Adds a range, before the last one is filled and while none is being filled.
  void add_cut(std::string cut);
  // Once for each range, on any fiber. The keys rise strictly, and an entry must stay valid until
  // the next call.
  void fill(std::size_t range, absl::FunctionRef<std::optional<Entry>()> next);
  TreeId finish();

 private:
  Transaction& transaction_;
  Core& core_;
  const TreeId tree_;
  const TxnId writer_;
  bool keeps_packed_ = false;
  std::vector<std::string> cuts_;
  std::vector<PrivateTree::Run> private_runs_;
};

}  // namespace baton::txn
