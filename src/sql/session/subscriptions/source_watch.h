// Stops a subscription where a name on the publisher has passed to another table or column, while
// the subscriber still has the rows or values of the one that had it. Not thread-safe.
#pragma once

#include "catalog/catalog.h"
#include "stream/pginput.h"
#include "stream/remote_tables.h"

namespace baton::sql::subscriptions {

class SourceWatch {
 public:
  // `lookup` is for a publisher that does not tell of its columns' names.
  SourceWatch(stream::TableSources saved, stream::ColumnLookup* lookup)
      : saved_(std::move(saved)), lookup_(lookup) {}

  // For a change from before the tables were last listed, whose name may have moved since. Gives
  // the table that its rows have gone to, or null if none follows them.
  const catalog::Table* trace(const catalog::Catalog& catalog,
                              const stream::input::Relation& remote, Lsn commit) const;
  // Call before a change is applied. Throws 55000 if it is of another table or column than the last
  // were. Returns whether that settles it for later changes under the same two descriptions.
  bool admit(const catalog::Catalog& catalog, const catalog::Table& table,
             const stream::input::Relation& remote, Lsn commit);
  // Throws 55000 if the table has another column's values under that name.
  void follow_name(const catalog::Table& table, const stream::input::Relation& remote,
                   const stream::input::ColumnName& column, Lsn commit);

  // Of the publisher's. One that does not end leaves nothing to save.
  void end_transaction() { move_sources(open_, unsaved_); }
  void rest() {
    if (lookup_ != nullptr) {
      lookup_->hang_up_if_idle();
    }
  }
  void save(txn::Transaction& transaction, const catalog::Subscription& subscription);

 private:
  static void move_sources(stream::TableSources& from, stream::TableSources& to);
  const stream::TableSource* find(catalog::Oid table) const;

  stream::TableSources saved_;
  stream::TableSources unsaved_;
  stream::TableSources open_;
  stream::ColumnLookup* const lookup_;
};

}  // namespace baton::sql::subscriptions
