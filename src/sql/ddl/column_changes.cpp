#include "sql/ddl/column_changes.h"
#include "catalog/large_values.h"
#include "catalog/row_layout.h"

#include "catalog/change_recorder.h"
#include "catalog/domains.h"
#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/postponed.h"
#include "catalog/routine_reach.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/generated.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/source_changes.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/views.h"
#include "sql/exec/row_expression.h"
#include "sql/parse/parse.h"
#include "txn/store.h"
#include "types/cast.h"
#include "types/io.h"
#include "types/likeness.h"

namespace baton::sql::ddl {
namespace {

bool rows_always_fit(const Table& table) {
  const catalog::RowLayout layout(table, table.layout_version);
  return layout.head_bytes + layout.variable.size() * catalog::kLargeCellBytes <=
         txn::kMaxValueBytes;
}

using types::Type;
using types::TypeId;

// Whether every stored value and key of one type is also the right one for the other.
bool is_relabelling(Type from, Type to) {
  if (from.base() == to.base()) {
    return true;
  }
  const auto is_string = [](Type type) {
    return type.id == TypeId::kText || type.id == TypeId::kVarchar;
  };
  return is_string(from) && is_string(to) &&
         (to.typmod < 0 || (from.typmod >= 0 && from.typmod <= to.typmod));
}

// NULL if it has none, or one that may vary or fail. LIKE may have copied another role's function.
types::Value constant_default(Edit& edit, const Table& table, const Column& column,
                              exec::ShapeCompiler& compiler, Arena& arena) try {
  return column.default_sql.empty() || !column.default_uses.empty() ||
                 catalog::names_routine(column.default_sql) ||
                 edit.define(*parse_expression(column.default_sql), ExpressionUse::kDefault, table,
                             &column)
                         .volatility == types::Volatility::kVolatile
             ? types::Value::null()
             : compiler.compile(table, column.default_sql, column.type)
                   ->evaluate({}, arena)
                   .copy_to(arena);
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return types::Value::null();
}

void recast_default(Edit& edit, Table& table, ColumnPosition position) {
  const Column& column = table.columns[position];
  try {
    set_default(edit, table, position, parse_expression(column.default_sql).get());
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDatatypeMismatch) {
      throw;
    }
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "default for column \"{}\" cannot be cast automatically to type {}", column.name,
                   types::format_type(column.type.id));
  }
}

void require_unused_by_views(const catalog::Catalog& catalog, const Table& table,
                             ColumnPosition position) {
  if (const auto views = views_using(catalog, table.oid, position); !views.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "cannot alter type of a column used by a view or rule")
        .with_detail(fmt::format("view {} depends on column \"{}\"",
                                 catalog.table(views.front()).name, table.columns[position].name));
  }
}

// Notes whether a conversion gives any row another value than a subscriber would read from the old.
class WatchedConversion final : public catalog::RowExpression {
 public:
  WatchedConversion(ColumnChange change, TypeId from, TypeId to, const types::Context& context,
                    bool& has_changed)
      : change_(std::move(change)),
        from_(from),
        to_(to),
        context_(types::as_in_a_stream(context)),
        has_changed_(has_changed) {}

  types::Value evaluate(std::span<const types::Value> row, Arena& arena) override {
    const types::Value value = change_.value->evaluate(row, arena);
    context_.arena = &arena;
    has_changed_ = has_changed_ || !is_same(row[change_.column], value);
    return value;
  }

 private:
  // The subscriber's column may have either type.
  bool is_same(types::Value old, types::Value value) {
    if (old.is_null() || value.is_null()) {
      return old.is_null() == value.is_null();
    }
    const std::string before = types::to_text(old, from_, context_);
    const std::string after = types::to_text(value, to_, context_);
    return types::read_alike(before, after, to_, context_) &&
           (types::find_ordering(from_) == nullptr ||
            types::read_alike(before, after, from_, context_));
  }

  const ColumnChange change_;
  const TypeId from_;
  const TypeId to_;
  types::Context context_;
  bool& has_changed_;
};

// A composite value counts as stable, though its text settles it.
bool is_one_literal(const ast::ExprPtr& value) {
  const ast::Cast* cast = value ? value->as<ast::Cast>() : nullptr;
  return value && (cast != nullptr ? cast->argument : value)->as<ast::Literal>() != nullptr;
}

// Such as 'now' or 'today', whose value is fixed as the default is defined.
bool has_literal_of_the_clock(Edit& edit, const ast::Expr& value, const Table& table,
                              const Column& column) {
  constexpr std::int64_t kMicrosInTwoAndAHalfDays = 60 * 3'600'000'000;
  const CatalogPtr newest = edit.catalog();
  const auto stored_after = [&](std::int64_t micros) {
    types::Context session = edit.context().functions;
    session.transaction_start += micros;
    return define_expression(value, ExpressionUse::kDefault, table,
                             {*newest, edit.binding(*newest).search_path, session}, &column)
        .sql;
  };
  return stored_after(0) != stored_after(kMicrosInTwoAndAHalfDays);
}

// A temporary table's new values are computed and checked by the snapshot's functions and domains.
// Like any write, that fails on the primary unless they are the newest too.
void require_newest_rules(const Edit& edit, Oid table) {
  const CatalogPtr seen = edit.catalog();
  const CatalogPtr newest = edit.context().session.newest_catalog();
  if (seen != newest && edit.transaction().store().is_primary() &&
      !catalog::runs_same_routines(seen->table(table), *seen, *newest)) {
    throw catalog::outdated_shape(seen->table(table).name);
  }
}

}  // namespace

void ColumnChanges::prepare(const ast::alter::SetType& action) {
  const ColumnPosition position = require_column(original_, action.column);
  if (action.conversion && original_.columns[position].is_generated()) {
    throw SqlError(sqlstate::kInvalidColumnDefinition,
                   "cannot specify USING when altering type of generated column");
  }
  const Type from = original_.columns[position].type;
  const Column column{.name = action.column, .type = resolve_type(edit_, action.type)};
  require_storable(column.name, column.type);
  if (!action.conversion &&
      !types::can_cast(from.id, column.type.id, types::CastContext::kAssignment)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "column \"{}\" cannot be cast automatically to type {}", column.name,
                   types::format_type(column.type.id))
        .with_hint(fmt::format("You might need to specify \"USING {}::{}\".", column.name,
                               types::format_type(column.type)));
  }
  const ast::ExprPtr value =
      action.conversion ? action.conversion : ast::make_expr(ast::ColumnRef{{column.name}});
  ExpressionDefinition conversion =
      edit_.define(*value, ExpressionUse::kConversion, original_, &column);
  for (const ColumnPosition used : conversion.columns) {
    catalog::require_upgraded(original_, used);
  }
  values_[position] = std::move(conversion.sql);
  rewrites_ |= action.conversion || !is_relabelling(from, column.type);
}

// As in PostgreSQL, `price / 2` stays a division of numerics when `price` becomes an integer.
void ColumnChanges::keep_types_in_expressions(Table& table, ColumnPosition position) const {
  const CatalogPtr newest = edit_.catalog();
  const auto keep = [&](std::string& sql, Type type) {
    if (!sql.empty()) {
      sql = show_casts(sql, original_, type, edit_.binding(*newest));
    }
  };
  // An expression that reads a column which changed earlier has been dealt with.
  const auto is_due = [&](catalog::Columns uses) {
    return catalog::contains(uses, position) && !catalog::overlap(uses, retyped_);
  };
  keep(table.columns[position].default_sql, table.columns[position].type);
  for (catalog::Check& check : table.checks) {
    if (is_due(check.uses)) {
      keep(check.sql, TypeId::kBool);
    }
  }
  for (Index& index : table.indexes) {
    if (is_due(index.uses)) {
      keep(index.predicate_sql, TypeId::kBool);
      for (catalog::IndexPart& part : index.parts) {
        keep(part.expression_sql, part.type);
      }
    }
  }
}

void ColumnChanges::set_type(Table& table, const ast::alter::SetType& action) {
  const ColumnPosition position = require_column(table, action.column);
  Column& column = table.columns[position];
  if (column.type != original_.columns[position].type) {
    throw SqlError(sqlstate::kFeatureNotSupported, "cannot alter type of column \"{}\" twice",
                   column.name);
  }
  require_unused_by_views(*edit_.catalog(), table, position);
  for (const catalog::Trigger& trigger : table.triggers) {
    if (std::ranges::count(trigger.uses, position) != 0) {
      throw unsupported("altering the type of a column used in a trigger definition")
          .with_detail(
              fmt::format(R"(Trigger "{}" depends on column "{}".)", trigger.name, column.name));
    }
  }
  if (const auto generated = generated_from(table, position); !generated.empty()) {
    throw unsupported("altering the type of a column used by a generated column")
        .with_detail(fmt::format(R"(Column "{}" is used by generated column "{}".)", column.name,
                                 table.columns[generated.front()].name));
  }
  const Type type = resolve_type(edit_, action.type);
  if (type.id != column.type.id) {
    keep_types_in_expressions(table, position);
    retyped_.push_back(position);
  }
  column.type = type;
  column.storage = catalog::ColumnStorage::kDefault;
  if (column.identity != catalog::Identity::kNone) {
    change_sequence(edit_, column.identity_sequence, {}, column.type);
  } else if (column.is_generated()) {
    set_generation(edit_, table, position, *parse_expression(column.generated_sql));
  } else if (!column.default_sql.empty()) {
    recast_default(edit_, table, position);
  }
}

void ColumnChanges::add_column(Table& table, const ast::ColumnDefinition& definition) {
  const ColumnPosition position = define_column(edit_, table, definition);
  Column& column = table.columns[position];
  column.added_in = ++table.layout_version;
  std::string& value = values_[position];
  if (definition.generated) {
    set_generation(edit_, table, position, *definition.generated);
    value = column.generated_sql;
    rewrites_ = true;
    return;
  }
  value = column.identity != catalog::Identity::kNone
              ? next_value_sql(column.identity_sequence)
              : catalog::default_of(column, *edit_.catalog());
  value = value.empty() ? "NULL" : value;
  const types::Volatility volatility =
      edit_.define(*parse_expression(value), ExpressionUse::kDefault, table, &column).volatility;
  if (volatility == types::Volatility::kVolatile) {
    rewrites_ = true;
    varying_.insert(position);
  }
  adds_unrepeatable_values_ |=
      (volatility != types::Volatility::kImmutable && !is_one_literal(definition.default_value)) ||
      (definition.default_value &&
       has_literal_of_the_clock(edit_, *definition.default_value, table, column));
}

// The rows stay as they are, and the shape says what they hold in the columns that they lack.
void ColumnChanges::keep_old_rows(Table& table) const {
  const CatalogPtr newest = edit_.catalog();
  exec::ShapeCompiler compiler(*newest, edit_.context().functions,
                               exec::ShapeCompiler::RunAs::kAuthor);
  Arena arena;
  for (std::size_t position = original_.columns.size(); position < table.columns.size();
       ++position) {
    Column& column = table.columns[position];
    const auto expression = compiler.compile(original_, values_.at(position), column.type);
    if (const types::Value value = expression->evaluate({}, arena); !value.is_null()) {
      types::pack_value(value, column.missing_value.emplace());
    } else if (column.not_null) {
      validate_not_null(edit_, table, position);
    }
  }
}

// A rewrite has put the value in the rows, and not in the shape. One that gives each row another
// has stopped the subscribers already.
void ColumnChanges::tell_subscribers_of(const Table& table, ColumnPosition added) const {
  const Column& column = table.columns[added];
  if (table.listings.empty() || varying_.contains(added)) {
    return;
  }
  if (column.missing_value || column.is_generated()) {
    ByteReader packed(column.missing_value ? std::string_view(*column.missing_value) : "");
    return log_added_column(edit_, table, column,
                            packed.done() ? types::Value::null() : types::unpack_value(packed));
  }
  const CatalogPtr newest = edit_.catalog();
  exec::ShapeCompiler compiler(*newest, edit_.context().functions,
                               exec::ShapeCompiler::RunAs::kAuthor);
  Arena arena;
  const auto expression = compiler.compile(original_, values_.at(added), column.type);
  log_added_column(edit_, table, column, expression->evaluate({}, arena));
}

void ColumnChanges::finish() {
  require_newest_rules(edit_, original_.oid);
  change_rows();
  if (adds_unrepeatable_values_ && !original_.listings.empty() && has_rows(edit_, original_.oid)) {
    catalog::record_rewrite(edit_.transaction(), *edit_.catalog(),
                            edit_.catalog()->table(original_.oid));
  }
  // A subscriber goes by names, so it cannot tell a column that has taken another's.
  const CatalogPtr saved = edit_.catalog();
  if (const Table& now = saved->table(original_.oid);
      !now.listings.empty() && std::ranges::any_of(values_, [&](const auto& each) {
        return original_.find_column(now.columns[each.first].name).value_or(each.first) !=
               each.first;
      })) {
    catalog::record_rewrite(edit_.transaction(), *saved, now);
  }
  const CatalogPtr newest = edit_.catalog();
  const Table& table = newest->table(original_.oid);
  for (std::size_t position = original_.columns.size(); position < table.columns.size();
       ++position) {
    catalog::record_column_name(edit_.transaction(), *newest, table, table.columns[position].name);
    tell_subscribers_of(table, position);
  }
  for (const catalog::Check& check : catalog::checks_of_domains(table, *newest)) {
    if (const ColumnPosition position = check.uses[0];
        values_.contains(position) || position >= original_.columns.size() ||
        original_.columns[position].type.domain != table.columns[position].type.domain) {
      validate_check(edit_, table, check);
    }
  }
}

void ColumnChanges::change_rows() {
  if (values_.empty()) {
    return;
  }
  Table table = *edit_.lock(original_.oid);
  if (values_.begin()->first < original_.columns.size()) {
    refresh_index_parts(edit_, table);
    refresh_checks(edit_, table);
  }
  // A rewrite finds any row that has outgrown the limit, and could never be written again.
  if (!rewrites_ && (table.columns.size() == original_.columns.size() || rows_always_fit(table))) {
    keep_old_rows(table);
    edit_.save(table);
    return;
  }
  const CatalogPtr newest = edit_.catalog();
  exec::ShapeCompiler compiler(*newest, edit_.context().functions,
                               exec::ShapeCompiler::RunAs::kAuthor);
  catalog::Session& session = edit_.context().session;
  const bool is_watched = !table.listings.empty() || session.logs_writes();
  bool changes_values = !is_watched && values_.begin()->first < original_.columns.size();
  RowSource source{original_};
  std::vector<ColumnPosition> changed;
  for (const auto& [position, sql] : values_) {
    const Column& column = table.columns[position];
    const bool is_derived = column.is_generated() && position >= original_.columns.size();
    source.changes.push_back(
        {position, compiler.compile(is_derived ? table : original_, sql, column.type), is_derived});
    changed.push_back(position);
    if (is_watched && position < original_.columns.size()) {
      ColumnChange& change = source.changes.back();
      change = {position, std::make_unique<WatchedConversion>(
                              std::move(change), original_.columns[position].type.id,
                              column.type.id, edit_.context().functions, changes_values)};
    }
  }
  session.refuse_tables_being_filled(*newest, {&table.oid, 1});
  rewrite_table(edit_, Table(table), table, source);
  edit_.save(table);
  if (changes_values && !table.is_temporary()) {
    session.note_write();
    catalog::record_rewrite(edit_.transaction(), *edit_.catalog(), table);
  }
  revalidate_constraints(edit_, table, changed);
}

void leave_room_for_defaults(Edit& edit, Table& table) {
  if (rows_always_fit(table)) {
    return;
  }
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  const catalog::RowLayout layout(table, 0);
  Arena arena;
  std::size_t bits = 8;  // The layout's version.
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    Column& column = table.columns[position];
    const catalog::Slot& slot = layout.slots[position];
    if (slot.place == catalog::Slot::Place::kKey) {
      continue;
    }
    const types::Value value = constant_default(edit, table, column, compiler, arena);
    std::size_t bytes = slot.storage.width();
    if (bytes == 0) {
      const std::size_t whole = column.is_generated() ? SIZE_MAX
                                : value.is_null()     ? 0
                                                      : slot.storage.encode(value, arena).size();
      bytes = sizeof(std::uint16_t) + std::min(whole, catalog::kLargeCellBytes);
    }
    bits += 1 + 8 * bytes;
    if (bits > 8 * txn::kMaxValueBytes) {
      column.added_in = ++table.layout_version;
      if (!value.is_null()) {
        types::pack_value(value, column.missing_value.emplace());
      }
    }
  }
}

}  // namespace baton::sql::ddl
