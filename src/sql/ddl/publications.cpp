#include "sql/ddl/publications.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "catalog/change_recorder.h"
#include "catalog/partitions.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/ownership.h"

namespace baton::sql::ddl {
namespace {

using catalog::Listing;
using catalog::Publication;
using PublicationChange = ast::AlterPublication::Kind;
using Oids = std::vector<Oid>;

// Held alone to change a publication that is FOR ALL TABLES, and shared to create a table.
constexpr Oid kAllTablesLock = 6104;
// Held alone to create a publication. Their names are locked as if they were in this schema.
constexpr Oid kPublicationsLock = 6106;
// A table's shape must fit in one log record, with the names of all its publications.
constexpr std::size_t kMaxPublications = 1000;

void keep_new_tables_out(Edit& edit) {
  edit.transaction().lock_table(kAllTablesLock, txn::TableLock::kExclusive);
}

// Locks the name, and with it the publication that has it, if any.
void lock_publication(Edit& edit, std::string_view name) {
  edit.authority(*edit.catalog()).require_superuser("manage publications");
  edit.lock_name(kPublicationsLock, name);
  const CatalogPtr newest = edit.catalog();
  if (const Publication* found = newest->find_publication(name); found && found->all_tables) {
    keep_new_tables_out(edit);
  }
}

catalog::ChangeKinds parse_kinds(const std::string& list) {
  catalog::ChangeKinds kinds = 0;
  for (const auto part : absl::StrSplit(list, ',', absl::SkipWhitespace())) {
    const std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(part));
    const catalog::ChangeKinds kind = name == "insert"     ? catalog::kInsertChange
                                      : name == "update"   ? catalog::kUpdateChange
                                      : name == "delete"   ? catalog::kDeleteChange
                                      : name == "truncate" ? catalog::kTruncateChange
                                                           : 0;
    if (kind == 0) {
      throw SqlError(sqlstate::kSyntaxError,
                     R"(unrecognized value for publication option "publish": "{}")", name);
    }
    kinds |= kind;
  }
  return kinds;
}

void set_options(Publication& publication, const ast::Options& options) {
  for (const ast::Option& option : options) {
    if (option.name == "publish" && option.value) {
      publication.kinds = parse_kinds(*option.value);
    } else if (option.name == "publish_via_partition_root") {
      publication.via_partition_root = option.as_boolean();
    } else {
      throw SqlError(sqlstate::kSyntaxError, "unrecognized publication parameter: \"{}\"",
                     option.name);
    }
  }
}

void require_new_name(Edit& edit, const std::string& name) {
  if (edit.catalog()->find_publication(name) != nullptr) {
    throw SqlError(sqlstate::kDuplicateObject, "publication \"{}\" already exists", name);
  }
}

void save(Edit& edit, const Publication& publication) {
  catalog::write_shape(edit.context().session, publication);
  catalog::record_naming(edit.context().session, publication, catalog::Naming::kTaken);
}

// Call once its tables' writers have been waited for.
void note_growth(Edit& edit, Publication& publication) {
  publication.grown_at = catalog::end_of_log(edit.transaction());
  publication.whole_from = std::max(publication.whole_from, Lsn{1});
}

bool is_listed(const Table& table, const Publication& publication) {
  return std::ranges::any_of(table.listings, [&](const Listing& listing) {
    return listing.publication.oid == publication.oid && listing.oid != catalog::kNoOid;
  });
}

Oids members_of(Edit& edit, const Publication& publication) {
  return relations_where(*edit.catalog(), [&](const Table& table) {
    return table.is_publishable() && (publication.all_tables || is_listed(table, publication));
  });
}

// Each must be in the publication already, or else not yet, if `listed` is given.
Oids resolve_tables(Edit& edit, std::span<const ast::QualifiedName> names,
                    const Publication& publication, std::optional<bool> listed = std::nullopt) {
  const CatalogPtr newest = edit.catalog();
  Oids tables;
  for (const ast::QualifiedName& name : names) {
    const Table& table = edit.resolve_table(*newest, name);
    if (!table.is_publishable()) {
      throw SqlError(sqlstate::kInvalidParameterValue, "cannot add relation \"{}\" to publication",
                     table.name)
          .with_detail("Only tables can be published.");
    }
    if (listed == true && !is_listed(table, publication)) {
      throw SqlError(sqlstate::kUndefinedObject, "relation \"{}\" is not part of the publication",
                     table.name);
    }
    if (listed == false && is_listed(table, publication)) {
      throw SqlError(sqlstate::kDuplicateObject,
                     R"(relation "{}" is already member of publication "{}")", table.name,
                     publication.name);
    }
    tables.push_back(table.oid);
  }
  return tables;
}

// Brings the tables' listings in line with the publication, or with its not having them.
void relist(Edit& edit, const Publication& publication, const Oids& listed, const Oids& unlisted) {
  Oids all = listed;
  all.insert(all.end(), unlisted.begin(), unlisted.end());
  edit.lock_together(all);
  std::vector<Table> tables;
  for (const Oid oid : all) {
    if (std::optional<Table> table = edit.lock(oid)) {
      tables.push_back(*std::move(table));
    }
  }
  for (Table& table : tables) {
    const auto found = std::ranges::find(table.listings, publication.oid,
                                         [](const Listing& each) { return each.publication.oid; });
    const bool wanted = std::ranges::find(listed, table.oid) != listed.end();
    if (found == table.listings.end()) {
      table.listings.push_back({edit.new_oid(), publication});
    } else if (wanted) {
      *found = {found->oid != catalog::kNoOid ? found->oid : edit.new_oid(), publication};
    } else {
      table.listings.erase(found);
    }
    edit.save(table);
  }
  for (const Table& table : tables) {
    if (table.partitioning || table.partition_of != catalog::kNoOid) {
      inherit_listings(edit, table.oid);
    }
  }
}

void change_tables(Edit& edit, Publication publication, const ast::AlterPublication& statement) {
  if (publication.all_tables) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "publication \"{}\" is defined as FOR ALL TABLES", publication.name)
        .with_detail("Tables cannot be added to or dropped from FOR ALL TABLES publications.");
  }
  const Oids before = members_of(edit, publication);
  if (statement.kind == PublicationChange::kAddTables) {
    relist(edit, publication, resolve_tables(edit, statement.tables, publication, false), {});
  } else if (statement.kind == PublicationChange::kDropTables) {
    relist(edit, publication, {}, resolve_tables(edit, statement.tables, publication, true));
  } else {
    relist(edit, publication, resolve_tables(edit, statement.tables, publication), before);
  }
  if (!std::ranges::includes(before, members_of(edit, publication))) {
    note_growth(edit, publication);
    save(edit, publication);
  }
}

void require_identifying(const Table& table, const Index& index) {
  if (index.is_deferrable()) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "cannot use non-immediate index \"{}\" as replica identity", index.name);
  }
  // pg_dump names a partitioned table's index before it has attached the partitions' own.
  if (!index.unique || (!index.has_every_key() && !table.partitioning)) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "cannot use non-unique index \"{}\" as replica identity", index.name);
  }
  for (const catalog::IndexPart& part : index.parts) {
    if (!part.column || index.is_partial()) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "cannot use {} index \"{}\" as replica identity",
                     part.column ? "partial" : "expression", index.name);
    }
    if (!table.columns[*part.column].not_null) {
      throw SqlError(
          sqlstate::kWrongObjectType,
          R"(index "{}" cannot be used as replica identity because column "{}" is nullable)",
          index.name, table.columns[*part.column].name);
    }
  }
}

}  // namespace

void create_publication(Edit& edit, const ast::CreatePublication& statement) {
  lock_publication(edit, statement.name);
  require_new_name(edit, statement.name);
  if (statement.all_tables) {
    keep_new_tables_out(edit);
  }
  edit.transaction().lock_table(kPublicationsLock, txn::TableLock::kExclusive);
  if (edit.catalog()->publications().size() >= kMaxPublications) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "cannot have more than {} publications",
                   kMaxPublications);
  }
  Publication publication{edit.new_oid(), statement.name, statement.all_tables};
  set_options(publication, statement.options);
  relist(edit, publication,
         statement.all_tables ? members_of(edit, publication)
                              : resolve_tables(edit, statement.tables, publication),
         {});
  note_growth(edit, publication);
  publication.whole_from = publication.grown_at;
  save(edit, publication);
}

void alter_publication(Edit& edit, const ast::AlterPublication& statement) {
  lock_publication(edit, statement.name);
  Publication publication = edit.catalog()->resolve_publication(statement.name);
  if (statement.kind == PublicationChange::kSetOwner) {
    if (find_role(edit, statement.owner) != catalog::kBootstrapRole) {
      throw unsupported("giving a publication to a role other than the first superuser");
    }
    return;
  }
  const catalog::ChangeKinds kinds_before = publication.kinds;
  if (statement.kind == PublicationChange::kRename) {
    lock_publication(edit, statement.new_name);
    require_new_name(edit, statement.new_name);
    if (publication.first_name.empty()) {
      publication.first_name = publication.name;
    }
    publication.name = statement.new_name;
    publication.whole_from = publication.grown_at;
  } else if (statement.kind == PublicationChange::kSetOptions) {
    set_options(publication, statement.options);
  } else {
    return change_tables(edit, publication, statement);
  }
  relist(edit, publication, members_of(edit, publication), {});
  if ((publication.kinds & ~kinds_before) != 0) {
    note_growth(edit, publication);
  }
  save(edit, publication);
}

void drop_publications(Edit& edit, const ast::DropPublication& statement) {
  for (const std::string& name : statement.names) {
    lock_publication(edit, name);
    const CatalogPtr newest = edit.catalog();
    if (statement.if_exists && newest->find_publication(name) == nullptr) {
      edit.notice("publication \"{}\" does not exist, skipping", name);
      continue;
    }
    const Publication& publication = newest->resolve_publication(name);
    relist(edit, publication, {}, members_of(edit, publication));
    edit.erase(publication.oid);
    catalog::record_naming(edit.context().session, publication, catalog::Naming::kDropped);
    if (!publication.first_name.empty()) {  // A consumer may still know it by that.
      edit.lock_name(kPublicationsLock, publication.first_name);
      catalog::record_naming(edit.context().session, {publication.oid, publication.first_name},
                             catalog::Naming::kDropped);
    }
  }
}

void publish_new_table(Edit& edit, Table& table) {
  if (table.is_temporary()) {
    return;
  }
  edit.transaction().lock_table(kAllTablesLock, txn::TableLock::kWrite);
  const CatalogPtr newest = edit.catalog();
  for (const Publication& publication : newest->publications()) {
    if (publication.all_tables) {
      table.listings.push_back({edit.new_oid(), publication});
    }
  }
}

void keep_streams_right(Edit& edit, const Table& table) {
  const CatalogPtr newest = edit.catalog();
  const Table* saved = table.listings.empty() ? nullptr : newest->find_table(table.oid);
  if (saved == nullptr) {
    return;
  }
  if (saved->listings.empty()) {
    edit.context().session.refuse_tables_being_filled(*newest, {&table.oid, 1});
  }
  if (saved->name != table.name || saved->schema != table.schema) {
    revise_published_partitions(edit, table);
  }
}

void revise_published_partitions(Edit& edit, const Table& table) {
  if (std::ranges::none_of(table.listings, [](const Listing& each) {
        return each.publication.via_partition_root;
      })) {
    return;
  }
  edit.lock_family(table.oid);
  for (const CatalogPtr newest = edit.catalog();
       const Table* member : catalog::family_of(*newest, newest->table(table.oid))) {
    if (member->oid != table.oid) {
      Table partition = *member;
      edit.save(partition);
    }
  }
}

void inherit_listings(Edit& edit, Oid oid) {
  Table table = edit.lock(oid).value();
  const auto publication_of = [](const Listing& each) { return each.publication.oid; };
  bool has_changed = std::erase_if(table.listings, [](const Listing& each) {
                       return each.oid == catalog::kNoOid;
                     }) != 0;
  if (const CatalogPtr newest = edit.catalog();
      const Table* parent = newest->find_table(table.partition_of)) {
    for (const Listing& listing : parent->listings) {
      if (std::ranges::count(table.listings, listing.publication.oid, publication_of) == 0) {
        table.listings.push_back({catalog::kNoOid, listing.publication});
        has_changed = true;
      }
    }
  }
  if (has_changed) {
    edit.save(table);
  }
  for (const Oid partition : catalog::partitions_of(table)) {
    inherit_listings(edit, partition);
  }
}

void set_replica_identity(Table& table, const ast::alter::SetReplicaIdentity& action) {
  table.replica_identity = static_cast<catalog::ReplicaIdentity>(action.kind);
  table.identity_index = catalog::kNoOid;
  if (table.replica_identity != catalog::ReplicaIdentity::kIndex) {
    return;
  }
  const auto index = std::ranges::find(table.indexes, action.index, &Index::name);
  if (index == table.indexes.end()) {
    throw SqlError(sqlstate::kUndefinedObject, R"(index "{}" for table "{}" does not exist)",
                   action.index, table.name);
  }
  require_identifying(table, *index);
  table.identity_index = index->oid;
}

}  // namespace baton::sql::ddl
