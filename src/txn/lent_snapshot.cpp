#include "txn/lent_snapshot.h"

#include "txn/core.h"
#include "txn/store.h"
#include "txn/token.h"

namespace baton::txn {

std::optional<std::string> lend_snapshot(const Transaction& transaction, const View& view) {
  Store& store = transaction.store();
  if (transaction.id() != TxnId{} || transaction.validates_reads() ||
      view.position() > store.published()) {
    return std::nullopt;
  }
  return make_token(store.core().forest, view.snapshot());
}

}  // namespace baton::txn
