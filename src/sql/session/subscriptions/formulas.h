// A generated column's values are not sent, so each side must compute the same ones.
#pragma once

#include "catalog/catalog.h"
#include "stream/remote_tables.h"

namespace baton::sql::subscriptions {

// The generated columns that the namesakes of some tables have on the publisher.
class PublishersFormulas {
 public:
  // The catalog must outlive it.
  PublishersFormulas(stream::Publisher& publisher, const catalog::Catalog& catalog,
                     const std::vector<catalog::Oid>& tables);

  // Null if the column is missing there, or plain.
  const std::string* find(const catalog::Table& table, const std::string& column) const;
  // The reason for a doubt if a column here would get other values, or else nothing. `sent` has
  // fed only the columns that are published.
  std::string find_doubt(const catalog::Table& table, const stream::TableSource& sent) const;

 private:
  const catalog::Catalog& catalog_;
  stream::Formulas formulas_;
};

}  // namespace baton::sql::subscriptions
