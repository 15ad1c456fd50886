#include "sql/ddl/temporary_meanings.h"

#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "catalog/routine_reach.h"
#include "sql/bind/text_uses.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {
namespace {

// A part is known by a hash that changes when this session makes it anew.
using MeaningVisitor =
    absl::FunctionRef<void(std::size_t part, std::size_t meaning, const char* hint)>;

constexpr const char* kMakeAgain = "Drop it and create it again.";

void visit_names(const std::string& query, const std::vector<catalog::Dependency>& uses,
                 const catalog::Catalog& catalog, MeaningVisitor visit) {
  for (const catalog::Dependency& use : uses) {
    const Table* table = catalog.find_table(use.relation);
    std::size_t names = 0;
    if (table != nullptr) {
      names = absl::HashOf(catalog.schema_name(table->schema), table->name);
      for (const ColumnPosition column : use.columns) {
        const bool exists = column < table->columns.size() && !table->columns[column].dropped;
        names = absl::HashOf(names, exists ? table->columns[column].name : std::string());
      }
    }
    visit(absl::HashOf(query, use.relation, use.columns), names, kMakeAgain);
  }
}

std::size_t hash_of_fields(types::Type type, const catalog::Catalog& catalog) {
  const Table* fields =
      types::holds_rows(type.id) ? catalog.find_table(types::object_of(type.id)) : nullptr;
  std::size_t hash = absl::HashOf(type.id);
  if (fields != nullptr) {
    for (const ColumnPosition field : fields->live_columns()) {
      hash = absl::HashOf(hash, field, hash_of_fields(fields->columns[field].type, catalog));
    }
  }
  return hash;
}

// Most texts need not be bound to know that they take no field.
bool may_get_rows(const catalog::StoredText& text, const catalog::Catalog& catalog) {
  const auto is_relation = [&](Oid oid) { return catalog.find_table(oid) != nullptr; };
  return types::holds_rows(text.type.id) ||
         std::ranges::any_of(catalog::objects_in(*text.sql), [&](Oid oid) {
           const catalog::Routine* routine = catalog.find_routine(oid);
           return routine != nullptr
                      ? std::ranges::any_of(catalog::objects_used_by(*routine), is_relation)
                      : is_relation(oid);
         });
}

void visit_fields(const Table& table, const catalog::Catalog& catalog, MeaningVisitor visit) {
  for (const catalog::StoredText& text : catalog::stored_texts(table)) {
    if (!may_get_rows(text, catalog)) {
      continue;
    }
    for (const auto& [oid, fields] : uses_of(text, table, catalog).value_or(TextUses())) {
      const Table& relation = catalog.table(oid);
      std::size_t meaning = fields.fills_all ? absl::HashOf(relation.live_columns()) : 0;
      for (const ColumnPosition at : fields.read) {
        meaning =
            absl::HashOf(meaning, at, relation.columns[at].name, relation.columns[at].type.id);
      }
      visit(absl::HashOf(*text.sql, std::string(text.part), oid), meaning, kMakeAgain);
    }
  }
}

void visit_meanings(const Table& table, const catalog::Catalog& catalog, MeaningVisitor visit) {
  visit_fields(table, catalog, visit);
  visit_names(table.view_sql, table.view_uses, catalog, visit);
  for (const catalog::Policy& policy : table.row_security.policies) {
    visit_names(policy.of_old_rows.query, policy.of_old_rows.uses, catalog, visit);
    visit_names(policy.of_new_rows.query, policy.of_new_rows.uses, catalog, visit);
  }
  for (const Index& index : table.indexes) {
    if (catalog::calls_routines(index)) {
      visit(absl::HashOf(index.oid, index.tree),
            catalog::hash_of_routines(catalog, catalog::objects_used_by(index)),
            "Run REINDEX TABLE on it.");
    }
  }
  if (table.partitioning && catalog::calls_routines(table.partitioning->key)) {
    visit(absl::HashOf(table.oid),
          catalog::hash_of_routines(catalog, catalog::objects_used_by(table.partitioning->key)),
          kMakeAgain);
  }
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    if (!types::holds_rows(column.type.id)) {
      continue;
    }
    if (const std::size_t fields = hash_of_fields(column.type, catalog);
        !column.dropped && fields != absl::HashOf(column.type.id)) {
      visit(absl::HashOf(position, column.type.id), fields, kMakeAgain);
    }
  }
}

}  // namespace

void note_meanings(const Table& temporary, const catalog::Catalog& catalog,
                   catalog::TemporaryShapes& shapes) {
  visit_meanings(temporary, catalog,
                 [&](std::size_t part, std::size_t meaning, const char* /*hint*/) {
                   shapes.first_meaning(temporary.oid, part, meaning);
                 });
}

void require_same_meanings(const Table& temporary, const catalog::Catalog& catalog,
                           catalog::TemporaryShapes& shapes) {
  for (const Table* member : catalog::family_of(catalog, temporary)) {
    visit_meanings(*member, catalog, [&](std::size_t part, std::size_t meaning, const char* hint) {
      if (shapes.first_meaning(member->oid, part, meaning) != meaning) {
        throw SqlError(sqlstate::kInvalidObjectDefinition,
                       "another session has changed something that \"{}\" uses", member->name)
            .with_hint(hint);
      }
    });
  }
}

}  // namespace baton::sql::ddl
