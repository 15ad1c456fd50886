#include "sql/ddl/partitions.h"

#include <algorithm>

#include "catalog/lent_rights.h"
#include "catalog/named_objects.h"
#include "catalog/parent_check.h"
#include "catalog/partition_hash.h"
#include "catalog/partitions.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/source_changes.h"
#include "sql/ddl/stray_rows.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/triggers.h"
#include "sql/exec/row_expression.h"

namespace baton::sql::ddl {
namespace {

using catalog::BoundValue;
using catalog::PartitionBound;
using catalog::Partitioning;
using catalog::PartitionSlot;
using catalog::PartitionStrategy;

std::string_view strategy_name(PartitionStrategy strategy) {
  return strategy == PartitionStrategy::kRange
             ? "range"
             : (strategy == PartitionStrategy::kList ? "list" : "hash");
}

BoundValue evaluate_bound(Edit& edit, const Table& parent, const catalog::IndexPart& part,
                          const ast::Expr& expr) {
  const bool is_range = parent.partitioning->strategy == PartitionStrategy::kRange;
  if (const auto* name = expr.as<ast::ColumnRef>()) {
    if (is_range &&
        (name->path == ast::Names{"minvalue"} || name->path == ast::Names{"maxvalue"})) {
      return {name->path.front() == "minvalue" ? BoundValue::Kind::kMinimum
                                               : BoundValue::Kind::kMaximum};
    }
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "cannot use column reference in partition bound expression")
        .at(expr.offset);
  }
  const Column target{.name = part.column ? parent.columns[*part.column].name : part.expression_sql,
                      .type = part.type};
  const std::string sql = edit.define(expr, ExpressionUse::kDefault, parent, &target).sql;
  const CatalogPtr newest = edit.catalog();
  Arena arena;
  const auto compiled =
      exec::ShapeCompiler(*newest, edit.context().functions).compile(parent, sql, part.type);
  const types::Value value = compiled->evaluate({}, arena);
  if (is_range && value.is_null()) {
    throw SqlError(sqlstate::kInvalidObjectDefinition, "cannot specify NULL in range bound");
  }
  BoundValue result;
  types::pack_value(value, result.packed);
  return result;
}

std::vector<BoundValue> evaluate_range_bound(Edit& edit, const Table& parent,
                                             const ast::ExprList& exprs, std::string_view clause) {
  const std::vector<catalog::IndexPart>& parts = parent.partitioning->key.parts;
  if (exprs.size() != parts.size()) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "{} must specify exactly one value per partitioning column", clause);
  }
  std::vector<BoundValue> values;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    values.push_back(evaluate_bound(edit, parent, parts[i], *exprs[i]));
    if (i > 0 && values[i - 1].kind != BoundValue::Kind::kValue &&
        values[i].kind != values[i - 1].kind) {
      throw SqlError(sqlstate::kDatatypeMismatch, "every bound following {0} must also be {0}",
                     values[i - 1].kind == BoundValue::Kind::kMinimum ? "MINVALUE" : "MAXVALUE")
          .at(exprs[i]->offset);
    }
  }
  return values;
}

PartitionBound define_bound(Edit& edit, const Table& parent, const ast::PartitionBound& syntax) {
  const PartitionStrategy strategy = parent.partitioning->strategy;
  const auto refuse_if = [&](bool condition, std::string_view message) {
    if (condition) {
      throw SqlError(sqlstate::kInvalidTableDefinition, "{}", message).at(syntax.offset);
    }
  };
  PartitionBound bound;
  if (!syntax.strategy) {
    refuse_if(strategy == PartitionStrategy::kHash,
              "a hash-partitioned table may not have a default partition");
    return bound;
  }
  refuse_if(syntax.strategy != raw(strategy),
            fmt::format("invalid bound specification for a {} partition", strategy_name(strategy)));
  if (strategy == PartitionStrategy::kHash) {
    refuse_if(syntax.modulus <= 0,
              "modulus for hash partition must be an integer value greater than zero");
    refuse_if(syntax.remainder >= syntax.modulus,
              "remainder for hash partition must be less than modulus");
    bound.modulus = syntax.modulus;
    bound.remainder = syntax.remainder;
  } else if (strategy == PartitionStrategy::kRange) {
    bound.from = evaluate_range_bound(edit, parent, syntax.from, "FROM");
    bound.to = evaluate_range_bound(edit, parent, syntax.to, "TO");
  } else {
    absl::flat_hash_set<std::string> seen;
    for (const ast::ExprPtr& expr : syntax.from) {
      BoundValue value = evaluate_bound(edit, parent, parent.partitioning->key.parts[0], *expr);
      if (seen.insert(value.packed).second) {
        bound.from.push_back(std::move(value));
      }
    }
  }
  return bound;
}

SqlError overlap_error(const Table& added, const Table& other) {
  return {sqlstate::kInvalidObjectDefinition, R"(partition "{}" would overlap partition "{}")",
          added.name, other.name};
}

void require_free_remainder(const catalog::Catalog& catalog, const Partitioning& partitioning,
                            const Table& added) {
  for (const PartitionSlot& slot : partitioning.slots) {
    const auto [lesser, greater] =
        std::minmax(catalog.table(slot.table).bound.modulus, added.bound.modulus);
    if (greater % lesser != 0) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "every hash partition modulus must be a factor of the next larger modulus");
    }
  }
  for (const PartitionSlot& slot : partitioning.slots) {
    const Table& other = catalog.table(slot.table);
    const std::uint32_t lesser = std::min(other.bound.modulus, added.bound.modulus);
    if (other.bound.remainder % lesser == added.bound.remainder % lesser) {
      throw overlap_error(added, other);
    }
  }
}

void list_partition(const catalog::Catalog& catalog, Partitioning& partitioning,
                    const Table& added) {
  ++partitioning.membership_changes;
  if (added.bound.is_default()) {
    if (partitioning.default_partition != catalog::kNoOid) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     R"(partition "{}" conflicts with existing default partition "{}")", added.name,
                     catalog.table(partitioning.default_partition).name);
    }
    partitioning.default_partition = added.oid;
  } else if (partitioning.strategy == PartitionStrategy::kHash) {
    require_free_remainder(catalog, partitioning, added);
  }
  std::vector<PartitionSlot>& slots = partitioning.slots;
  for (PartitionSlot& slot : catalog::slots_for(partitioning, added.bound, added.oid)) {
    if (partitioning.strategy == PartitionStrategy::kRange && slot.from >= slot.to) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "empty range bound specified for partition \"{}\"", added.name);
    }
    const auto next = std::ranges::lower_bound(slots, slot.from, {}, &PartitionSlot::from);
    if (next != slots.begin() && std::prev(next)->to > slot.from) {
      throw overlap_error(added, catalog.table(std::prev(next)->table));
    }
    if (next == slots.end() || (next->from != slot.from && next->from >= slot.to)) {
      slots.insert(next, std::move(slot));
    } else if (next->table != added.oid) {
      throw overlap_error(added, catalog.table(next->table));
    }
  }
}

// Whether all the rows under `member` belong there, by the bounds that `parent` is to have, and
// those that the tables above it have in `tree`.
bool rows_belong(Edit& edit, const txn::View& view, const catalog::Catalog& tree,
                 const Table& parent, Oid member) {
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  for (const Table* holder : catalog::family_of(*newest, newest->table(member))) {
    Table attached = *holder;  // So that the keys run as they will once it has inherited them.
    attached.partition_of = parent.oid;
    catalog::PartitionFinder finder(parent, attached, &compiler);
    catalog::PartitionCheck above(tree, parent, attached, compiler);
    std::vector<ColumnPosition> read(finder.columns().begin(), finder.columns().end());
    catalog::merge_columns(read, above.columns());
    for (RowCursor rows(view, *holder, read); rows.next();) {
      const std::span<const types::Value> row = rows.decode();
      if (finder.find(row, rows.arena()) != member || !above.passes(row, rows.arena())) {
        return false;
      }
    }
  }
  return true;
}

bool attaches_as_it_was(Edit& edit) {
  return edit.context().as_stored && edit.context().is_restoring;
}

// With a function in a key, an owner can leave any row in any partition as it is.
bool leaves_rows_unchecked(Edit& edit, const catalog::Catalog& tree, const Table& parent) {
  const auto has_function = [](const Table* above) {
    return catalog::calls_routines(above->partitioning->key);
  };
  return attaches_as_it_was(edit) ||
         (edit.context().as_stored && edit.context().is_of_restore &&
          std::ranges::any_of(catalog::lineage_of(tree, parent), has_function));
}

// Its own queries will rely on the bounds, so they must hold in a fixed snapshot too.
bool rows_belong(Edit& edit, const catalog::Catalog& tree, const Table& parent, Oid member) {
  for (const Table* above : catalog::lineage_of(tree, parent)) {
    hold_routines_of(edit, above->partitioning->key);
  }
  if (leaves_rows_unchecked(edit, tree, parent)) {
    return true;
  }
  txn::Transaction& transaction = edit.transaction();
  if (!rows_belong(edit, transaction.newest_view(), tree, parent, member)) {
    return false;
  }
  if (edit.has_fixed_snapshot() &&
      !rows_belong(edit, edit.snapshot_view().for_checks(), tree, parent, member)) {
    throw rows_changed(edit.catalog()->table(member));
  }
  return true;
}

// Only the keys that leave count. The child may have other orphans, under a key that is deferred or
// NOT VALID.
void require_no_child_of(Edit& edit, const catalog::Catalog& catalog, const Table& leaving,
                         const Table& child, const catalog::ForeignKey& key) {
  absl::flat_hash_set<TreeId> trees;
  for (const Table* member : catalog::family_of(catalog, leaving)) {
    trees.insert(catalog::part_of_index(catalog, *member, key.parent_index)->tree);
  }
  const txn::View view = edit.transaction().newest_view();
  catalog::ParentFinder parents(catalog, key);
  std::vector<types::Value> values;
  std::string unused;
  for (RowCursor rows(view, child, key.columns); rows.next();) {
    const auto place = catalog::gather_key(key.columns, rows.decode(), values) == 0
                           ? parents.locate(values)
                           : std::nullopt;
    if (place && trees.contains(place->first) &&
        view.of(place->first).read(place->second, unused)) {
      throw SqlError(sqlstate::kForeignKeyViolation,
                     R"(removing partition "{}" violates foreign key constraint "{}")",
                     leaving.name, key.name)
          .with_detail(fmt::format("A key is still referenced from table \"{}\".", child.name));
    }
  }
}

void require_no_children(Edit& edit, const Table& leaving) {
  const CatalogPtr newest = edit.catalog();
  for (const Table* referenced :
       catalog::lineage_of(*newest, newest->table(leaving.partition_of))) {
    for (const Oid oid : referenced->referenced_by) {
      for (const Table child = edit.lock(oid).value();
           const catalog::ForeignKey& key : child.foreign_keys) {
        if (key.parent == referenced->oid) {
          require_no_child_of(edit, *newest, leaving, child, key);
        }
      }
    }
  }
}

void require_rows_belong(Edit& edit, const catalog::Catalog& tree, const Table& parent,
                         const Table& partition) {
  if (!rows_belong(edit, tree, parent, partition.oid)) {
    throw SqlError(sqlstate::kCheckViolation,
                   "partition constraint of relation \"{}\" is violated by some row",
                   partition.name);
  }
}

// All that decides which rows belong in the partition, at every level, in a form only to compare.
std::string bounds_of(const catalog::Catalog& catalog, const Table& parent,
                      const Table& partition) {
  std::string bounds;
  const Table* below = &partition;
  for (const Table* above : catalog::lineage_of(catalog, parent)) {
    // Any other revision may have changed what the key means.
    ByteWriter(bounds)
        .varint(above->oid)
        .fixed(above->revision - above->partitioning->membership_changes);
    for (const PartitionSlot& slot : above->partitioning->slots) {
      if (slot.table == below->oid || below->bound.is_default()) {
        ByteWriter(bounds).varint(slot.table).sized(slot.from).sized(slot.to);
      }
    }
    below = above;
  }
  return bounds;
}

void narrow_default(Edit& edit, const Table& parent) {
  const Oid fallback = parent.partitioning->default_partition;
  edit.lock_family(fallback);
  if (!rows_belong(edit, *edit.catalog(), parent, fallback)) {
    throw SqlError(
        sqlstate::kCheckViolation,
        "updated partition constraint for default partition \"{}\" would be violated by some row",
        edit.catalog()->table(fallback).name);
  }
  revise_family(edit, fallback);
}

// Release 0.4.0 could leave a partition without its table's.
Table without_not_null(Table table) {
  for (Column& column : table.columns) {
    column.not_null = false;
  }
  return table;
}

void require_attachable(const catalog::Catalog& catalog, const Table& parent,
                        const Table& partition) {
  if (partition.partition_of != catalog::kNoOid) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is already a partition", partition.name);
  }
  if (std::ranges::count(catalog::lineage_of(catalog, parent), partition.oid, &Table::oid) != 0) {
    throw SqlError(sqlstate::kDuplicateTable, "circular inheritance not allowed");
  }
  require_like_parent(parent, partition, catalog);
}

// The parent as it will be. Sets the partition's bound.
Table with_partition(Edit& edit, Table parent, Table& partition, const ast::PartitionBound& bound) {
  require_partitioned(parent);
  const CatalogPtr newest = edit.catalog();
  if (parent.is_temporary() != partition.is_temporary()) {
    throw SqlError(sqlstate::kWrongObjectType,
                   R"(cannot attach "{}" to "{}", since only one of them is temporary)",
                   partition.name, parent.name);
  }
  require_attachable(*newest, attaches_as_it_was(edit) ? without_not_null(parent) : parent,
                     partition);
  std::ranges::for_each(partition.triggers, require_fit_for_partitions);
  partition.bound = define_bound(edit, parent, bound);
  list_partition(*newest, *parent.partitioning, partition);
  return parent;
}

// `checked` is what bounds_of() gave, if the rows have been found to lie within those.
void link_partition(Edit& edit, Table locked, Table partition, const ast::PartitionBound& bound,
                    const std::optional<std::string>& checked) {
  Table parent = with_partition(edit, std::move(locked), partition, bound);
  if (const CatalogPtr newest = edit.catalog(); checked != bounds_of(*newest, parent, partition)) {
    require_rows_belong(edit, *newest, parent, partition);
  }
  if (bound.strategy && parent.partitioning->default_partition != catalog::kNoOid) {
    narrow_default(edit, parent);
  }
  partition.partition_of = parent.oid;
  edit.save(partition);
  edit.save(parent);
  if (leaves_rows_unchecked(edit, *edit.catalog(), parent)) {
    note_stray_rows(edit, partition.oid);
  }
  inherit(edit, partition.oid);
  log_attached(edit, partition.oid);
}

// Once it is detached, a partition's upkeep has its own owner's rights. Whoever can change a
// function or domain that it has inherited would get those.
void refuse_to_leave_code_with_another(const Edit& edit, Table partition) {
  const CatalogPtr newest = edit.catalog();
  partition.triggers.clear();  // The inherited ones do not stay.
  if (!edit.authority(*newest).owns(partition.oid) &&
      catalog::lends_rights_of(newest->rights().access(partition.oid).owner, *newest,
                               catalog::objects_used_by(partition))) {
    throw catalog::not_the_owner("table", partition.name)
        .with_detail("It uses a function or domain that a role other than its owner can change.");
  }
}

}  // namespace

void validate_partitions(Edit& edit, const Table& table) {
  edit.lock_family(table.oid);
  const CatalogPtr newest = edit.catalog();
  for (const Oid partition : catalog::partitions_of(table)) {
    require_rows_belong(edit, *newest, table, newest->table(partition));
  }
  set_stray_rows(edit, table.oid, leaves_rows_unchecked(edit, *newest, table));
  revise_family(edit, table.oid);
}

void require_partitioned(const Table& table) {
  if (!table.partitioning) {
    throw SqlError(sqlstate::kInvalidObjectDefinition, "table \"{}\" is not partitioned",
                   table.name);
  }
}

Partitioning define_partitioning(Edit& edit, const Table& table, const ast::PartitionKey& key) {
  Partitioning partitioning{static_cast<PartitionStrategy>(key.strategy),
                            define_index(edit, table, key.parts, {}, nullptr)};
  if (partitioning.strategy == PartitionStrategy::kList && key.parts.size() > 1) {
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   R"(cannot use "list" partition strategy with more than one column)");
  }
  for (const ColumnPosition column : partitioning.key.uses) {
    if (table.columns[column].is_generated()) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "cannot use generated column in partition key");
    }
  }
  if (partitioning.key.uses.empty()) {
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "cannot use constant expression as partition key");
  }
  for (catalog::IndexPart& part : partitioning.key.parts) {
    part.nullable = true;
    // A restore gives the objects other numbers, and the rows would be outside their bounds.
    if (const types::TypeId scalar =
            types::is_array(part.type.id) ? types::element_of(part.type.id) : part.type.id;
        partitioning.strategy == PartitionStrategy::kRange && types::is_object_id(scalar) &&
        scalar != types::TypeId::kOid) {
      throw unsupported(
          fmt::format("partitioning by ranges of type {}", types::format_type(part.type.id)));
    }
    if (partitioning.strategy == PartitionStrategy::kHash &&
        !catalog::has_partition_hash(part.type.id)) {
      throw unsupported(
          fmt::format("partitioning by the hash of type {}", types::format_type(part.type.id)));
    }
  }
  hold_routines_of(edit, partitioning.key);
  return partitioning;
}

void require_keys_within_partitions(const Table& table) {
  for (const Index& index : table.indexes) {
    const auto is_in_index = [&](const catalog::IndexPart& part) {
      return part.column &&
             std::ranges::count(index.parts, part.column, &catalog::IndexPart::column) != 0;
    };
    if (table.partitioning && index.is_declared_unique() &&
        !std::ranges::all_of(table.partitioning->key.parts, is_in_index)) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "unique constraint on partitioned table must include all partitioning columns")
          .with_detail(fmt::format(R"("{}" lacks a part of the partition key of "{}".)", index.name,
                                   table.name));
    }
  }
}

void require_outside_partition_key(const Table& table, ColumnPosition column,
                                   std::string_view verb) {
  if (table.partitioning && catalog::contains(table.partitioning->key.uses, column)) {
    throw SqlError(
        sqlstate::kInvalidTableDefinition,
        R"(cannot {} column "{}" because it is part of the partition key of relation "{}")", verb,
        table.columns[column].name, table.name);
  }
}

// The parent's lock stops its writers. So the new rows are read before that is taken, unless they
// are a default partition's, and read again only if a bound has changed meanwhile.
void attach_partition(Edit& edit, const ast::QualifiedName& parent_name, Oid oid,
                      const ast::PartitionBound& bound) {
  edit.lock_family(oid);
  Table partition = edit.lock(oid).value();
  edit.require_no_deferred_checks(partition, "ATTACH PARTITION");
  const CatalogPtr before = edit.catalog();
  const Table& seen = edit.resolve_table(*before, parent_name);
  edit.require(Demand::kOwnership, {&seen}, *before);
  std::optional<std::string> checked;
  if (bound.strategy) {
    const Table parent = with_partition(edit, seen, partition, bound);
    checked = bounds_of(*before, parent, partition);
    require_rows_belong(edit, *before, parent, partition);
  }
  edit.run_step([&] {  // So that a wait does not cost the check.
    link_partition(edit, edit.lock_table(parent_name), partition, bound, checked);
  });
}

void attach_new_partition(Edit& edit, Oid parent, Oid partition, const ast::PartitionBound& bound) {
  Table locked = edit.lock(parent).value();
  link_partition(edit, std::move(locked), edit.lock(partition).value(), bound, std::nullopt);
}

void unlist_partition(Edit& edit, const Table& partition) {
  Table parent = edit.lock(partition.partition_of).value();
  Partitioning& partitioning = *parent.partitioning;
  std::erase_if(partitioning.slots,
                [&](const PartitionSlot& slot) { return slot.table == partition.oid; });
  if (partitioning.default_partition == partition.oid) {
    partitioning.default_partition = catalog::kNoOid;
  }
  ++partitioning.membership_changes;
  edit.save(parent);
}

void detach_partition(Edit& edit, const Table& parent, const ast::QualifiedName& name) {
  require_partitioned(parent);
  const CatalogPtr before = edit.catalog();
  const Table& named = edit.resolve_table(*before, name);
  if (named.partition_of != parent.oid) {
    throw SqlError(sqlstate::kUndefinedTable,
                   R"(relation "{}" is not a partition of relation "{}")", named.name, parent.name);
  }
  edit.lock_family(named.oid);
  Table partition = edit.lock(named.oid).value();
  for (const CatalogPtr newest = edit.catalog();
       const Table* member : catalog::family_of(*newest, partition)) {
    edit.require_no_deferred_checks(*member, "DETACH PARTITION");
    refuse_to_leave_code_with_another(edit, *member);
  }
  require_no_children(edit, partition);
  log_detached(edit, partition.oid);
  unlist_partition(edit, partition);
  partition.partition_of = catalog::kNoOid;
  partition.bound = {};
  for (Index& index : partition.indexes) {
    index.inherits = catalog::kNoOid;
  }
  for (catalog::ForeignKey& key : partition.foreign_keys) {
    key.inherits = catalog::kNoOid;
  }
  std::erase_if(partition.triggers,
                [](const catalog::Trigger& each) { return each.inherits != catalog::kNoOid; });
  edit.save(partition);
  pass_down(edit, partition.oid);
  inherit_listings(edit, partition.oid);
}

}  // namespace baton::sql::ddl
