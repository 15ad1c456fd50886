#include <algorithm>

// Last, for its macros.
#include "sql/parse/convert.h"
#include "types/type.h"

namespace baton::sql::raw_tree {
namespace {

// LimitOption is the one enum that libpg_query numbers differently from PostgreSQL's headers.
constexpr int kLimitWithTies = 2;

ast::FromPtr convert_from_item(const Node& node, Depth depth);

// Text sorts by its bytes, so the classes for patterns order it as the default ones do.
void check_operator_class(const ast::QualifiedName& name) {
  std::string_view type = name.name;
  const bool built_in =
      (name.schema.empty() || name.schema == "pg_catalog") && type.ends_with("_ops");
  type = type.substr(0, type.rfind(type.ends_with("_pattern_ops") ? "_pattern" : "_ops"));
  if (name.name != "gin_trgm_ops" &&
      (!built_in || (types::find_type(type) == nullptr && type != "array" && type != "enum" &&
                     type != "jsonb_path" && type != "range"))) {
    throw unsupported(fmt::format("operator class \"{}\"", name.name));
  }
}

ast::Alias convert_alias(const Alias* alias) {
  return alias ? ast::Alias{alias->aliasname, names(alias->colnames)} : ast::Alias{};
}

ast::FromItem convert_join(const JoinExpr& join, Depth depth) {
  using Kind = ast::Join::Kind;
  refuse_if(join.join_using_alias, "JOIN ... USING ... AS");
  return {ast::Join{.kind = join.jointype == JOIN_LEFT    ? Kind::kLeft
                            : join.jointype == JOIN_RIGHT ? Kind::kRight
                            : join.jointype == JOIN_FULL  ? Kind::kFull
                                                          : Kind::kInner,
                    .left = convert_from_item(*join.larg, depth),
                    .right = convert_from_item(*join.rarg, depth),
                    .natural = join.isNatural,
                    .using_columns = names(join.usingClause),
                    .condition = convert_expr(join.quals, depth)},
          convert_alias(join.alias)};
}

// SYSTEM may take any rows, so it takes them as BERNOULLI does.
ast::FromItem convert_sample(const RangeTableSample& sample, Depth depth) {
  const std::string method = convert_name(sample.method, sample.location).name;
  if (method != "system" && method != "bernoulli") {
    throw SqlError(sqlstate::kUndefinedObject, "tablesample method {} does not exist", method)
        .at(sample.location);
  }
  if (list_length(sample.args) != 1) {
    throw SqlError(sqlstate::kInvalidTablesampleArgument,
                   "tablesample method {} requires 1 argument", method)
        .at(sample.location);
  }
  const auto& table = as<RangeVar>(sample.relation);
  return {ast::FromTable{convert_name(table), convert_expr(nth(sample.args, 0), depth),
                         convert_expr(sample.repeatable, depth)},
          convert_alias(table.alias)};
}

ast::FromItem convert_functions(const RangeFunction& range, Depth depth) {
  ast::Alias alias = convert_alias(range.alias);
  for_each<ColumnDef>(range.coldeflist, [&](const ColumnDef& column) {
    refuse_if(column.collClause, "COLLATE in a column definition list");
    alias.columns.emplace_back(column.colname);
    alias.column_types.push_back(convert_type(*column.typeName));
  });
  const auto call = [&](const List& call_and_columns) {
    refuse_if(nth(&call_and_columns, 1), "a column definition list within ROWS FROM");
    return convert_expr(nth(&call_and_columns, 0), depth);
  };
  return {ast::FromFunctions{map<List>(range.functions, call), range.ordinality}, std::move(alias)};
}

ast::FromPtr convert_from_item(const Node& node, Depth depth) {
  const auto share = [](ast::FromItem item) {
    return std::make_shared<const ast::FromItem>(std::move(item));
  };
  switch (node.type) {
    case T_RangeVar: {
      const auto& table = as<RangeVar>(&node);
      return share({ast::FromTable{convert_name(table)}, convert_alias(table.alias)});
    }
    case T_RangeSubselect: {
      const auto& range = as<RangeSubselect>(&node);
      return share({ast::FromSubquery{convert_query(range.subquery, depth), range.lateral},
                    convert_alias(range.alias)});
    }
    case T_RangeFunction:
      return share(convert_functions(as<RangeFunction>(&node), depth));
    case T_JoinExpr:
      return share(convert_join(as<JoinExpr>(&node), depth.below_query()));
    case T_RangeTableSample:
      return share(convert_sample(as<RangeTableSample>(&node), depth));
    default:
      throw unsupported("XMLTABLE");
  }
}

// A list of items becomes a chain of joins, so each one counts as a level.
std::vector<ast::FromPtr> convert_from(const List* list, Depth depth) {
  for (int i = 1; i < list_length(list); ++i) {
    depth = depth.below_query();
  }
  return map(list, [&](const Node& item) { return convert_from_item(item, depth); });
}

std::vector<ast::Target> convert_targets(const List* list, Depth depth) {
  return map<ResTarget>(list, [&](const ResTarget& target) {
    return ast::Target{convert_expr(target.val, depth), text(target.name)};
  });
}

ast::ColumnName convert_assigned_column(const ResTarget& target, Depth depth) {
  ast::ColumnName column{target.name, target.location};
  if (target.indirection != nullptr) {
    for_each(target.indirection, [&](const Node&) { depth = depth.below_expression(); });
    column.part = convert_steps(ast::make_expr(ast::ColumnRef{{column.name}}, column.offset),
                                target.indirection, depth);
  }
  return column;
}

ast::ColumnName convert_inserted_column(const ResTarget& target) {
  refuse_if(target.indirection, "inserting into an element or field of a column", target.location);
  return {target.name, target.location};
}

bool has_star(const ast::RowConstructor& row) {
  return std::ranges::any_of(row.fields, [](const ast::ExprPtr& field) {
    const auto* column = field->as<ast::ColumnRef>();
    const auto* selection = field->as<ast::FieldSelection>();
    return (column != nullptr && column->star) || (selection != nullptr && selection->name.empty());
  });
}

// The grammar gives one target for each column of `SET (a, b) = source`, all sharing the source.
std::vector<ast::Assignment> convert_assignments(const List* list, Depth depth) {
  std::vector<ast::Assignment> result;
  result.reserve(list_length(list));
  ast::ExprPtr source;
  for_each<ResTarget>(list, [&](const ResTarget& target) {
    ast::ColumnName column = convert_assigned_column(target, depth);
    if (target.val->type != T_MultiAssignRef) {
      result.push_back({{std::move(column)}, convert_expr(target.val, depth)});
      return;
    }
    const auto& part = as<MultiAssignRef>(target.val);
    const bool is_row = part.source->type == T_RowExpr;
    if (!is_row &&
        (part.source->type != T_SubLink || as<SubLink>(part.source).subLinkType != EXPR_SUBLINK)) {
      throw SqlError(
          sqlstate::kFeatureNotSupported,
          "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression");
    }
    source = part.colno == 1 ? convert_expr(part.source, depth) : source;
    if (const auto* row = source->as<ast::RowConstructor>(); is_row && !has_star(*row)) {
      if (std::ssize(row->fields) != part.ncolumns) {
        throw SqlError(sqlstate::kSyntaxError, "number of columns does not match number of values")
            .at(source->offset);
      }
      result.push_back({{std::move(column)}, row->fields[part.colno - 1]});
    } else if (part.colno == 1) {
      result.push_back({{std::move(column)}, source, is_row});
    } else {
      result.back().columns.push_back(std::move(column));
    }
  });
  return result;
}

ast::Query start_query(const WithClause* with, Depth depth) {
  using Materialize = ast::CommonTable::Materialize;
  ast::Query query;
  if (with == nullptr) {
    return query;
  }
  query.recursive = with->recursive;
  query.with = map<CommonTableExpr>(with->ctes, [&](const CommonTableExpr& table) {
    refuse_if(table.search_clause, "SEARCH in a WITH query", table.location);
    refuse_if(table.cycle_clause, "CYCLE in a WITH query", table.location);
    // Each may read the one before it, so running the last can nest through them all.
    depth = depth.below_expression();
    return ast::CommonTable{
        .name = table.ctename,
        .columns = names(table.aliascolnames),
        .materialize = table.ctematerialized == CTEMaterializeAlways  ? Materialize::kAlways
                       : table.ctematerialized == CTEMaterializeNever ? Materialize::kNever
                                                                      : Materialize::kDefault,
        .query = convert_query(table.ctequery, depth),
        .offset = table.location};
  });
  return query;
}

ast::Select convert_plain_select(const SelectStmt& select, Depth depth) {
  ast::Select result{.distinct = select.distinctClause != nullptr};
  // Plain DISTINCT is a list of one null.
  if (result.distinct && nth(select.distinctClause, 0) != nullptr) {
    result.distinct_on = convert_exprs(select.distinctClause, depth);
  }
  result.targets = convert_targets(select.targetList, depth);
  result.from = convert_from(select.fromClause, depth);
  result.where = convert_expr(select.whereClause, depth);
  result.group_by = convert_exprs(select.groupClause, depth);
  result.distinct_groupings = select.groupDistinct;
  result.having = convert_expr(select.havingClause, depth);
  result.windows = map<WindowDef>(
      select.windowClause, [&](const WindowDef& window) { return convert_window(window, depth); });
  return result;
}

ast::SetOperation convert_set_operation(const SelectStmt& select, Depth depth) {
  using Kind = ast::SetOperation::Kind;
  return {.kind = select.op == SETOP_UNION       ? Kind::kUnion
                  : select.op == SETOP_INTERSECT ? Kind::kIntersect
                                                 : Kind::kExcept,
          .all = select.all,
          .left = convert_query(select.larg, depth),
          .right = convert_query(select.rarg, depth)};
}

ast::RowLocking convert_locking(const LockingClause& clause) {
  using Strength = ast::RowLocking::Strength;
  using Wait = ast::RowLocking::Wait;
  return {.strength = clause.strength == LCS_FORKEYSHARE      ? Strength::kKeyShare
                      : clause.strength == LCS_FORSHARE       ? Strength::kShare
                      : clause.strength == LCS_FORNOKEYUPDATE ? Strength::kNoKeyUpdate
                                                              : Strength::kUpdate,
          .wait = clause.waitPolicy == LockWaitSkip    ? Wait::kSkipLocked
                  : clause.waitPolicy == LockWaitError ? Wait::kNoWait
                                                       : Wait::kBlock,
          .tables = map<RangeVar>(clause.lockedRels,
                                  [](const RangeVar& table) { return convert_name(table); })};
}

ast::OnConflict convert_on_conflict(const OnConflictClause& clause, Depth depth) {
  ast::OnConflict result{.assignments = convert_assignments(clause.targetList, depth),
                         .where = convert_expr(clause.whereClause, depth),
                         .offset = clause.location};
  if (clause.infer != nullptr) {
    result.keys = convert_index_keys(clause.infer->indexElems, depth);
    result.index_predicate = convert_expr(clause.infer->whereClause, depth);
    result.constraint = text(clause.infer->conname);
  }
  return result;
}

ast::Insert::Overriding convert_overriding(OverridingKind kind) {
  using Overriding = ast::Insert::Overriding;
  return kind == OVERRIDING_USER_VALUE     ? Overriding::kUserValue
         : kind == OVERRIDING_SYSTEM_VALUE ? Overriding::kSystemValue
                                           : Overriding::kNone;
}

ast::QueryPtr convert_insert(const InsertStmt& insert, Depth depth) {
  ast::Query query = start_query(insert.withClause, depth);
  auto& result = query.body.emplace<ast::Insert>();
  result.table = convert_name(*insert.relation);
  result.alias = convert_alias(insert.relation->alias).name;
  result.columns = map<ResTarget>(insert.cols, convert_inserted_column);
  result.overriding = convert_overriding(insert.override);
  if (insert.selectStmt != nullptr) {
    result.source = convert_query(insert.selectStmt, depth);
  }
  if (insert.onConflictClause != nullptr) {
    result.on_conflict = convert_on_conflict(*insert.onConflictClause, depth);
  }
  result.returning = convert_targets(insert.returningList, depth);
  return std::make_shared<ast::Query>(std::move(query));
}

ast::QueryPtr convert_update(const UpdateStmt& update, Depth depth) {
  ast::Query query = start_query(update.withClause, depth);
  query.body = ast::Update{.table = convert_name(*update.relation),
                           .alias = convert_alias(update.relation->alias).name,
                           .assignments = convert_assignments(update.targetList, depth),
                           .from = convert_from(update.fromClause, depth),
                           .where = convert_expr(update.whereClause, depth),
                           .returning = convert_targets(update.returningList, depth)};
  return std::make_shared<ast::Query>(std::move(query));
}

ast::QueryPtr convert_delete(const DeleteStmt& deletion, Depth depth) {
  ast::Query query = start_query(deletion.withClause, depth);
  query.body = ast::Delete{.table = convert_name(*deletion.relation),
                           .alias = convert_alias(deletion.relation->alias).name,
                           .from = convert_from(deletion.usingClause, depth),
                           .where = convert_expr(deletion.whereClause, depth),
                           .returning = convert_targets(deletion.returningList, depth)};
  return std::make_shared<ast::Query>(std::move(query));
}

ast::MergeAction convert_merge_action(const MergeWhenClause& clause, Depth depth) {
  ast::MergeAction action{clause.matched, convert_expr(clause.condition, depth)};
  if (clause.commandType == CMD_INSERT) {
    auto& insert = action.change.emplace<ast::Insert>();
    insert.columns = map<ResTarget>(clause.targetList, convert_inserted_column);
    insert.overriding = convert_overriding(clause.override);
    if (clause.values != nullptr) {
      insert.source = std::make_shared<ast::Query>(
          ast::Query{.body = ast::Values{{convert_exprs(clause.values, depth)}}});
    }
  } else if (clause.commandType == CMD_UPDATE) {
    action.change = ast::Update{.assignments = convert_assignments(clause.targetList, depth)};
  } else if (clause.commandType == CMD_DELETE) {
    action.change = ast::Delete{};
  }
  return action;
}

ast::QueryPtr convert_merge(const MergeStmt& merge, Depth depth) {
  ast::Query query = start_query(merge.withClause, depth);
  query.body = ast::Merge{
      .table = convert_name(*merge.relation),
      .alias = convert_alias(merge.relation->alias).name,
      .source = convert_from_item(*merge.sourceRelation, depth),
      .condition = convert_expr(merge.joinCondition, depth),
      .actions = map<MergeWhenClause>(merge.mergeWhenClauses, [&](const MergeWhenClause& clause) {
        return convert_merge_action(clause, depth);
      })};
  return std::make_shared<ast::Query>(std::move(query));
}

}  // namespace

ast::QueryPtr convert_select_ignoring_into(const SelectStmt& select, Depth depth) {
  auto query = std::make_shared<ast::Query>(start_query(select.withClause, depth));
  if (select.op != SETOP_NONE) {
    query->body = convert_set_operation(select, depth);
  } else if (select.valuesLists != nullptr) {
    query->body = ast::Values{
        map<List>(select.valuesLists, [&](const List& row) { return convert_exprs(&row, depth); })};
  } else {
    query->body = convert_plain_select(select, depth);
  }
  query->order_by = convert_sort_keys(select.sortClause, depth);
  query->limit = convert_expr(select.limitCount, depth);
  query->offset = convert_expr(select.limitOffset, depth);
  query->with_ties = static_cast<int>(select.limitOption) == kLimitWithTies;
  query->locking = map<LockingClause>(select.lockingClause, convert_locking);
  return query;
}

ast::QueryPtr convert_query(const void* node, Depth depth) {
  depth = depth.below_query();
  switch (tag(node)) {
    case T_SelectStmt:
      if (const IntoClause* into = as<SelectStmt>(node).intoClause) {
        throw SqlError(sqlstate::kSyntaxError, "SELECT ... INTO is not allowed here")
            .at(into->rel->location);
      }
      return convert_select_ignoring_into(as<SelectStmt>(node), depth);
    case T_InsertStmt:
      return convert_insert(as<InsertStmt>(node), depth);
    case T_UpdateStmt:
      return convert_update(as<UpdateStmt>(node), depth);
    case T_DeleteStmt:
      return convert_delete(as<DeleteStmt>(node), depth);
    case T_MergeStmt:
      return convert_merge(as<MergeStmt>(node), depth);
    default:
      throw unsupported("a utility statement in place of a query");
  }
}

std::vector<ast::IndexKey> convert_index_keys(const List* list, Depth depth) {
  return map<IndexElem>(list, [&](const IndexElem& key) {
    refuse_if(key.opclassopts, "options of an operator class");
    if (key.opclass != nullptr) {
      check_operator_class(convert_name(key.opclass, -1));
    }
    if (key.collation != nullptr) {
      convert_collation(key.collation, -1);
    }
    return ast::IndexKey{text(key.name), convert_expr(key.expr, depth), key.ordering == SORTBY_DESC,
                         nulls_come_first(key.ordering, key.nulls_ordering),
                         key.opclass != nullptr ? names(key.opclass).back() : ""};
  });
}

}  // namespace baton::sql::raw_tree
