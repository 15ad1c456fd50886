// Stops a subscription where a name on the publisher has passed to another table or column, while
// the subscriber still has the rows or values of the one that had it. Not thread-safe.
#pragma once

#include "catalog/catalog.h"
#include "stream/pginput.h"
#include "stream/progress.h"

namespace baton::sql::subscriptions {

class SourceWatch {
 public:
  explicit SourceWatch(stream::TableSources saved) : saved_(std::move(saved)) {}

  // For a change from before the tables were last listed, whose name may have moved since. Gives
  // the table that its rows have gone to, or null if none follows them.
  const catalog::Table* trace(const catalog::Catalog& catalog,
                              const stream::input::Relation& remote, Lsn commit) const;
  // Call before a change is applied. Throws 55000 if it is of another table than the last were.
  // Returns whether that settles it for later changes under the same two descriptions.
  bool admit(const catalog::Catalog& catalog, const catalog::Table& table,
             const stream::input::Relation& remote, Lsn commit);
  // Throws 55000 if the table has another column's values under that name.
  void follow_name(const catalog::Table& table, const stream::input::Relation& remote,
                   const stream::input::ColumnName& column, Lsn commit);

  // Of the publisher's. One that does not end leaves nothing to save.
  void end_transaction() { move_sources(open_, unsaved_); }
  void save(txn::Transaction& transaction, const catalog::Subscription& subscription);

 private:
  static void move_sources(stream::TableSources& from, stream::TableSources& to);
  const stream::TableSource* find(catalog::Oid table) const;

  stream::TableSources saved_;
  stream::TableSources unsaved_;
  stream::TableSources open_;
};

}  // namespace baton::sql::subscriptions
