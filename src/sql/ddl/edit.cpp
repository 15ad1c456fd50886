#include "sql/ddl/edit.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "base/schedule_point.h"
#include "catalog/partitions.h"
#include "catalog/shape_rows.h"
#include "catalog/triggers.h"
#include "sql/bind/corrections.h"
#include "sql/ddl/changed_meanings.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/field_users.h"
#include "sql/ddl/nesting.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/temporary.h"
#include "sql/exec/temporary_space.h"

namespace baton::sql::ddl {
namespace {

using txn::TableLock;

// Locks on names lie above every OID.
constexpr std::uint64_t kNameLockBit = std::uint64_t{1} << 63;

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

std::string_view clip(std::string_view name, std::size_t bytes) {
  while (bytes < name.size() && (name[bytes] & 0xC0) == 0x80) {
    --bytes;
  }
  return name.substr(0, bytes);
}

std::string join_name(std::string_view first, std::string_view second, std::string_view label) {
  const std::size_t room = catalog::kMaxNameBytes - label.size() - (second.empty() ? 1 : 2);
  std::size_t first_bytes = first.size();
  std::size_t second_bytes = second.size();
  while (first_bytes + second_bytes > room) {
    --(first_bytes > second_bytes ? first_bytes : second_bytes);
  }
  return fmt::format("{}_{}{}{}", clip(first, first_bytes), clip(second, second_bytes),
                     second.empty() ? "" : "_", label);
}

// An index with a new tree has been built by this release.
void mark_corrected_keys(Table& table, const catalog::Catalog& before) {
  const Table* old = before.find_table(table.oid);
  for (Index& index : table.indexes) {
    if (!table.is_temporary() && !table.partitioning &&
        (old == nullptr || std::ranges::count(old->indexes, index.tree, &Index::tree) == 0)) {
      index.has_corrected_keys = differs_in_previous_release(table, index, before);
    }
  }
}

ast::ObjectKind kind_of(const Locked& locked) {
  if (locked.index != catalog::kNoOid) {
    return ast::ObjectKind::kIndex;
  }
  switch (locked.table.kind) {
    case TableKind::kView:
      return ast::ObjectKind::kView;
    case TableKind::kSequence:
      return ast::ObjectKind::kSequence;
    case TableKind::kComposite:
    case TableKind::kDomain:
      return ast::ObjectKind::kType;
    default:
      return locked.table.is_materialized() ? ast::ObjectKind::kMaterializedView
                                            : ast::ObjectKind::kTable;
  }
}

}  // namespace

Edit::Edit(const Context& context, Of of) : context_(context), of_(of) {}
Edit::~Edit() = default;

BindContext Edit::binding(const catalog::Catalog& catalog) const {
  const catalog::Catalog& newest = **rights_used_.insert(context_.session.newest_catalog()).first;
  return {catalog,
          context_.facts.search_path(),
          context_.functions,
          nullptr,
          context_.is_restoring ? nullptr : &authority(newest),
          {is_temporary() || catalog::writes_newest_shapes(context_.session),
           context_.keeps_unknown_names}};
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

std::optional<Locked> Edit::try_lock(const ast::QualifiedName& name, Demand demand) {
  for (Oid locked = catalog::kNoOid;;) {
    const CatalogPtr newest = catalog();
    const catalog::Relation relation =
        newest->find_relation(name.schema, name.name, context_.facts.search_path());
    if (!relation) {
      return std::nullopt;
    }
    if (relation.table->kind == TableKind::kSystem) {
      throw SqlError(sqlstate::kInsufficientPrivilege,
                     "permission denied: \"{}\" is a system catalog", name.name);
    }
    require(demand, relation, *newest);
    if (relation.table->oid == locked) {
      require_same_in_snapshot(*relation.table);
      return Locked{*relation.table, relation.index != nullptr ? relation.oid() : catalog::kNoOid};
    }
    locked = relation.table->oid;
    schedule_point("ddl.before_lock");
    lock_lineage(locked);
  }
}

std::optional<Locked> Edit::lock(const ast::QualifiedName& name, bool if_exists, Demand demand) {
  std::optional<Locked> locked = try_lock(name, demand);
  if (!locked) {
    skip_or_throw(if_exists, {sqlstate::kUndefinedTable, "relation \"{}\" does not exist",
                              display_name(name)});
  }
  return locked;
}

Table Edit::lock_table(const ast::QualifiedName& name, Demand demand) {
  Locked locked = *lock(name, false, demand);
  require_kind(locked, ast::ObjectKind::kTable);
  return std::move(locked.table);
}

void Edit::lock_to_alter(Oid table) {
  locker_->lock(table);
  if (context_.altered != nullptr && std::ranges::count(*context_.altered, table) == 0) {
    context_.altered->push_back(table);
  }
}

// During a wait it may be attached to another table.
void Edit::lock_lineage(Oid table) {
  if (locker_ == nullptr || !locker_->can_repeat()) {
    return run_step([&] { lock_lineage(table); });
  }
  for (std::vector<Oid> locked;;) {
    const CatalogPtr newest = catalog();
    std::vector<Oid> lineage{table};
    for (const Table* each = newest->find_table(table);
         each != nullptr && each->partition_of != catalog::kNoOid;
         each = newest->find_table(each->partition_of)) {
      lineage.insert(lineage.begin(), each->partition_of);
    }
    if (lineage == locked) {
      return;
    }
    locked = lineage;
    for (const Oid each : lineage) {
      lock_to_alter(each);
    }
  }
}

void Edit::lock_family(Oid table) {
  for (const Oid partition : catalog::partitions_of(lock(table).value_or(Table()))) {
    lock_family(partition);
  }
}

std::optional<Table> Edit::lock(Oid table) {
  lock_lineage(table);
  const CatalogPtr newest = catalog();
  const Table* found = newest->find_table(table);
  if (found == nullptr) {
    return std::nullopt;
  }
  require_same_in_snapshot(*found);
  return *found;
}

std::vector<Oid> Edit::lock_listed(Listing list) {
  absl::flat_hash_set<Oid> locked;
  for (;;) {
    std::vector<Oid> listed = list(*catalog());
    const std::size_t before = locked.size();
    for (const Oid relation : listed) {
      if (locked.insert(relation).second) {
        lock(relation);
      }
    }
    if (locked.size() == before) {
      return listed;
    }
  }
}

void Edit::lock_together(std::vector<Oid>& tables) {
  std::ranges::sort(tables);
  tables.erase(std::unique(tables.begin(), tables.end()), tables.end());
  run_step([&] { std::ranges::for_each(tables, [this](Oid each) { lock_to_alter(each); }); },
           IfNoOrderWorks::kPersist);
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

void Edit::hold(std::uint64_t object) {
  if (!is_temporary()) {
    transaction().lock_table(object, TableLock::kWrite);
  }
}

void Edit::rely_on(Oid relation, const catalog::Catalog& seen) {
  const Table* table = seen.find_relation(relation).table;
  if (table == nullptr || table->kind == TableKind::kSystem) {
    return;
  }
  authority(*catalog()).require(*seen.find_schema(table->schema), catalog::kUsage);
  hold(table->oid);
  const CatalogPtr newest = catalog();
  const Table* now = newest->find_table(table->oid);
  if (now == nullptr || now->revision != table->revision) {
    throw Outdated(table->name);
  }
  require_same_in_snapshot(*table);
}

Oid Edit::open_temporary_schema() {
  const CatalogPtr newest = catalog();
  if ((authority(*newest).held(catalog::kDatabase, catalog::Securable::kDatabase) &
       catalog::kTemporary) == 0) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "permission denied to create temporary tables in database \"{}\"",
                   context_.facts.database_name());
  }
  if (!transaction().has_private_trees()) {
    transaction().open_private_trees(exec::temporary_space_in(context_.workspace));
  }
  context_.session.change_temporary().open();
  return catalog::kTemporarySchema;
}

Oid Edit::schema_for(const ast::QualifiedName& name) {
  if (is_temporary()) {
    return open_temporary_schema();
  }
  if (is_made_temporary(name, context_)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "only new relations and functions can go into a temporary schema");
  }
  for (Oid locked = catalog::kNoOid;;) {
    const CatalogPtr newest = catalog();
    const catalog::Schema* schema = newest->find_schema(name.schema);
    if (name.schema.empty()) {
      const auto searched = newest->searched_schemas(context_.facts.search_path(), false);
      if (searched.empty()) {
        throw SqlError(sqlstate::kInvalidSchemaName, "no schema has been selected to create in")
            .at(name.offset);
      }
      schema = searched.front();
    } else if (schema == nullptr) {
      throw no_such_schema(name.schema).at(name.offset);
    }
    if (schema->oid < catalog::kFirstUserOid && schema->oid != catalog::kPublicSchema) {
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to create \"{}.{}\"",
                     schema->name, name.name);
    }
    require_create_in(schema->oid);
    if (schema->oid == locked) {
      require_schema_in_snapshot(locked);
      return locked;
    }
    locked = schema->oid;
    transaction().lock_table(locked, TableLock::kWrite);
  }
}

std::optional<catalog::Schema> Edit::lock_schema(std::string_view name) {
  for (Oid locked = catalog::kNoOid;;) {
    const CatalogPtr newest = catalog();
    const catalog::Schema* schema = newest->find_schema(name);
    if (schema == nullptr) {
      return std::nullopt;
    }
    if ((schema->oid < catalog::kFirstUserOid && schema->oid != catalog::kPublicSchema) ||
        schema->oid == catalog::kTemporarySchema) {
      throw SqlError(sqlstate::kInsufficientPrivilege,
                     "permission denied: \"{}\" is a system schema", name);
    }
    if (!authority(*newest).owns(schema->oid)) {
      throw catalog::not_the_owner("schema", name);
    }
    if (schema->oid == locked) {
      // The snapshot could hold relations of this schema that the statement knows nothing of.
      if (has_fixed_snapshot() &&
          transaction().begin_statement(txn::Transaction::Intent::kRead).schema_version() !=
              transaction().newest_schema_version()) {
        throw catalog::outdated_shape(name);
      }
      return *schema;
    }
    locked = schema->oid;
    transaction().lock_table(locked, TableLock::kExclusive);
  }
}

void Edit::lock_name(Oid schema, std::string_view name) {
  if (schema != catalog::kTemporarySchema) {
    transaction().lock_table(absl::HashOf(schema, name) | kNameLockBit, TableLock::kExclusive);
  }
}

bool Edit::try_claim(Oid schema, const std::string& name) {
  if (claimed_.contains({schema, name}) || catalog()->find_relation(schema, name)) {
    return false;
  }
  lock_name(schema, name);
  if (catalog()->find_relation(schema, name)) {
    return false;
  }
  if (has_fixed_snapshot() && snapshot_catalog()->find_relation(schema, name)) {
    throw catalog::outdated_shape(name);
  }
  claimed_.emplace(schema, name);
  return true;
}

bool Edit::claim(Oid schema, const std::string& name, bool if_not_exists) {
  if (try_claim(schema, name)) {
    return true;
  }
  skip_or_throw(if_not_exists, {sqlstate::kDuplicateTable, "relation \"{}\" already exists", name});
  return false;
}

std::string Edit::claim_new_name(Oid schema, std::string_view first, std::string_view second,
                                 std::string_view label) {
  return make_name(first, second, label,
                   [&](const std::string& name) { return try_claim(schema, name); });
}

bool Edit::try_claim_schema_name(std::string_view name) {
  if (name.starts_with("pg_")) {
    throw SqlError(sqlstate::kReservedName, "unacceptable schema name \"{}\"", name)
        .with_detail("The prefix \"pg_\" is reserved for system schemas.");
  }
  lock_name(catalog::kNoOid, name);
  if (catalog()->find_schema(name) != nullptr) {
    return false;
  }
  if (has_fixed_snapshot() && snapshot_catalog()->find_schema(name) != nullptr) {
    throw catalog::outdated_shape(name);
  }
  return true;
}

Oid Edit::new_oid() {
  return is_temporary() ? context_.session.temporary().new_oid()
                        : context_.session.manager().counters().new_oid(transaction());
}

catalog::CounterId Edit::new_counter(const Table& user) {
  return user.is_temporary() ? catalog::CounterId{context_.session.temporary().new_oid()}
                             : context_.session.manager().counters().new_counter(transaction());
}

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
  mark_corrected_keys(table, *catalog());
  ++table.revision;
  note_saved(table.oid);
  if (context_.will_save) {
    context_.will_save(catalog()->find_table(table.oid), table);
  }
  catalog::write_shape(context_.session, table);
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

void Edit::require_raised_version(std::string_view feature) const {
  if (!is_temporary() && !catalog::writes_newest_shapes(context_.session)) {
    throw unsupported(fmt::format("{} at this cluster version", feature))
        .with_hint("Raise the cluster's version first.");
  }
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

std::string make_name(std::string_view first, std::string_view second, std::string_view label,
                      absl::FunctionRef<bool(const std::string&)> accept) {
  std::string name = join_name(first, second, label);
  for (int attempt = 1; !accept(name); ++attempt) {
    name = join_name(first, second, fmt::format("{}{}", label, attempt));
  }
  return name;
}

std::vector<Oid> relations_where(const catalog::Catalog& catalog,
                                 absl::FunctionRef<bool(const Table&)> condition) {
  std::vector<Oid> found;
  for (const catalog::TablePtr& table : catalog.tables()) {
    if (condition(*table)) {
      found.push_back(table->oid);
    }
  }
  return found;
}

std::vector<Oid> tables_in(const catalog::Catalog& catalog, Oid schema) {
  std::vector<Oid> found;
  for (const catalog::Relation& relation : catalog.relations_in(schema)) {
    if (relation.index == nullptr) {
      found.push_back(relation.oid());
    }
  }
  std::ranges::sort(found);
  return found;
}

std::string display_name(const ast::QualifiedName& name) {
  return name.schema.empty() ? name.name : name.schema + "." + name.name;
}

std::string_view kind_name(ast::ObjectKind kind) {
  switch (kind) {
    case ast::ObjectKind::kIndex:
      return "index";
    case ast::ObjectKind::kSequence:
      return "sequence";
    case ast::ObjectKind::kView:
      return "view";
    case ast::ObjectKind::kMaterializedView:
      return "materialized view";
    case ast::ObjectKind::kType:
      return "type";
    case ast::ObjectKind::kSchema:
      return "schema";
    default:
      return "table";
  }
}

void require_kind(const Locked& locked, ast::ObjectKind kind) {
  if (kind_of(locked) != kind) {
    const Index* index = locked.table.find_index(locked.index);
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not {} {}",
                   index != nullptr ? index->name : locked.table.name,
                   kind == ast::ObjectKind::kIndex ? "an" : "a", kind_name(kind));
  }
}

SqlError no_such_column(const Table& table, std::string_view name) {
  return {sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", name,
          table.name};
}

SqlError duplicate_column(const Table& table, std::string_view name) {
  return {sqlstate::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)", name,
          table.name};
}

SqlError no_such_schema(std::string_view name) {
  return {sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name};
}

SqlError duplicate_schema(std::string_view name) {
  return {sqlstate::kDuplicateSchema, "schema \"{}\" already exists", name};
}

ColumnPosition require_column(const Table& table, std::string_view name) {
  const std::optional<ColumnPosition> position = table.find_column(name);
  if (!position) {
    throw no_such_column(table, name);
  }
  return *position;
}

Index& index_of(Table& table, Oid index) {
  return *std::ranges::find(table.indexes, index, &Index::oid);
}

}  // namespace baton::sql::ddl
