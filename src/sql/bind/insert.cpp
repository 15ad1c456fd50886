#include "sql/bind/insert.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "sql/bind/assignment.h"
#include "sql/bind/call.h"
#include "sql/bind/coerce.h"
#include "sql/bind/containers.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/names.h"
#include "sql/bind/query.h"
#include "sql/bind/row_security.h"
#include "sql/bind/same_value.h"
#include "sql/parse/parse.h"

namespace baton::sql::binding {
namespace {

using Overriding = ast::Insert::Overriding;

bool is_star(const ast::Target& target) {
  const auto* column = target.expr->as<ast::ColumnRef>();
  const auto* field = target.expr->as<ast::FieldSelection>();
  return (column != nullptr && column->star) || (field != nullptr && field->name.empty());
}

class RowBinder {
 public:
  RowBinder(Scope& scope, const ast::Insert& insert, const catalog::Table& table)
      : scope_(scope), binder_(scope.binder), insert_(insert), table_(table) {}

  // Sets the input and the assignments.
  void bind(bound::Modify& modify) {
    const ast::Query* source = insert_.source.get();
    if (source == nullptr) {
      modify.input = one_empty_row();
    } else if (const auto* values = source->as<ast::Values>(); values && is_plain(*source)) {
      modify.input = bind_values(*values);
    } else {
      modify.input = bind_selected(*source);
    }
    modify.assignments = with_defaults(binder_, table_, std::move(given_));
  }

 private:
  static bool is_plain(const ast::Query& query) {
    return query.with.empty() && query.order_by.empty() && !query.limit && !query.offset &&
           query.locking.empty();
  }

  struct Cell {
    const ast::Expr* written;
    ExprPtr bound;          // If it is one of the values that a star stands for.
    std::string_view name;  // Empty unless it is a column or a field.
  };

  std::vector<Cell> cells_of(const ast::ExprList& row) {
    std::vector<Cell> cells;
    cells.reserve(row.size());
    for (const ast::ExprPtr& written : row) {
      if (const auto expanded = expand_star(scope_, *written)) {
        for (const NamedValue& value : *expanded) {
          cells.push_back({written.get(), value.expr, value.name});
        }
      } else if (const auto* column = written->as<ast::ColumnRef>()) {
        cells.push_back({written.get(), nullptr, column->path.back()});
      } else {
        cells.push_back({written.get()});
      }
    }
    return cells;
  }

  // Without a list of columns, a short row fills the first ones.
  std::vector<catalog::ColumnPosition> target_columns(std::size_t width) const {
    std::vector<catalog::ColumnPosition> positions;
    positions.reserve(insert_.columns.size());
    for (const ast::ColumnName& name : insert_.columns) {
      const catalog::ColumnPosition position = find_assigned_column(table_, name);
      if (std::ranges::count(positions, position) > 0) {
        throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once",
                       name.name)
            .at(name.offset);
      }
      positions.push_back(position);
    }
    if (insert_.columns.empty()) {
      positions = table_.live_columns();
    } else if (width < positions.size()) {
      throw SqlError(sqlstate::kSyntaxError, "INSERT has more target columns than expressions")
          .at(insert_.columns[width].offset);
    }
    if (width > positions.size()) {
      throw SqlError(sqlstate::kSyntaxError, "INSERT has more expressions than target columns");
    }
    positions.resize(width);
    for (const catalog::ColumnPosition position : positions) {
      binder_.need_column(need_, position);
    }
    return positions;
  }

  // Whether a value that is given for the column goes in, and not the identity's.
  bool takes_value(const catalog::Column& column) const {
    if (column.is_generated()) {
      throw SqlError(sqlstate::kGeneratedAlways,
                     "cannot insert a non-DEFAULT value into column \"{}\"", column.name)
          .with_detail(fmt::format("Column \"{}\" is a generated column.", column.name));
    }
    if (column.identity == catalog::Identity::kAlways && insert_.overriding == Overriding::kNone) {
      throw SqlError(sqlstate::kGeneratedAlways,
                     "cannot insert a non-DEFAULT value into column \"{}\"", column.name)
          .with_detail(fmt::format(
              "Column \"{}\" is an identity column defined as GENERATED ALWAYS.", column.name))
          .with_hint("Use OVERRIDING SYSTEM VALUE to override.");
    }
    return column.identity == catalog::Identity::kNone ||
           insert_.overriding != Overriding::kUserValue;
  }

  ExprPtr bind_cell(const Cell& cell, const catalog::Column& column) {
    ExprPtr value = cell.bound ? coerce_to_column(binder_, cell.bound, column)
                               : bind_column_value(scope_, *cell.written, column);
    return cell.written->as<ast::Default>() || takes_value(column) ? value
                                                                   : default_value(binder_, column);
  }

  void note_filling(const std::vector<catalog::ColumnPosition>& positions,
                    absl::FunctionRef<bound::Filling::Value(std::size_t)> value_at) {
    if (binder_.variables == nullptr) {
      return;
    }
    bound::Filling filling{&table_};
    for (std::size_t i = 0; i < positions.size(); ++i) {
      filling.values.push_back(value_at(i));
    }
    if (!insert_.columns.empty()) {
      filling.columns = positions;
    }
    if (filling.columns.empty() ||
        !std::ranges::all_of(filling.values, &bound::Filling::Value::is_listed)) {
      binder_.statement.fillings.push_back(std::move(filling));
    }
  }

  void note_cells(const std::vector<catalog::ColumnPosition>& positions,
                  const std::vector<Cell>& row) {
    if (!std::ranges::all_of(row, &std::string_view::empty, &Cell::name)) {
      note_filling(positions, [&](std::size_t i) {
        return bound::Filling::Value{std::string(row[i].name), !row[i].bound};
      });
    }
  }

  RelPtr bind_values(const ast::Values& values) {
    const Override in_values(scope_.clause,
                             Clause{.name = "VALUES", .sets = values.rows.size() == 1});
    std::vector<Cell> row = cells_of(values.rows.front());
    const std::vector<catalog::ColumnPosition> positions = target_columns(row.size());
    given_.reserve(positions.size());
    if (values.rows.size() == 1) {
      note_cells(positions, row);
      for (const Cell& cell : row) {
        const catalog::ColumnPosition position = positions[given_.size()];
        given_.push_back({position, bind_cell(cell, table_.columns[position])});
      }
      if (!scope_.sets.empty()) {
        std::vector<const ast::Expr*> written(row.size());
        std::ranges::transform(row, written.begin(),
                               [](const Cell& cell) { return &*cell.written; });
        separate_sets(scope_, written, [&](std::size_t index) {
          given_[index].value = bind_cell(row[index], table_.columns[positions[index]]);
        });
      }
      return expand_sets(one_empty_row(), scope_.sets);
    }
    bound::Values result;
    for (const catalog::ColumnPosition position : positions) {
      const catalog::Column& column = table_.columns[position];
      result.columns.push_back(binder_.new_column(column.type, column.name));
      given_.push_back({position, binder_.reference(result.columns.back())});
    }
    result.rows.reserve(values.rows.size());
    for (const ast::ExprList& written : values.rows) {
      if (!result.rows.empty()) {
        row = cells_of(written);
      }
      check_row_length(written, row.size(), positions.size());
      note_cells(positions, row);
      ExprList& cells = result.rows.emplace_back(row.size());
      for (std::size_t i = 0; i < row.size(); ++i) {
        cells[i] = bind_cell(row[i], table_.columns[positions[i]]);
      }
    }
    return make_rel(std::move(result));
  }

  RelPtr bind_selected(const ast::Query& source) {
    const BoundQuery query = bind_query(binder_, &scope_, source);
    const std::vector<catalog::ColumnPosition> positions = target_columns(query.columns.size());
    note_filling(positions, [&](std::size_t i) -> bound::Filling::Value {
      const auto* select = source.as<ast::Select>();
      if (select == nullptr) {  // Its names are those of only one of its parts.
        return {};
      }
      const std::span targets(select->targets);
      const std::size_t rest = positions.size() - i;
      return {std::string(query.columns[i].name),
              std::ranges::none_of(targets.first(std::min(i + 1, targets.size())), is_star) ||
                  std::ranges::none_of(targets.last(std::min(rest, targets.size())), is_star)};
    });
    give(exprs_of(query.columns), positions);
    return query.rel;
  }

  void give(const ExprList& values, const std::vector<catalog::ColumnPosition>& positions) {
    for (std::size_t i = 0; i < positions.size(); ++i) {
      const catalog::Column& column = table_.columns[positions[i]];
      ExprPtr value = table_.is_temporary() && values[i]->type == column.type
                          ? recheck_all_but_nulls(binder_, values[i])
                          : coerce_to_column(binder_, values[i], column);
      if (takes_value(column)) {
        given_.push_back({positions[i], std::move(value)});
      }
    }
  }

  Scope& scope_;
  Binder& binder_;
  const ast::Insert& insert_;
  const catalog::Table& table_;
  std::size_t need_ = binder_.need(table_, catalog::kInsert);
  std::vector<bound::Assignment> given_;
};

bool includes(const ExprList& list, const ExprList& wanted) {
  return std::ranges::all_of(wanted, [&](const ExprPtr& a) {
    return std::ranges::any_of(list, [&](const ExprPtr& b) { return is_key_expression(*a, *b); });
  });
}

// Finds the unique indexes that ON CONFLICT (...) describes. The scope has only the table.
class ArbiterFinder {
 public:
  ArbiterFinder(Scope& scope, const ast::OnConflict& clause, std::span<const ColumnId> row)
      : scope_(scope), row_(row) {
    const Override in_index(scope.clause, Clause{.name = "index expressions", .subqueries = false});
    for (const ast::IndexKey& key : clause.keys) {
      const ast::ExprPtr expr =
          key.expr ? key.expr : ast::make_expr(ast::ColumnRef{{key.column}}, clause.offset);
      keys_.push_back(bind_expr(scope, *expr));
    }
  }

  bool matches(const catalog::Index& index) const {
    ExprList parts;
    for (const catalog::IndexPart& part : index.parts) {
      parts.push_back(part.column ? scope_.binder.reference(row_[*part.column])
                                  : bind_stored(part.expression_sql));
    }
    return includes(parts, keys_) && includes(keys_, parts);
  }

 private:
  ExprPtr bind_stored(std::string_view sql) const {
    std::vector<catalog::Need>& needs = scope_.binder.statement.needs;
    const Override not_read(needs, needs);  // The statement itself does not read these columns.
    return scope_.binder.in_stored_text([&] { return bind_expr(scope_, *parse_expression(sql)); });
  }

  Scope& scope_;
  std::span<const ColumnId> row_;
  ExprList keys_;
};

std::vector<const catalog::Index*> find_arbiters(Scope& scope, const ast::OnConflict& clause,
                                                 const catalog::Table& table,
                                                 std::span<const ColumnId> row) {
  const ArbiterFinder finder(scope, clause, row);
  std::vector<const catalog::Index*> arbiters;
  for (const catalog::Index& index : table.indexes) {
    const bool named =
        index.name == clause.constraint && index.constraint != catalog::IndexConstraint::kNone;
    if (index.is_declared_unique() &&
        (index.readable || index.fault != catalog::IndexFault::kNone) &&
        (!clause.constraint.empty() ? named : clause.keys.empty() || finder.matches(index))) {
      arbiters.push_back(&index);
    }
    if (named) {
      const std::size_t need = scope.binder.need(table, catalog::kSelect);
      scope.binder.statement.needs[need].columns.assign(index.uses.begin(), index.uses.end());
    }
  }
  if (arbiters.empty() && !clause.constraint.empty()) {
    throw SqlError(sqlstate::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist",
                   clause.constraint, table.name);
  }
  return arbiters;
}

bound::OnConflict bind_on_conflict(Scope& scope, const ast::Insert& insert,
                                   const bound::Modify& modify) {
  const ast::OnConflict& clause = *insert.on_conflict;
  const catalog::Table& table = *modify.table;
  if (!clause.assignments.empty() && clause.keys.empty() && clause.constraint.empty()) {
    throw SqlError(sqlstate::kSyntaxError,
                   "ON CONFLICT DO UPDATE requires inference specification or constraint name")
        .with_hint("For example, ON CONFLICT (column_name).")
        .at(clause.offset);
  }
  bound::OnConflict result{.existing = new_table_columns(scope.binder, table)};
  Scope rows(scope.binder, &scope);
  rows.add_table(table, insert.alias, result.existing);
  if (!clause.keys.empty()) {
    const ExprPtr known = bind_condition(
        rows, clause.index_predicate, {.name = "index predicates", .subqueries = false}, "WHERE");
    result.index_condition = known ? known : bool_constant(true);
  }
  result.names_no_key = clause.constraint.empty() && clause.keys.empty();
  if (std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
        return index.is_exclusion() && (result.names_no_key || index.name == clause.constraint);
      })) {
    throw unsupported("ON CONFLICT over an exclusion constraint");
  }
  result.arbiters = find_arbiters(rows, clause, table, result.existing);
  if (!clause.assignments.empty()) {
    rows.add_table(table, "excluded", modify.result);
    result.assignments =
        bind_set_list(rows, table, rows.entries.front().name, clause.assignments, nullptr);
    result.condition = bind_condition(rows, clause.where, {.name = "WHERE"}, "WHERE");
    if (const ExprPtr allows = allows_old_row(scope.binder, table, result.existing, "rw")) {
      result.condition = only_if(require_allowed(scope.binder, table, allows), result.condition);
    }
  }
  return result;
}

}  // namespace

bound::Modify bind_insert(Scope& scope, const ast::Insert& insert, const catalog::Table& table) {
  bound::Modify modify{.kind = bound::ModifyKind::kInsert, .table = &table};
  RowBinder(scope, insert, table).bind(modify);
  modify.result = new_table_columns(scope.binder, table);
  if (insert.on_conflict) {
    modify.on_conflict = bind_on_conflict(scope, insert, modify);
    modify.result.push_back(scope.binder.new_column(TypeId::kXid, "xmax"));
  }
  return modify;
}

}  // namespace baton::sql::binding
