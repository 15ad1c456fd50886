#include "sql/session/subscriptions/source_watch.h"

#include "sql/session/subscriptions/subscriber_session.h"

namespace baton::sql::subscriptions {
namespace {

using Basis = stream::TableSource::Basis;

SqlError name_was_taken(const stream::input::Relation& remote, const std::string& column) {
  return {sqlstate::kObjectNotInPrerequisiteState,
          R"(on the publisher, another column of "{}.{}" has taken the name "{}")", remote.schema,
          remote.name, column};
}

// If not, the stream has yet to reach a change of the columns, and describes them again after it.
bool may_be_current(const stream::input::Relation& remote, const stream::ColumnNumbers& numbers) {
  return std::ranges::all_of(remote.columns,
                             [&](const auto& column) { return numbers.contains(column.name); }) &&
         std::ranges::is_sorted(remote.columns, {},
                                [&](const auto& column) { return numbers.at(column.name); });
}

}  // namespace

const stream::TableSource* SourceWatch::find(Oid table) const {
  for (const stream::TableSources* sources : {&open_, &unsaved_, &saved_}) {
    if (const auto found = sources->find(table); found != sources->end()) {
      return &found->second;
    }
  }
  return nullptr;
}

const catalog::Table* SourceWatch::trace(const catalog::Catalog& catalog,
                                         const stream::input::Relation& remote, Lsn commit) const {
  const catalog::Table* named = catalog.find_relation(remote.schema, remote.name, {}).table;
  const stream::TableSource* own = named != nullptr ? find(named->oid) : nullptr;
  if (own != nullptr && own->remote == remote.oid) {
    return named;
  }
  for (const auto& [oid, source] : saved_) {
    if (const catalog::Table* table =
            source.remote == remote.oid ? catalog.find_table(oid) : nullptr) {
      return table;
    }
  }
  return own != nullptr && commit >= own->since
             ? nullptr
             : &SubscriberSession::find_target(catalog, remote.schema, remote.name);
}

bool SourceWatch::admit(const catalog::Catalog& catalog, const catalog::Table& table,
                        const stream::input::Relation& remote, Lsn commit) {
  const stream::TableSource* known = find(table.oid);
  stream::TableSource source = known != nullptr ? *known : stream::TableSource{remote.oid};
  if (commit < source.since && source.basis == Basis::kKnown) {
    return false;
  }
  if (commit < source.since && source.basis == Basis::kAssumed) {
    source = {remote.oid, source.since, Basis::kSeen};
  }
  if (source.remote != remote.oid) {
    throw table_was_replaced(catalog, table)
        .with_hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
  }
  const stream::ColumnNumbers numbers =
      lookup_ != nullptr ? lookup_->numbers_in(remote.oid) : stream::ColumnNumbers{};
  const bool has_those_numbers = may_be_current(remote, numbers);
  for (const stream::input::Relation::Column& column : remote.columns) {
    source.feed(table, column.name);
    if (has_those_numbers && !source.identify(table, column.name, numbers.at(column.name))) {
      throw name_was_taken(remote, column.name)
          .with_hint(
              "Empty the table here, and refresh the subscription. To keep its values, refresh "
              "with copy_data = false.");
    }
  }
  if (known == nullptr || source != *known) {
    open_[table.oid] = std::move(source);
  }
  return true;
}

void SourceWatch::follow_name(const catalog::Table& table, const stream::input::Relation& remote,
                              const stream::input::ColumnName& column, Lsn commit) {
  const stream::TableSource* known = find(table.oid);
  if (known == nullptr || known->remote != remote.oid ||
      (commit < known->since && known->basis != Basis::kSeen)) {
    return;
  }
  if (!open_.try_emplace(table.oid, *known)
           .first->second.rename(table, column.old_name, column.name)) {
    throw name_was_taken(remote, column.name)
        .with_hint(
            "Drop or rename the column here, and add the new one. To keep its values, SKIP the "
            "transaction.");
  }
}

void SourceWatch::save(txn::Transaction& transaction, const catalog::Subscription& subscription) {
  for (const auto& [table, source] : unsaved_) {
    stream::write_source(transaction, subscription, table, source);
  }
  move_sources(unsaved_, saved_);
}

void SourceWatch::move_sources(stream::TableSources& from, stream::TableSources& to) {
  for (auto& [table, source] : from) {
    to[table] = std::move(source);
  }
  from.clear();
}

}  // namespace baton::sql::subscriptions
