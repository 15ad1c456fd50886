#include "sql/session/access/used_rights.h"

#include <algorithm>

#include "sql/session/access/row_security.h"

namespace baton::sql {
namespace {

using catalog::UsedRight;

bool may_hide_rows(const catalog::Need& need) {
  return need.through_view != catalog::kNoOid || need.table->row_security.enabled;
}

SqlError right_has_ended() {
  return {sqlstate::kInsufficientPrivilege,
          "permission denied for rows that the cursor read with a right that has ended"};
}

}  // namespace

UsedRights::UsedRights(const bound::Statement* own)
    : has_hidden_rows_(own != nullptr && std::ranges::any_of(own->needs, may_hide_rows)) {}

void UsedRights::add(const UsedRights& inner) {
  privileges_.insert(inner.privileges_.begin(), inner.privileges_.end());
  answers_.insert(inner.answers_.begin(), inner.answers_.end());
  definers_.insert(inner.definers_.begin(), inner.definers_.end());
  policies_.insert(inner.policies_.begin(), inner.policies_.end());
  has_hidden_rows_ |= inner.has_hidden_rows_;
}

void UsedRights::note_statement(const Identity& identity, const bound::Statement& statement,
                                const catalog::Catalog& bound_in, const catalog::Authority& role) {
  const catalog::Oid own = role.role().oid;
  for (const catalog::Oid schema : statement.named_schemas) {
    privileges_.insert({.role = own, .object = schema, .any_of = catalog::kUsage});
  }
  for (const catalog::Routine* routine : statement.routines) {
    note_call(own, routine->oid);
  }
  for (const catalog::Need& need : statement.needs) {
    const catalog::Table& table = *need.table;
    // A write is over, and a transition table only has its table's OID.
    if ((need.privilege & catalog::kSelect) == 0 || table.kind == catalog::TableKind::kSystem) {
      continue;
    }
    const auto note = [&](UsedRight::On on, catalog::ColumnPosition column) {
      privileges_.insert({own, on, table.oid, need.privilege, column, need.through_view});
    };
    for (const catalog::ColumnPosition column : need.columns) {
      note(UsedRight::On::kColumn, column);
    }
    if (need.columns.empty() && !need.only_for_columns) {
      note(UsedRight::On::kAnyColumn, 0);
    }
    if (need.through_view == catalog::kNoOid) {
      privileges_.insert({.role = own, .object = table.schema, .any_of = catalog::kUsage});
    }
    policies_.emplace(Reading{own, table.oid, need.through_view},
                      Policies(table, identity.reader_through(need.through_view, bound_in, own)));
    has_hidden_rows_ |= may_hide_rows(need);
  }
}

void UsedRights::note_definer(catalog::Oid routine, catalog::Oid owner) {
  if (former_definers_.contains(routine)) {
    throw right_has_ended();
  }
  definers_.emplace(routine, owner);
}

UsedRights::Policies::Policies(const catalog::Table& table, const catalog::Authority& reader)
    : is_free(!reader.is_bound_by_policies(table)) {
  for (const catalog::Policy& policy : table.row_security.policies) {
    if (!is_free && (policy.command == '*' || policy.command == 'r') &&
        !policy.of_old_rows.query.empty() && applies_to(policy, reader)) {
      (policy.permissive ? permissive : restrictive).insert(policy.of_old_rows.query);
    }
  }
}

bool UsedRights::Policies::show_all_of(const Policies& before) const {
  return is_free || (!before.is_free && std::ranges::includes(permissive, before.permissive) &&
                     std::ranges::includes(before.restrictive, restrictive));
}

void UsedRights::require_policies(const catalog::Catalog& newest) const {
  const catalog::Rights& rights = newest.rights();
  for (const auto& [key, before] : policies_) {
    const auto [role, oid, view] = key;
    const catalog::Table* table = newest.find_table(oid);
    if (table == nullptr || (view != catalog::kNoOid && newest.find_table(view) == nullptr)) {
      continue;
    }
    const catalog::Authority& reader =
        rights.acting(view != catalog::kNoOid ? rights.access(view).owner : role);
    if (!Policies(*table, reader).show_all_of(before)) {
      throw right_has_ended();
    }
  }
}

void UsedRights::require(const Identity& identity, const catalog::Catalog& of_cursor) {
  if (changes_seen_ == identity.changes()) [[likely]] {
    return;
  }
  const catalog::Catalog& newest = identity.newest();
  const auto is_lost = [&](const UsedRight& right) { return right.is_lost(newest); };
  const auto is_withdrawn = [&](const auto& definer) {
    const catalog::Routine* routine = newest.find_routine(definer.first);
    return routine != nullptr && (!routine->security_definer ||
                                  newest.rights().access(routine->oid).owner != definer.second);
  };
  if (std::ranges::any_of(privileges_, is_lost) || std::ranges::any_of(definers_, is_withdrawn) ||
      (has_hidden_rows_ && std::ranges::any_of(answers_, is_lost))) {
    throw right_has_ended();
  }
  require_policies(newest);
  former_definers_.clear();
  if (&of_cursor != &newest) {
    for (const catalog::Routine& routine : of_cursor.routines()) {
      const catalog::Routine* now =
          routine.security_definer ? newest.find_routine(routine.oid) : nullptr;
      if (now != nullptr && !now->security_definer) {
        former_definers_.insert(routine.oid);
      }
    }
  }
  changes_seen_ = identity.changes();
}

}  // namespace baton::sql
