#include "sql/session/subscriptions/row_finder.h"

#include "txn/scan.h"
#include "types/likeness.h"

namespace baton::sql::subscriptions {

RowFinder::RowFinder(const catalog::Catalog& catalog, const catalog::Table& table,
                     catalog::ExpressionCompiler& compiler, catalog::Columns identity,
                     catalog::Columns sent, bool is_key)
    : catalog_(catalog),
      table_(table),
      compiler_(compiler),
      identity_(identity.begin(), identity.end()),
      sent_(sent.begin(), sent.end()),
      is_key_(is_key) {}

RowFinder::Member& RowFinder::member_for(const catalog::Table& table) {
  const auto [place, is_new] = members_.try_emplace(table.oid);
  Member& member = place->second;
  if (is_new && table.partitioning) {
    member.router.emplace(table, table_, &compiler_);
    if (catalog::has_stray_rows(table) ||
        !std::ranges::all_of(member.router->columns(),
                             [&](auto column) { return catalog::contains(identity_, column); })) {
      member.router.reset();
    }
  } else if (is_new) {
    member.identity.emplace(table, catalog::positions_in(table, table_, identity_));
    member.sent.emplace(table, catalog::positions_in(table, table_, sent_));
    choose_index(table, member);
  }
  return member;
}

// A deferrable key's index may lack a row for now, and an inverted one has no whole values.
void RowFinder::choose_index(const catalog::Table& table, Member& member) const {
  const std::vector<catalog::ColumnPosition> own = catalog::positions_in(table, table_, identity_);
  std::tuple<bool, bool, std::size_t> best;
  for (const catalog::Index& index : table.indexes) {
    std::vector<catalog::ColumnPosition> prefix;
    for (const catalog::IndexPart& part : index.parts) {
      const auto place = part.column ? std::ranges::find(own, *part.column) : own.end();
      if (place == own.end() || table.columns[*place].postponed) {
        break;
      }
      prefix.push_back(identity_[place - own.begin()]);
    }
    const bool is_whole_key = index.unique && prefix.size() == index.parts.size();
    const std::tuple merit(is_whole_key, is_whole_key && index.is_primary(), prefix.size());
    if (merit > best && index.readable && !index.is_partial() && !index.is_deferrable() &&
        !index.is_inverted()) {
      best = merit;
      member.index = &index;
      member.prefix = std::move(prefix);
      member.is_whole_key = is_whole_key;
    }
  }
}

RowFinder::Match RowFinder::find(const catalog::WriteContext& context, Row row) {
  match_ = {};
  find_in(context, table_, row);
  return match_;
}

bool RowFinder::find_in(const catalog::WriteContext& context, const catalog::Table& table,
                        Row row) {
  Member& member = member_for(table);
  if (!table.partitioning) {
    return find_in_leaf(context, table, member, row);
  }
  return std::ranges::any_of(member.router ? std::vector{member.router->find(row, context.arena)}
                                           : catalog::partitions_of(table),
                             [&](catalog::Oid partition) {
                               return partition != catalog::kNoOid &&
                                      find_in(context, catalog_.table(partition), row);
                             });
}

bool RowFinder::take_candidate(const catalog::Table& holder) {
  match_ = {&holder, match_.holder != nullptr};
  found_key_.swap(key_);
  found_value_.swap(value_);
  return match_.is_ambiguous || !is_key_;
}

bool RowFinder::find_in_leaf(const catalog::WriteContext& context, const catalog::Table& table,
                             Member& member, Row row) {
  constexpr std::size_t kBatch = 16;
  values_.clear();
  for (const catalog::ColumnPosition column : member.prefix) {
    values_.push_back(row[column]);
  }
  const bool has_null = std::ranges::any_of(values_, &types::Value::is_null);
  const bool has_rows = member.index == nullptr || member.index->is_primary();
  if (has_rows && has_null) {
    return false;
  }
  if (has_rows && member.index != nullptr && member.is_whole_key) [[likely]] {
    key_.clear();
    catalog::append_key(*member.index, values_, key_);
    return context.view.of(table.tree).read(key_, value_) && take_candidate(table);
  }
  txn::Scan scan(
      context.view.of(has_rows ? table.tree : member.index->tree),
      member.index != nullptr ? ranges_.build(*member.index, values_, {}, {}) : txn::KeyRange(),
      txn::Direction::kForward);
  for (auto entries = scan.next(kBatch); !entries.empty(); entries = scan.next(kBatch)) {
    for (const txn::Entry& entry : entries) {
      key_ = has_rows ? entry.key : catalog::row_key_of(*member.index, entry);
      value_ = entry.value;
      if ((has_rows || context.view.of(table.tree).read(key_, value_)) &&
          ((member.is_whole_key && !has_null) || matches(context, member, row)) &&
          take_candidate(table)) {
        return true;
      }
    }
  }
  return false;
}

bool RowFinder::matches(const catalog::WriteContext& context, Member& member, Row row) {
  candidate_.reset();
  values_.resize(identity_.size());
  member.identity->read({key_, value_}, context.view, candidate_, values_.data());
  for (std::size_t i = 0; i < identity_.size(); ++i) {
    const catalog::Column& column = table_.columns[identity_[i]];
    if (!types::are_alike(values_[i], row[identity_[i]], column.type.id, context.printing)) {
      return false;
    }
  }
  return true;
}

void RowFinder::read_found(const catalog::WriteContext& context, const catalog::Table& holder,
                           types::Value* sent) {
  member_for(holder).sent->read(found(), context.view, context.arena, sent);
}

}  // namespace baton::sql::subscriptions
