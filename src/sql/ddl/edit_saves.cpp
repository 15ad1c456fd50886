// How an Edit saves and erases shapes, with the rules that every new shape must pass.
#include <algorithm>

#include "catalog/shape_rows.h"
#include "sql/bind/corrections.h"
#include "sql/ddl/changed_meanings.h"
#include "sql/ddl/edit.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/field_users.h"
#include "sql/ddl/nesting.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/source_changes.h"

namespace baton::sql::ddl {
namespace {

// A table that has nothing to upgrade takes the newest format with its next change. So what this
// release adds to it is never taken for an earlier one's.
void raise_format(Table& table, const catalog::Catalog& before, std::uint32_t newest) {
  const Table* old = before.find_table(table.oid);
  const bool waits = old != nullptr && old->format < newest &&
                     (newest > 5 ? is_outdated(*old, before)
                                 : is_outdated_for_previous_release(*old, before) ||
                                       !has_rows_in_place(*old, before));
  table.format = std::max(table.format, waits ? old->format : newest);
}

}  // namespace

void Edit::save(Table& table) {
  if (is_temporary() && !table.is_temporary()) {
    throw Outdated(table.name);  // It has just come to hide the temporary one of that name.
  }
  if (context_.require_unused) {
    context_.require_unused(table);
  }
  require_shallow_nesting(*catalog(), table);
  rely_on_objects(*this, table);
  keep_streams_right(*this, table);
  require_policies_hold(*catalog(), table);
  require_fields_hold(*catalog(), table);
  if (table.revision == 0) {
    create_access(*this, table);
  }
  if (table.kind == TableKind::kView && !table.is_temporary()) {
    const CatalogPtr before = catalog();
    const Table* old = before->find_table(table.oid);
    if (old == nullptr || std::tie(old->name, old->schema, old->view_sql) !=
                              std::tie(table.name, table.schema, table.view_sql)) {
      will_change_meaning(table);
      if (old != nullptr && old->name != table.name) {
        will_change_meaning(*old);
      }
    }
  }
  raise_format(table, *catalog(), catalog::newest_shape_format(transaction().store()));
  ++table.revision;
  note_saved(table.oid);
  if (context_.will_save) {
    context_.will_save(catalog()->find_table(table.oid), table);
  }
  const CatalogPtr unsaved = catalog();
  catalog::write_shape(context_.session, table);
  log_listing(*this, *unsaved, table);
  // The catalog now answers for these names, and a later step may give one up.
  claimed_.erase({table.schema, table.name});
  for (const Index& index : table.indexes) {
    claimed_.erase({table.schema, index.name});
  }
}

ChangedMeanings& Edit::meanings() {
  if (!meanings_) {
    meanings_ = std::make_unique<ChangedMeanings>(*this);
  }
  return *meanings_;
}

void Edit::will_change_meaning(const catalog::Routine& routine) { meanings().expect(routine); }

void Edit::will_change_meaning(const Table& relation) {
  meanings().expect(catalog::Meaning{relation.oid, relation.name, false});
}

void Edit::will_rename_field(const Table& relation) {
  meanings().expect(catalog::Meaning{relation.oid, relation.name, true});
}

void Edit::finish() {
  if (const std::unique_ptr<ChangedMeanings> changed = std::move(meanings_)) {
    changed->follow();
  }
  context_.session.depend_on(lookups_);
}

void Edit::save(const catalog::Schema& schema) {
  const CatalogPtr before = catalog();
  if (const catalog::Schema* old = before->find_schema(schema.oid);
      old != nullptr && old->name != schema.name) {
    for (const catalog::Routine& routine : before->routines()) {
      if (routine.schema == schema.oid) {
        will_change_meaning(routine);
      }
    }
    for (const Oid member : tables_in(*before, schema.oid)) {
      if (before->table(member).kind == TableKind::kView) {
        will_change_meaning(before->table(member));
      }
    }
  }
  note_saved(schema.oid);
  catalog::write_shape(context_.session, schema);
}

void Edit::erase(Oid oid) {
  if (const CatalogPtr before = catalog(); !catalog::is_temporary(oid)) {
    if (const catalog::Routine* routine = before->find_routine(oid)) {
      will_change_meaning(*routine);
    } else if (const Table* table = before->find_table(oid);
               table != nullptr && table->kind == TableKind::kView) {
      will_change_meaning(*table);
    }
  }
  const CatalogPtr before = catalog();
  catalog::erase_shape(context_.session, oid);
  retire_access(*this, oid, *before);
}

}  // namespace baton::sql::ddl
