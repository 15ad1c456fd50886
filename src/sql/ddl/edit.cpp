#include "sql/ddl/edit.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/shape_rows.h"
#include "catalog/triggers.h"
#include "sql/ddl/changed_meanings.h"
#include "sql/ddl/field_users.h"
#include "txn/store.h"

namespace baton::sql::ddl {
namespace {

// Remembers how long a list of the context is, if there is one.
class ListMark {
 public:
  explicit ListMark(std::vector<Oid>* list)
      : list_(list), size_(list != nullptr ? list->size() : 0) {}
  void restore() const {
    if (list_ != nullptr) {
      list_->resize(size_);
    }
  }

 private:
  std::vector<Oid>* list_;
  std::size_t size_;
};

}  // namespace

Edit::Edit(const Context& context, Of of) : context_(context), of_(of) {}

Edit::~Edit() {
  if (!is_by_snapshot()) {
    transaction().note_newest_schema(context_.session.newest_catalogs_version());
  }
}

BindContext Edit::binding(const catalog::Catalog& catalog) const {
  const catalog::Catalog& newest = **rights_used_.insert(context_.session.newest_catalog()).first;
  return {catalog,
          context_.facts.search_path(),
          context_.functions,
          nullptr,
          context_.is_restoring ? nullptr : &authority(newest),
          context_.keeps_unknown_names,
          context_.is_of_restore || context_.keeps_unknown_names,
          context_.session.transaction().store().log().version(),
          context_.session.schema_reads() != nullptr ? &lookups_ : nullptr};
}

const catalog::Authority& Edit::authority(const catalog::Catalog& catalog) const {
  const catalog::Catalog& newest =
      is_by_snapshot() ? **rights_used_.insert(context_.session.newest_catalog()).first : catalog;
  return newest.rights().acting(context_.facts.current_role());
}

const Table& Edit::resolve_table(const catalog::Catalog& catalog, const ast::QualifiedName& name) {
  const Table& table = catalog.resolve_table(name.schema, name.name, context_.facts.search_path());
  authority(catalog).require(*catalog.find_schema(table.schema), catalog::kUsage);
  resolved_.emplace_back(name, table.oid);
  lookups_.note(table);
  return table;
}

void Edit::confirm_names() {
  for (const auto& [name, oid] : std::exchange(resolved_, {})) {
    const CatalogPtr newest = catalog();
    const catalog::Relation now =
        newest->find_relation(name.schema, name.name, context_.facts.search_path());
    if (!now || now.oid() != oid) {
      throw Outdated(name.name);
    }
  }
}

void Edit::depend_on_all() const {
  if (catalog::SchemaReads* reads = context_.session.schema_reads()) {
    reads->note_all_of_newest();
  }
}

txn::View Edit::snapshot_view() const {
  transaction().catch_up(txn::Transaction::Intent::kWrite);
  return transaction().begin_statement(txn::Transaction::Intent::kWrite);
}

void Edit::require(Demand demand, catalog::Relation relation,
                   const catalog::Catalog& catalog) const {
  const catalog::Authority& actor = authority(catalog);
  const Table& table = *relation.table;
  actor.require(*catalog.find_schema(table.schema), catalog::kUsage);
  const bool is_table = relation.index == nullptr && table.is_base_table();
  if ((demand == Demand::kTruncate || demand == Demand::kReferences) && !is_table) {
    require_kind({table, relation.index != nullptr ? relation.oid() : catalog::kNoOid},
                 ast::ObjectKind::kTable);
  }
  if (demand == Demand::kTruncate) {
    actor.require(table, catalog::kTruncate);
  } else if (demand == Demand::kTrigger) {
    actor.require(table, catalog::kTrigger);
  } else if (demand == Demand::kReferences) {
    actor.require({&table, catalog::kReferences});
  } else if (!actor.owns(table.oid) &&
             (demand == Demand::kOwnership || !actor.owns(table.schema))) {
    throw catalog::not_the_owner(relation.index != nullptr ? "index" : catalog::kind_name(table),
                                 relation.name());
  }
}

void Edit::require_create_in(Oid schema) const {
  const CatalogPtr newest = catalog();
  if (const catalog::Schema* found = newest->find_schema(schema)) {
    authority(*newest).require(*found, catalog::kCreate);
  }
}

void Edit::run_step(absl::FunctionRef<void()> step, IfNoOrderWorks last_resort) {
  CourteousLocker locker(context_, last_resort);
  const absl::Cleanup leave = [this, outer = std::exchange(locker_, &locker)] { locker_ = outer; };
  const bool had_meanings = meanings_ != nullptr;
  const std::tuple before{claimed_, resolved_};
  const ListMark saved(context_.saved);
  const ListMark altered(context_.altered);
  locker.run([&] {
    if (!had_meanings) {
      meanings_.reset();
    }
    std::tie(claimed_, resolved_) = before;
    saved.restore();
    altered.restore();
    step();
  });
}

void Edit::keep_work() {
  if (locker_ != nullptr) {
    locker_->keep_work();
  }
}

void Edit::require_no_deferred_checks(const Table& table, std::string_view command) const {
  if (context_.require_unused) {
    context_.require_unused(table);
  }
  if (context_.session.deferred().awaits(table.oid) ||
      (context_.session.has_triggers() && context_.session.triggers().awaits(table.oid))) {
    throw SqlError(sqlstate::kObjectInUse, "cannot {} \"{}\" because it has pending trigger events",
                   command, table.name)
        .with_hint("Run its deferred checks first, with SET CONSTRAINTS ALL IMMEDIATE.");
  }
}

Oid Edit::new_oid() {
  return is_temporary() ? context_.session.temporary().new_oid()
                        : context_.session.manager().counters().new_oid(transaction());
}

catalog::CounterId Edit::new_counter(const Table& user) {
  return user.is_temporary() ? catalog::CounterId{context_.session.temporary().new_oid()}
                             : context_.session.manager().counters().new_counter(transaction());
}

ExpressionDefinition Edit::define(const ast::Expr& expr, ExpressionUse use, const Table& table,
                                  const Column* target) {
  const CatalogPtr newest = catalog();
  ExpressionDefinition definition = define_expression(expr, use, table, binding(*newest), target);
  for (const Oid relation : definition.relations) {
    rely_on(relation, *newest);
  }
  rely_on_fields(*this, {catalog::StoredText::Kind::kDefault, &definition.sql, definition.type},
                 table, *newest);
  return definition;
}

void Edit::skip_or_throw(bool allowed, SqlError error) const {
  if (!allowed) {
    throw std::move(error);
  }
  // As in PostgreSQL, only a notice of something that exists keeps its code.
  if (error.state != sqlstate::kDuplicateTable && error.state != sqlstate::kDuplicateColumn &&
      error.state != sqlstate::kDuplicateSchema && error.state != sqlstate::kDuplicateObject) {
    error.state = sqlstate::kSuccessfulCompletion;
  }
  error.message += ", skipping";
  context_.notice(error);
}

bool Edit::has_fixed_snapshot() const {
  return transaction().isolation() == txn::Isolation::kRepeatableRead &&
         transaction().has_snapshot();
}

void Edit::require_schema_in_snapshot(Oid schema) {
  if (!has_fixed_snapshot()) {
    return;
  }
  const std::string name = catalog()->schema_name(schema);
  const CatalogPtr snapshot = snapshot_catalog();
  if (const catalog::Schema* seen = snapshot->find_schema(schema); !seen || seen->name != name) {
    throw catalog::outdated_shape(name);
  }
}

void Edit::require_same_in_snapshot(const Table& table) {
  if (!has_fixed_snapshot()) {
    return;
  }
  const CatalogPtr snapshot = snapshot_catalog();
  const Table* seen = snapshot->find_table(table.oid);
  if (seen == nullptr || seen->revision != table.revision) {
    throw catalog::outdated_shape(table.name);
  }
}

}  // namespace baton::sql::ddl
