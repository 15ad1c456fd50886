// Which of the publisher's columns each of ours has its values from (stream::TableSource). A Baton
// publisher tells of every new name, and PostgreSQL's columns are known by their numbers.
#pragma once

#include "sql/session/subscriptions/counterparts.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/pginput.h"

namespace baton::sql::subscriptions {

// For Fingerprint::usurpers.
std::map<catalog::ColumnPosition, std::string> find_usurpers(const catalog::Table& table,
                                                             const stream::TableSource& source);

// These throw 55000 if a name has passed to another column on one side only, and Doubt if a column
// would be computed otherwise here.
class ColumnSources {
 public:
  // A table may have no fingerprint yet.
  ColumnSources(SubscriberSession& session, const catalog::Catalog& catalog,
                const catalog::Table& table, stream::TableSource& source, Fingerprint* fingerprint)
      : session_(session),
        catalog_(catalog),
        table_(table),
        source_(source),
        fingerprint_(fingerprint) {}

  // For a change with such a column, whose number is zero if it is not known.
  void admit(const std::string& name, std::uint16_t number, bool goes_by_number);
  // For a change with only those columns.
  void require_rest_computed(const stream::input::Relation& remote);
  // For a row that has been inserted with only those columns.
  void note_defaults(const stream::input::Relation& remote, std::span<const types::Value> row);
  void follow_name(const stream::input::ColumnName& column);
  // For a marker of a column that has been added there.
  void follow_addition(const catalog::SourceChange& change);
  // Call when the table may have changed here. A conversion that depends on the session, as on its
  // time zone, makes it unproven.
  void follow_own_types();
  // The same for a column that has taken the name under which another was fed.
  void follow_own_names();
  // Gives new columns here their namesakes in the fingerprint, which the stream has reached.
  void match_new_columns(bool goes_by_number);
  // For a PostgreSQL table whose columns have changed, once the stream has passed that.
  void require_same_numbers() const;

 private:
  // Only for a table that has a fingerprint.
  Fingerprint& kept() const;
  SqlError name_was_taken(const std::string& column) const;
  void judge_default(catalog::ColumnPosition position,
                     const std::optional<std::string>& in_old_rows);

  SubscriberSession& session_;
  const catalog::Catalog& catalog_;
  const catalog::Table& table_;
  stream::TableSource& source_;
  Fingerprint* const fingerprint_;
};

}  // namespace baton::sql::subscriptions
