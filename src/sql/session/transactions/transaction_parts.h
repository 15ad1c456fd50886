// The state of a session that follows its transactions. Each part is listed once, and so takes part
// in every savepoint, every rollback to one, and every transaction's end.
#pragma once

#include <optional>
#include <tuple>
#include <utility>

#include "catalog/session.h"
#include "sql/session/queries/portal.h"
#include "sql/session/routines/triggers.h"
#include "sql/session/settings/setting_scopes.h"
#include "sql/session/transactions/notifications.h"
#include "stream/slot_user.h"
#include "txn/transaction.h"

namespace baton::sql {

template <typename T>
concept TransactionPart = requires(T part, bool committed) {
  part.rollback_to(part.mark());
  part.end_transaction(committed);  // After the commit or rollback of the rows.
};

template <TransactionPart... Part>
class PartList {
 public:
  using Mark = std::tuple<decltype(std::declval<Part>().mark())...>;

  explicit PartList(Part... parts) : parts_(std::forward<Part>(parts)...) {}

  Mark mark() {
    return std::apply([](auto&... part) { return Mark(part.mark()...); }, parts_);
  }
  void rollback_to(const Mark& mark) {
    [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      (std::get<kIndex>(parts_).rollback_to(std::get<kIndex>(mark)), ...);
    }(std::index_sequence_for<Part...>());
  }
  void end_transaction(bool committed) {
    std::apply([&](auto&... part) { (part.end_transaction(committed), ...); }, parts_);
  }

 private:
  std::tuple<Part...> parts_;
};

struct RowsAndLocks {
  struct Mark {
    txn::Savepoint savepoint;
    std::optional<txn::Rollback> whose =
        txn::Rollback::kUser;  // None leaves the rows to its maker.
  };
  Mark mark() { return {transaction.savepoint()}; }
  void rollback_to(const Mark& mark) {
    if (mark.whose) {
      transaction.rollback_to(mark.savepoint, *mark.whose);
    }
  }
  void end_transaction(bool /*committed*/) {}

  txn::Transaction& transaction;
};

struct ShapesAndChecks {
  catalog::DeferredChecks::Mark mark() { return catalogs.deferred().mark(); }
  void rollback_to(const catalog::DeferredChecks::Mark& mark) {
    catalogs.rolled_back_to_savepoint();
    catalogs.deferred().rollback_to(mark);
  }
  void end_transaction(bool /*committed*/) { catalogs.end_transaction(); }

  catalog::Session& catalogs;
};

// In the order of undoing. Portals come first, since their views must end before rows are restored.
using TransactionParts = PartList<Portals&, RowsAndLocks, ShapesAndChecks, routines::Triggers&,
                                  Notifications&, SettingScopes&, stream::SlotUser&>;

}  // namespace baton::sql
