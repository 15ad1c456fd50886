// The system tables that describe the database as a whole: schemas, types and comments.
#include "catalog/extensions.h"
#include "sql/bind/shown_expression.h"
#include "sql/system/acl_text.h"
#include "sql/system/comments.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/wanted_tables.h"
#include "sql/system/well_known.h"
#include "types/range.h"

namespace baton::sql::system {

using catalog::kSystemSchema;
using catalog::RowSink;
using catalog::VirtualContext;

void pg_namespace_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::Schema& schema : context.catalog.schemas()) {
    const catalog::Access& access = context.catalog.rights().access(schema.oid);
    rows.add({{"oid", schema.oid},
              {"nspname", schema.name},
              {"nspowner", access.owner},
              {"nspacl", acl_value(access.acl, context.catalog.rights(), context.arena)}});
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
  const auto start = [&](const types::TypeInfo& type) -> RowBuilder& {
    const bool array = type.element != types::TypeId::kInvalid && type.name.starts_with('_');
    const bool pseudo =
        type.category == types::Category::kPseudo || type.category == types::Category::kUnknown;
    return rows.start({{"oid", type.id},
                       {"typname", type.name},
                       {"typnamespace", kSystemSchema},
                       {"typowner", catalog::kBootstrapRole},
                       {"typlen", type.length},
                       {"typbyval", is_passed_by_value(type)},
                       {"typtype", pseudo                        ? 'p'
                                   : types::is_enum(type.id)     ? 'e'
                                   : types::is_row_type(type.id) ? 'c'
                                   : types::is_range(type.id)    ? 'r'
                                                                 : 'b'},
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
  };
  const auto oid = wanted_value(context, catalog::VirtualKey::kTypeOid);
  const auto name = wanted_value(context, catalog::VirtualKey::kTypeName);
  for (const types::TypeInfo& type : types::all_types()) {
    if ((!oid || oid->as_int() == types::oid_of(type.id)) &&
        (!name || name->as_bytes() == type.name)) {
      start(type).finish();
    }
  }
  for (const types::EnumType& type : context.catalog.enums()) {
    if (oid && types::object_of(types::type_with_oid(static_cast<catalog::Oid>(oid->as_int()))) !=
                   type.oid) {
      continue;
    }
    for (const types::TypeId id : {type.id(), types::array_of(type.id())}) {
      start(types::type_info(id))
          .set({{"typname", (id == type.id() ? "" : "_") + type.name},
                {"typnamespace", type.schema},
                {"typowner", context.catalog.rights().access(type.oid).owner}})
          .finish();
    }
  }
  for (const catalog::Table* table : wanted_tables(context)) {
    if (!has_row_type(*table)) {
      continue;
    }
    const types::TypeId row = types::row_type_of(table->oid);
    for (const types::TypeId id : {row, types::array_of(row)}) {
      const catalog::Column* base =
          id == row && table->kind == catalog::TableKind::kDomain ? table->columns.data() : nullptr;
      start(types::type_info(base != nullptr ? base->type.id : id))
          .set({{"typname", (id == row ? "" : "_") + table->name},
                {"typnamespace", table->schema},
                {"typrelid", id == row ? table->oid : 0},
                {"typowner", context.catalog.rights().access(table->oid).owner}});
      if (base != nullptr) {
        rows.set({{"oid", id},
                  {"typtype", 'd'},
                  {"typrelid", 0},
                  {"typelem", 0},
                  {"typinput", 0},
                  {"typispreferred", false},
                  {"typarray", types::array_of(id)},
                  {"typnotnull", base->not_null},
                  {"typbasetype", base->type.declared().id},
                  {"typtypmod", base->type.declared().typmod}});
      }
      if (base != nullptr && !base->default_sql.empty()) {
        const std::string sql = with_literals_type(base->default_sql, base->type);
        rows.set({{"typdefaultbin", sql},
                  {"typdefault",
                   show_expression(sql, nullptr, context.catalog, context.facts.search_path())}});
      }
      rows.finish();
    }
  }
}

void pg_enum_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const types::EnumType& type : context.catalog.enums()) {
    int place = 0;
    for (const types::EnumLabel& label : type.labels) {
      rows.add({{"oid", label.oid},
                {"enumtypid", type.id()},
                {"enumsortorder", types::Value::of_double(++place)},
                {"enumlabel", label.text}});
    }
  }
}

void pg_am_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  rows.add({{"oid", kHeapMethod}, {"amname", "heap"}, {"amtype", 't'}});
  rows.add({{"oid", kBtreeMethod}, {"amname", "btree"}, {"amtype", 'i'}});
  rows.add({{"oid", kGistMethod}, {"amname", "gist"}, {"amtype", 'i'}});
  rows.add({{"oid", kGinMethod}, {"amname", "gin"}, {"amtype", 'i'}});
}

void pg_extension_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  const auto add = [&](types::Oid oid, std::string_view name, types::Oid schema,
                       std::string_view version) {
    rows.add({{"oid", oid},
              {"extname", name},
              {"extowner", catalog::kBootstrapRole},
              {"extnamespace", schema},
              {"extversion", version}});
  };
  constexpr types::Oid kPlpgsqlExtension = 13499;
  add(kPlpgsqlExtension, catalog::kBuiltInExtension, kSystemSchema, "1.0");
  for (const catalog::Schema& schema : context.catalog.schemas()) {
    for (const catalog::Extension& each : schema.extensions) {
      add(each.oid, each.name, schema.oid,
          std::ranges::find(catalog::known_extensions(), each.name, &catalog::KnownExtension::name)
              ->version);
    }
  }
}

void pg_range_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const auto [range, bound] : types::kRangeTypes) {
    rows.add({{"rngtypid", range}, {"rngsubtype", bound}});
  }
}

void pg_collation_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const auto& [oid, name] : {std::pair(kDefaultCollation, "default"), {kCCollation, "C"}}) {
    rows.add({{"oid", oid},
              {"collname", name},
              {"collnamespace", kSystemSchema},
              {"collowner", catalog::kBootstrapRole},
              {"collprovider", oid == kDefaultCollation ? 'd' : 'c'},
              {"collisdeterministic", true},
              {"collencoding", -1},
              {"collcollate", "C"},
              {"collctype", "C"}});
  }
}

void pg_database_rows(const VirtualContext& context, RowSink& sink) {
  const catalog::Rights& rights = context.catalog.rights();
  RowBuilder(context, sink)
      .add({{"oid", catalog::kDatabase},
            {"datacl", acl_value(rights.access(catalog::kDatabase).acl, rights, context.arena)},
            {"datname", context.facts.database_name()},
            {"datdba", catalog::kBootstrapRole},
            {"encoding", kUtf8Encoding},
            {"datlocprovider", 'c'},
            {"datallowconn", true},
            {"datconnlimit", -1},
            {"dattablespace", kDefaultTablespace},
            {"datcollate", "C"},
            {"datctype", "C.UTF-8"}});
}

void pg_tablespace_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder(context, sink)
      .add({{"oid", kDefaultTablespace},
            {"spcname", "pg_default"},
            {"spcowner", catalog::kBootstrapRole}});
}

}  // namespace baton::sql::system
