#include "sql/ddl/inheritance.h"

#include <algorithm>
#include <map>

#include "catalog/partitions.h"
#include "runtime/task.h"
#include "sql/bind/shown_expression.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/like.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/triggers.h"

namespace baton::sql::ddl {
namespace {

using catalog::positions_in;

bool is_copy_of(const Table& table, const Index& index, const Table& parent, const Index& model,
                const catalog::Catalog& catalog) {
  const auto is_same_part = [&](const catalog::IndexPart& a, const catalog::IndexPart& b) {
    return a.column.has_value() == b.column.has_value() &&
           (!a.column || table.columns[*a.column].name == parent.columns[*b.column].name) &&
           is_same_expression(a.expression_sql, b.expression_sql, table, catalog) &&
           a.descending == b.descending && a.nulls_first == b.nulls_first && a.tokens == b.tokens;
  };
  return std::ranges::equal(index.parts, model.parts, is_same_part) &&
         index.included == positions_in(table, parent, model.included) &&
         index.unique == model.unique && index.is_exclusion() == model.is_exclusion() &&
         index.timing == model.timing && index.nulls_distinct == model.nulls_distinct &&
         is_same_expression(index.predicate_sql, model.predicate_sql, table, catalog) &&
         (model.constraint == catalog::IndexConstraint::kNone ||
          index.constraint != catalog::IndexConstraint::kNone);
}

// A partition stores what it inherits in its table's very words, since 0.5.0 compares those.
void make_part(Index& copy, const Index& model) {
  copy.inherits = model.oid;
  copy.predicate_sql = model.predicate_sql;
  for (std::size_t i = 0; i < copy.parts.size(); ++i) {
    copy.parts[i].expression_sql = model.parts[i].expression_sql;
  }
}

void inherit_generation(const Table& parent, Table& table) {
  for (const ColumnPosition position : parent.live_columns()) {
    const Column& model = parent.columns[position];
    table.columns[table.find_column(model.name).value()].generated_sql = model.generated_sql;
  }
}

std::vector<std::string> words_of_rules(const Table& table) {
  std::vector<std::string> words;
  std::ranges::transform(table.checks, std::back_inserter(words), &catalog::Check::sql);
  std::ranges::transform(table.columns, std::back_inserter(words), &Column::generated_sql);
  return words;
}

// As in PostgreSQL, the oldest index adopts the oldest copy. Dumps rely on that to keep twins
// apart.
void inherit_index(Edit& edit, const Table& parent, const Index& model, Table& table) {
  const auto is_free_copy = [&](const Index& index) {
    return index.inherits == catalog::kNoOid &&
           (index.readable ||
            (edit.context().is_of_restore && index.fault != catalog::IndexFault::kNone)) &&
           is_copy_of(table, index, parent, model, *edit.catalog());
  };
  auto copy = std::ranges::min_element(table.indexes, {}, [&](const Index& index) {
    return std::pair(!is_free_copy(index), index.oid);
  });
  if (copy == table.indexes.end() || !is_free_copy(*copy)) {
    const std::vector<Index> before = table.indexes;
    ExpandedTable syntax;
    copy_index(parent, model, syntax);
    if (syntax.indexes.empty()) {
      add_constraint(edit, table, syntax.table.constraints.front());
    } else {
      Index index = plan_index(edit, table, syntax.indexes.front()).value();
      build_index(edit, table, index);
      table.indexes.push_back(std::move(index));
    }
    require_keys_within_partitions(table);
    copy = std::ranges::find_if(table.indexes, [&](const Index& index) {
      return std::ranges::count(before, index.oid, &Index::oid) == 0;
    });
  }
  make_part(*copy, model);
}

void inherit_foreign_key(Edit& edit, const Table& parent, const catalog::ForeignKey& model,
                         Oid oid) {
  Table table = edit.lock(oid).value();
  catalog::ForeignKey key = model;
  key.columns = positions_in(table, parent, model.columns);
  const auto rules_of = [](const catalog::ForeignKey& each) {
    return std::tie(each.columns, each.parent, each.parent_columns, each.on_update, each.on_delete,
                    each.match_full, each.timing, each.validated);
  };
  const auto own = std::ranges::find_if(table.foreign_keys, [&](const catalog::ForeignKey& each) {
    return each.inherits == catalog::kNoOid && rules_of(each) == rules_of(key);
  });
  if (own != table.foreign_keys.end()) {
    own->inherits = model.oid;
    return edit.save(table);
  }
  key.oid = edit.new_oid();
  key.inherits = model.oid;
  key.comment.clear();
  if (find_constraint_name(table, key.name) != nullptr) {
    key.name = make_name(table.name, "", "fkey", [&](const std::string& name) {
      return find_constraint_name(table, name) == nullptr;
    });
  }
  edit.lock_family(key.parent);
  validate_foreign_key(edit, table, key);
  table.foreign_keys.push_back(key);
  edit.save(table);
  if (Table referenced = edit.lock(key.parent).value();
      std::ranges::count(referenced.referenced_by, oid) == 0) {
    referenced.referenced_by.push_back(oid);
    edit.save(referenced);
  }
}

// An index that was made ON ONLY its table is not valid until every partition has a valid part.
void update_validity(Edit& edit, Oid index) {
  const CatalogPtr newest = edit.catalog();
  const catalog::Relation whole = newest->find_relation(index);
  const auto has_part = [&](Oid partition) {
    const Index* part = catalog::part_of_index(*newest, newest->table(partition), index);
    return part != nullptr && part->readable;
  };
  if (whole && !whole.index->readable &&
      std::ranges::all_of(catalog::partitions_of(*whole.table), has_part)) {
    Table table = edit.lock(whole.table->oid).value();
    index_of(table, index).readable = true;
    edit.save(table);
    update_validity(edit, whole.index->inherits);
  }
}

// Keys come last, since one may refer to any partition's index.
void inherit_all_but_keys(Edit& edit, Oid oid, bool is_new) {
  Table table = edit.lock(oid).value();
  const CatalogPtr newest = edit.catalog();
  const Table& parent = newest->table(table.partition_of);
  const auto summary = [&] {
    return std::tuple(
        words_of_rules(table), std::ranges::count(table.checks, true, &catalog::Check::validated),
        table.indexes.size(), std::ranges::count(table.indexes, catalog::kNoOid, &Index::inherits),
        table.triggers);
  };
  const auto before = summary();
  if (is_new) {
    inherit_generation(parent, table);
  }
  inherit_checks(edit, parent, table);
  inherit_triggers(edit, parent, table);
  std::map<Oid, const Index*> missing;
  for (const Index& model : parent.indexes) {
    if ((is_new || model.readable) &&
        std::ranges::count(table.indexes, model.oid, &Index::inherits) == 0) {
      missing[model.oid] = &model;
    }
  }
  for (const auto& [model_oid, model] : missing) {
    inherit_index(edit, parent, *model, table);
  }
  if (summary() != before) {
    edit.save(table);
  }
  runtime::yield_point();
}

void inherit_in(Edit& edit, Oid top, bool is_new) {
  const CatalogPtr before = edit.catalog();
  const std::vector<const Table*> family = catalog::family_of(*before, before->table(top));
  const auto heirs = std::span(family).subspan(is_new ? 0 : 1);
  for (const Table* heir : heirs) {
    inherit_all_but_keys(edit, heir->oid, is_new);
  }
  for (const Table* heir : heirs) {
    const CatalogPtr newest = edit.catalog();
    const Table& parent = newest->table(heir->partition_of);
    for (const catalog::ForeignKey& model : parent.foreign_keys) {
      if (std::ranges::count(heir->foreign_keys, model.oid, &catalog::ForeignKey::inherits) == 0) {
        inherit_foreign_key(edit, parent, model, heir->oid);
      }
    }
  }
}

}  // namespace

std::vector<ast::ColumnDefinition> partition_columns(
    const catalog::Catalog& catalog, const Table& parent,
    const std::vector<ast::ColumnDefinition>& options) {
  std::vector<ast::ColumnDefinition> columns;
  for (const ColumnPosition position : parent.live_columns()) {
    columns.push_back(copy_column(catalog, parent.columns[position],
                                  {.defaults = true, .generated = true, .storage = true}));
  }
  for (const ast::ColumnDefinition& own : options) {
    const auto column = std::ranges::find(columns, own.name, &ast::ColumnDefinition::name);
    if (column == columns.end()) {
      throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", own.name);
    }
    if (own.identity || own.generated) {
      throw unsupported("an identity or generated column of a partition's own");
    }
    column->not_null = column->not_null || own.not_null;
    column->default_value = own.default_value ? own.default_value : column->default_value;
    column->constraints = own.constraints;
  }
  return columns;
}

void require_like_parent(const Table& parent, const Table& partition,
                         const catalog::Catalog& catalog) {
  const auto refuse_if = [&](bool differs, std::string_view problem, std::string_view name) {
    if (differs) {
      throw SqlError(sqlstate::kDatatypeMismatch, R"(child table "{}" {} "{}")", partition.name,
                     problem, name);
    }
  };
  for (const ColumnPosition position : partition.live_columns()) {
    const std::string& name = partition.columns[position].name;
    refuse_if(!parent.find_column(name), "has a column that its parent lacks:", name);
  }
  for (const ColumnPosition position : parent.live_columns()) {
    const Column& model = parent.columns[position];
    const std::optional<ColumnPosition> found = partition.find_column(model.name);
    refuse_if(!found, "is missing column", model.name);
    const Column& column = partition.columns[*found];
    refuse_if(column.type != model.type, "has different type for column", model.name);
    refuse_if(model.not_null && !column.not_null, "lacks NOT NULL on column", model.name);
    refuse_if(!is_same_expression(column.generated_sql, model.generated_sql, partition, catalog),
              "has another generation expression for column", model.name);
  }
  for (const catalog::Check& model : parent.checks) {
    const auto check = std::ranges::find(partition.checks, model.name, &catalog::Check::name);
    refuse_if(check == partition.checks.end(), "is missing constraint", model.name);
    refuse_if(!is_same_expression(check->sql, model.sql, partition, catalog),
              "has different definition for check constraint", model.name);
  }
}

void inherit_checks(Edit& edit, const Table& parent, Table& partition) {
  for (const catalog::Check& model : parent.checks) {
    auto check = std::ranges::find_if(partition.checks, [&](const catalog::Check& each) {
      return each.name == model.name &&
             is_same_expression(each.sql, model.sql, partition, *edit.catalog());
    });
    if (check == partition.checks.end()) {
      require_new_constraint_name(partition, model.name);
      check = partition.checks.insert(check, {.oid = edit.new_oid(),
                                              .name = model.name,
                                              .sql = model.sql,
                                              .uses = positions_in(partition, parent, model.uses),
                                              .validated = !has_storage(partition),
                                              .immutable = model.immutable});
    }
    check->sql = model.sql;
    if (model.validated && !check->validated) {
      check->validated = true;
      validate_check(edit, partition, *check);
    }
  }
}

void inherit(Edit& edit, Oid partition) {
  inherit_in(edit, partition, true);
  inherit_listings(edit, partition);
}

void pass_down(Edit& edit, Oid table) {
  if (edit.catalog()->table(table).partitioning) {
    edit.lock_family(table);
    inherit_in(edit, table, false);
  }
}

void attach_index(Edit& edit, const Locked& parent, const ast::QualifiedName& name) {
  Locked part = edit.lock(name, false).value();
  require_kind(part, ast::ObjectKind::kIndex);
  const Index& model = *parent.table.find_index(parent.index);
  Index& index = index_of(part.table, part.index);
  const auto refusal = [&](SqlState state, std::string detail) {
    return SqlError(state, R"(cannot attach index "{}" as a partition of index "{}")", index.name,
                    model.name)
        .with_detail(std::move(detail));
  };
  if (index.inherits != model.oid) {
    if (part.table.partition_of != parent.table.oid || index.inherits != catalog::kNoOid ||
        std::ranges::count(part.table.indexes, model.oid, &Index::inherits) != 0) {
      throw refusal(
          sqlstate::kObjectNotInPrerequisiteState,
          "It must be on a partition that has no part of that index, and be part of no other.");
    }
    if (!is_copy_of(part.table, index, parent.table, model, *edit.catalog())) {
      throw refusal(sqlstate::kInvalidObjectDefinition, "The index definitions do not match.");
    }
    make_part(index, model);
    edit.save(part.table);
  }
  update_validity(edit, model.oid);
}

bool is_inherited_constraint(const catalog::Catalog& catalog, const Table& table,
                             std::string_view name) {
  const auto is_it = [&](const auto& each) {
    return each.name == name && each.inherits != catalog::kNoOid;
  };
  return table.partition_of != catalog::kNoOid &&
         (std::ranges::count(catalog.table(table.partition_of).checks, name,
                             &catalog::Check::name) != 0 ||
          std::ranges::any_of(table.indexes, is_it) ||
          std::ranges::any_of(table.foreign_keys, is_it));
}

}  // namespace baton::sql::ddl
