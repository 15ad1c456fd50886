// The system tables that describe the database as a whole: schemas, types, roles and settings.
#include <array>

#include "sql/system/comments.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/well_known.h"

namespace baton::sql::system {

using catalog::kSystemSchema;
using catalog::RowSink;
using catalog::VirtualContext;

void pg_namespace_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::Schema& schema : context.catalog.schemas()) {
    rows.start({{"oid", schema.oid}, {"nspname", schema.name}, {"nspowner", kOwnerRole}});
    // As PostgreSQL sets it up, or pg_dump would write statements to make up the difference.
    if (schema.name == "public") {
      const std::array grants{types::Value::of_bytes("pg_database_owner=UC/pg_database_owner"),
                              types::Value::of_bytes("=U/pg_database_owner")};
      rows.set({{"nspowner", kDatabaseOwnerRole},
                {"nspacl", types::make_array(types::TypeId::kAclItem, grants, context.arena)}});
    }
    rows.finish();
  }
}

void pg_description_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for_each_comment(context.catalog, [&](const Comment& comment) {
    rows.add({{"objoid", comment.object},
              {"classoid", comment.system_table},
              {"objsubid", comment.column},
              {"description", comment.text}});
  });
}

void pg_type_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const types::TypeInfo& type : types::all_types()) {
    const bool array = type.element != types::TypeId::kInvalid && type.name.starts_with('_');
    const bool pseudo =
        type.category == types::Category::kPseudo || type.category == types::Category::kUnknown;
    rows.add({{"oid", type.id},
              {"typname", type.name},
              {"typnamespace", kSystemSchema},
              {"typowner", kOwnerRole},
              {"typlen", type.length},
              {"typbyval", is_passed_by_value(type)},
              {"typtype", pseudo ? 'p' : 'b'},
              {"typcategory", type.category},
              {"typispreferred", type.preferred},
              {"typisdefined", true},
              {"typdelim", ','},
              {"typelem", type.element},
              {"typarray", type.array},
              {"typinput", array ? kArrayInFunction : 0},
              {"typalign", 'c'},
              {"typstorage", storage_letter(type)},
              {"typtypmod", -1},
              {"typcollation", collation_of(type.id)}});
  }
}

void pg_am_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  rows.add({{"oid", kHeapMethod}, {"amname", "heap"}, {"amtype", 't'}});
  rows.add({{"oid", kBtreeMethod}, {"amname", "btree"}, {"amtype", 'i'}});
}

void pg_collation_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const auto& [oid, name] : {std::pair(kDefaultCollation, "default"), {kCCollation, "C"}}) {
    rows.add({{"oid", oid},
              {"collname", name},
              {"collnamespace", kSystemSchema},
              {"collowner", kOwnerRole},
              {"collprovider", oid == kDefaultCollation ? 'd' : 'c'},
              {"collisdeterministic", true},
              {"collencoding", -1},
              {"collcollate", "C"},
              {"collctype", "C"}});
  }
}

void pg_database_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder(context, sink)
      .add({{"oid", kDatabase},
            {"datname", context.facts.database_name()},
            {"datdba", kOwnerRole},
            {"encoding", kUtf8Encoding},
            {"datlocprovider", 'c'},
            {"datallowconn", true},
            {"datconnlimit", -1},
            {"dattablespace", kDefaultTablespace},
            {"datcollate", "C"},
            {"datctype", "C"}});
}

void pg_tablespace_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder(context, sink)
      .add({{"oid", kDefaultTablespace}, {"spcname", "pg_default"}, {"spcowner", kOwnerRole}});
}

void pg_roles_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const bool owner : {true, false}) {
    rows.add({{"oid", owner ? kOwnerRole : kDatabaseOwnerRole},
              {"rolname", owner ? context.facts.user_name() : kDatabaseOwnerName},
              {"rolsuper", owner},
              {"rolinherit", true},
              {"rolcanlogin", owner},
              {"rolconnlimit", -1},
              {"rolpassword", "********"}});
  }
}

void pg_user_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder(context, sink)
      .add({{"usename", context.facts.user_name()},
            {"usesysid", kOwnerRole},
            {"usesuper", true},
            {"passwd", "********"}});
}

void pg_settings_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::SettingRow& setting : context.facts.all_settings()) {
    rows.add(
        {{"name", setting.name}, {"setting", setting.value}, {"sourceline", types::Value::null()}});
  }
}

}  // namespace baton::sql::system
