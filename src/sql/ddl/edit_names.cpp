// How an Edit finds the schema of a new object, and takes its name.
#include <absl/hash/hash.h>

#include "sql/ddl/edit.h"
#include "sql/ddl/temporary.h"
#include "sql/exec/temporary_space.h"

namespace baton::sql::ddl {
namespace {

// Locks on names lie above every OID.
constexpr std::uint64_t kNameLockBit = std::uint64_t{1} << 63;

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

}  // namespace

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
    transaction().lock_table(locked, txn::TableLock::kWrite);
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
    transaction().lock_table(locked, txn::TableLock::kExclusive);
  }
}

void Edit::lock_name(Oid schema, std::string_view name) {
  if (schema != catalog::kTemporarySchema) {
    transaction().lock_table(absl::HashOf(schema, name) | kNameLockBit, txn::TableLock::kExclusive);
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

std::string make_name(std::string_view first, std::string_view second, std::string_view label,
                      absl::FunctionRef<bool(const std::string&)> accept) {
  std::string name = join_name(first, second, label);
  for (int attempt = 1; !accept(name); ++attempt) {
    name = join_name(first, second, fmt::format("{}{}", label, attempt));
  }
  return name;
}

}  // namespace baton::sql::ddl
