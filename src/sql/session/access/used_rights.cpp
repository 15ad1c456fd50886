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
  for (const auto& [reading, policies] : inner.policies_) {
    note_policies(reading, policies.security, policies.allowances);
  }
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
    std::vector<bool> allowances;
    if (table.row_security.enabled) {
      add_policy_allowances(
          table, identity.reader_through(need.through_view, bound_in, role.role().oid), allowances);
    }
    note_policies({own, table.oid, need.through_view}, table.row_security, allowances);
    has_hidden_rows_ |= may_hide_rows(need);
  }
}

void UsedRights::note_definer(catalog::Oid routine, catalog::Oid owner) {
  if (former_definers_.contains(routine)) {
    throw right_has_ended();
  }
  definers_.emplace(routine, owner);
}

void UsedRights::note_policies(const Reading& reading, const catalog::RowSecurity& security,
                               const std::vector<bool>& allowances) {
  const auto [first, end] = policies_.equal_range(reading);
  if (std::none_of(first, end, [&](const auto& entry) {
        return entry.second.allowances == allowances && entry.second.security == security;
      })) {
    policies_.emplace(reading, Policies{security, allowances});
  }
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
    if (reader.is_bound_by_policies(*table)) {
      if (table->row_security != before.security) {
        throw right_has_ended();
      }
      std::vector<bool> now;
      add_policy_allowances(*table, reader, now);
      require_no_fewer_allowances(before.allowances, now);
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
