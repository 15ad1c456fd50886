#include "sql/ddl/field_users.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/bind/text_uses.h"

namespace baton::sql::ddl {
namespace {

struct FieldUser {
  Oid holder;
  std::string_view name;
  catalog::StoredText text;
  FieldUses uses;
};

// A row can reach a text through routines, types and views.
std::vector<FieldUser> field_users(const catalog::Catalog& catalog, Oid relation) {
  std::vector<FieldUser> users;
  std::vector<Oid> holders;
  std::set<Oid> seen;
  const auto add = [&](Oid oid) {
    if (seen.insert(oid).second) {
      holders.push_back(oid);
    }
  };
  std::ranges::for_each(catalog.users_of(relation), add);
  const Table none;
  for (std::size_t next = 0; next < holders.size(); ++next, runtime::yield_point()) {
    const Oid oid = holders[next];
    const Table* table = catalog.find_table(oid);
    const catalog::Routine* routine = catalog.find_routine(oid);
    if (table == nullptr || !table->is_base_table()) {
      std::ranges::for_each(catalog.users_of(oid), add);
      std::ranges::for_each(catalog.dependents_of(oid), add, &Table::oid);
    }
    for (const catalog::StoredText& text : table ? stored_texts(*table) : stored_texts(*routine)) {
      if (const auto uses = uses_of(text, table ? *table : none, catalog);
          uses && uses->contains(relation)) {
        users.push_back({oid, table ? table->name : routine->name, text, uses->at(relation)});
      }
    }
  }
  return users;
}

}  // namespace

std::map<Oid, TextSet> texts_using_field(const catalog::Catalog& catalog, Oid relation,
                                         ColumnPosition column) {
  std::map<Oid, TextSet> texts;
  for (const FieldUser& user : field_users(catalog, relation)) {
    if (user.uses.read.contains(column)) {
      texts[user.holder].insert(*user.text.sql);
    }
  }
  return texts;
}

std::set<Oid> views_using_fields(const catalog::Catalog& catalog, Oid relation) {
  std::set<Oid> views;
  for (const FieldUser& user : field_users(catalog, relation)) {
    if (user.text.kind == catalog::StoredText::Kind::kView) {
      views.insert(user.holder);
    }
  }
  return views;
}

void rely_on_fields(Edit& edit, const catalog::StoredText& text, const Table& holder,
                    const catalog::Catalog& seen) {
  for (const auto& [oid, fields] : uses_of(text, holder, seen).value_or(TextUses())) {
    edit.hold(oid);
    const CatalogPtr newest = edit.catalog();
    const Table* now = newest->find_table(oid);
    if (now == nullptr || now->revision != seen.table(oid).revision) {
      throw Outdated(seen.table(oid).name);
    }
    edit.require_same_in_snapshot(*now);
  }
}

void require_fields_hold(const catalog::Catalog& before, const Table& changed) {
  const auto has_same_type = [](const Column& a, const Column& b) {
    return a.type == b.type && a.dropped == b.dropped;
  };
  const auto is_same = [&](const Column& a, const Column& b) {
    return a.name == b.name && has_same_type(a, b);
  };
  const Table* old = before.find_table(changed.oid);
  if (old == nullptr || old->is_type() ||
      std::ranges::equal(old->columns, changed.columns, is_same)) {
    return;
  }
  for (const FieldUser& user : field_users(before, changed.oid)) {
    if ((user.uses.fills_all &&
         !std::ranges::equal(old->columns, changed.columns, has_same_type)) ||
        !std::ranges::all_of(user.uses.read, [&](ColumnPosition at) {
          return user.text.kind == catalog::StoredText::Kind::kView  // It follows a new name.
                     ? has_same_type(old->columns[at], changed.columns[at])
                     : is_same(old->columns[at], changed.columns[at]);
        })) {
      throw unsupported(
          fmt::format(R"(changing fields of "{}" that "{}" uses)", old->name, user.name))
          .with_hint(fmt::format(
              "Drop the definition of \"{}\", and make it again in the same transaction.",
              user.text.part));
    }
  }
}

}  // namespace baton::sql::ddl
