#include <absl/strings/numbers.h>

#include <array>

#include "runtime/stoppable.h"
#include "sql/parse/overload_marks.h"
// Last, for its macros.
#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

using ast::make_expr;

ast::Literal convert_constant(const A_Const& constant) {
  using Kind = ast::Literal::Kind;
  if (constant.isnull) {
    return {};
  }
  switch (constant.val.node.type) {
    case T_Integer:
      return {.kind = Kind::kInteger, .integer = constant.val.ival.ival};
    case T_Boolean:
      return {.kind = Kind::kBoolean, .integer = constant.val.boolval.boolval ? 1 : 0};
    case T_String:
      return {.kind = Kind::kString, .text = constant.val.sval.sval};
    case T_Float:
      // The grammar calls every integer beyond 32 bits a float.
      if (std::int64_t value = 0; absl::SimpleAtoi(constant.val.fval.fval, &value)) {
        return {.kind = Kind::kInteger, .integer = value};
      }
      return {.kind = Kind::kDecimal, .text = constant.val.fval.fval};
    default:
      throw unsupported("this kind of constant").at(constant.location);
  }
}

ast::ExprPtr convert_column(const ColumnRef& column) {
  ast::ColumnRef result;
  result.path.reserve(list_length(column.fields));
  for_each(column.fields, [&](const Node& field) {
    if (field.type == T_A_Star) {
      result.star = true;
    } else {
      result.path.emplace_back(as<String>(&field).sval);
    }
  });
  if (list_length(column.fields) == 4) {
    require_own_database(result.path.front(), column.location);
    result.path.erase(result.path.begin());
  }
  return make_expr(std::move(result), column.location);
}

// Operators and collations exist only in pg_catalog.
std::string built_in_name(const List* parts, int offset, SqlState missing, std::string_view kind) {
  ast::QualifiedName name = convert_name(parts, offset);
  if (!name.schema.empty() && name.schema != "pg_catalog") {
    throw SqlError(missing, "{} does not exist: {}.{}", kind, name.schema, name.name).at(offset);
  }
  return std::move(name.name);
}

std::string operator_name(const List* parts, int offset) {
  return built_in_name(parts, offset, sqlstate::kUndefinedFunction, "operator");
}

ast::ExprPtr convert_between(const A_Expr& expr, Depth depth) {
  const List* bounds = &as<List>(expr.rexpr);
  return make_expr(
      ast::Between{
          .negated = expr.kind == AEXPR_NOT_BETWEEN || expr.kind == AEXPR_NOT_BETWEEN_SYM,
          .symmetric = expr.kind == AEXPR_BETWEEN_SYM || expr.kind == AEXPR_NOT_BETWEEN_SYM,
          .argument = convert_expr(expr.lexpr, depth),
          .low = convert_expr(nth(bounds, 0), depth),
          .high = convert_expr(nth(bounds, 1), depth)},
      expr.location);
}

ast::ExprPtr convert_operator(const A_Expr& expr, Depth depth) {
  if (expr.kind >= AEXPR_BETWEEN) {
    return convert_between(expr, depth);
  }
  const int offset = expr.location;
  std::string name = operator_name(expr.name, offset);
  ast::ExprPtr left = convert_expr(expr.lexpr, depth);
  if (expr.kind == AEXPR_IN) {
    return make_expr(ast::InList{name != "=", left, convert_exprs(&as<List>(expr.rexpr), depth)},
                     offset);
  }
  ast::ExprPtr right = convert_expr(expr.rexpr, depth);
  switch (expr.kind) {
    case AEXPR_OP_ANY:
    case AEXPR_OP_ALL:
      return make_expr(ast::ArrayComparison{name, expr.kind == AEXPR_OP_ALL, left, right}, offset);
    case AEXPR_DISTINCT:
    case AEXPR_NOT_DISTINCT:
      return make_expr(ast::IsDistinct{expr.kind == AEXPR_NOT_DISTINCT, left, right}, offset);
    case AEXPR_NULLIF:
      return make_expr(ast::SpecialCall{ast::SpecialCall::Kind::kNullIf, {left, right}}, offset);
    default:
      return make_expr(ast::Operator{std::move(name), std::move(left), std::move(right)}, offset);
  }
}

ast::ExprPtr convert_logical(const BoolExpr& expr, Depth depth) {
  using Kind = ast::Logical::Kind;
  const Kind kind = expr.boolop == AND_EXPR  ? Kind::kAnd
                    : expr.boolop == OR_EXPR ? Kind::kOr
                                             : Kind::kNot;
  return make_expr(ast::Logical{kind, convert_exprs(expr.args, depth)}, expr.location);
}

ast::ExprPtr convert_null_test(const NullTest& test, Depth depth) {
  return make_expr(ast::IsTest{ast::IsTest::Kind::kNull, test.nulltesttype == IS_NOT_NULL,
                               convert_expr(test.arg, depth)},
                   test.location);
}

ast::ExprPtr convert_boolean_test(const BooleanTest& test, Depth depth) {
  using Kind = ast::IsTest::Kind;
  const BoolTestType type = test.booltesttype;
  const Kind kind = type == IS_TRUE || type == IS_NOT_TRUE     ? Kind::kTrue
                    : type == IS_FALSE || type == IS_NOT_FALSE ? Kind::kFalse
                                                               : Kind::kUnknown;
  const bool negated = type == IS_NOT_TRUE || type == IS_NOT_FALSE || type == IS_NOT_UNKNOWN;
  return make_expr(ast::IsTest{kind, negated, convert_expr(test.arg, depth)}, test.location);
}

ast::ExprPtr convert_call(const FuncCall& call, Depth depth) {
  ast::FunctionCall result{.name = convert_name(call.funcname, call.location),
                           .variadic = call.func_variadic,
                           .star = call.agg_star,
                           .distinct = call.agg_distinct,
                           .within_group = call.agg_within_group};
  result.name.overload = key_of_mark_ending(parsed_text.substr(0, std::max(call.location, 0)));
  result.arguments = map(call.args, [&](const Node& argument) {
    if (argument.type == T_NamedArgExpr) {
      result.argument_names.emplace_back(as<NamedArgExpr>(&argument).name);
      return convert_expr(as<NamedArgExpr>(&argument).arg, depth);
    }
    if (!result.argument_names.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "positional argument cannot follow named argument")
          .at(call.location);
    }
    return convert_expr(&argument, depth);
  });
  result.order_by = convert_sort_keys(call.agg_order, depth);
  result.filter = convert_expr(call.agg_filter, depth);
  if (call.over != nullptr) {
    result.over = std::make_shared<ast::Window>(convert_window(*call.over, depth));
  }
  return make_expr(std::move(result), call.location);
}

ast::ExprPtr convert_special(ast::SpecialCall::Kind kind, const List* arguments, int offset,
                             Depth depth) {
  return make_expr(ast::SpecialCall{kind, convert_exprs(arguments, depth)}, offset);
}

ast::ExprPtr convert_session_value(const SQLValueFunction& value) {
  // In the order of SQLValueFunctionOp, which lists forms with a precision separately.
  static constexpr std::array<const char*, SVFOP_CURRENT_SCHEMA + 1> kKeywords = {
      "current_date", "current_time", "current_time",   "current_timestamp", "current_timestamp",
      "localtime",    "localtime",    "localtimestamp", "localtimestamp",    "current_role",
      "current_user", "user",         "session_user",   "current_catalog",   "current_schema"};
  return make_expr(ast::SessionValue{kKeywords.at(value.op), value.typmod}, value.location);
}

ast::ExprPtr convert_cast(const TypeCast& cast, Depth depth) {
  return make_expr(ast::Cast{convert_expr(cast.arg, depth), convert_type(*cast.typeName)},
                   cast.location >= 0 ? cast.location : cast.typeName->location);
}

ast::ExprPtr convert_collate(const CollateClause& clause, Depth depth) {
  return make_expr(ast::Collate{convert_expr(clause.arg, depth),
                                convert_collation(clause.collname, clause.location)},
                   clause.location);
}

ast::ExprPtr convert_case(const CaseExpr& expr, Depth depth) {
  ast::Case result{.argument = convert_expr(expr.arg, depth)};
  result.whens = map<CaseWhen>(expr.args, [&](const CaseWhen& when) {
    return ast::Case::When{convert_expr(when.expr, depth), convert_expr(when.result, depth)};
  });
  result.otherwise = convert_expr(expr.defresult, depth);
  return make_expr(std::move(result), expr.location);
}

ast::ExprPtr convert_subquery(const SubLink& link, Depth depth) {
  using Kind = ast::Subquery::Kind;
  ast::Subquery result{.left = convert_expr(link.testexpr, depth),
                       .query = convert_query(link.subselect, depth)};
  if (link.subLinkType == ANY_SUBLINK || link.subLinkType == ALL_SUBLINK) {
    result.kind = link.subLinkType == ANY_SUBLINK ? Kind::kAny : Kind::kAll;
    result.comparison = link.operName ? operator_name(link.operName, link.location) : "=";
  } else if (link.subLinkType == EXISTS_SUBLINK) {
    result.kind = Kind::kExists;
  } else if (link.subLinkType == ARRAY_SUBLINK) {
    result.kind = Kind::kArray;
  }
  return make_expr(std::move(result), link.location);
}

ast::ExprPtr convert_indirection(const A_Indirection& expr, Depth depth) {
  for_each(expr.indirection, [&](const Node&) { depth = depth.below_expression(); });
  return convert_steps(convert_expr(expr.arg, depth), expr.indirection, depth);
}

ast::ExprPtr convert_grouping_set(const GroupingSet& set, Depth depth) {
  using Kind = ast::GroupingSet::Kind;
  const Kind kind = set.kind == GROUPING_SET_ROLLUP ? Kind::kRollup
                    : set.kind == GROUPING_SET_CUBE ? Kind::kCube
                    : set.kind == GROUPING_SET_SETS ? Kind::kSets
                                                    : Kind::kEmpty;
  return make_expr(ast::GroupingSet{kind, convert_exprs(set.content, depth)}, set.location);
}

ast::ExprPtr convert_leaf(const void* node, Depth depth) {
  switch (tag(node)) {
    case T_A_Const: {
      if (const auto& constant = as<A_Const>(node);
          !constant.isnull && constant.val.node.type == T_BitString) {
        const ast::Literal bits{.kind = ast::Literal::Kind::kString,
                                .text = constant.val.bsval.bsval};
        return make_expr(ast::Cast{make_expr(bits, constant.location), {{"pg_catalog", "bit"}}},
                         constant.location);
      }
      ast::Literal literal = convert_constant(as<A_Const>(node));
      literal.is_stored = depth.is_stored();
      return make_expr(std::move(literal), as<A_Const>(node).location);
    }
    case T_ColumnRef:
      return convert_column(as<ColumnRef>(node));
    case T_ParamRef:
      return make_expr(ast::Parameter{as<ParamRef>(node).number}, as<ParamRef>(node).location);
    case T_SQLValueFunction:
      return convert_session_value(as<SQLValueFunction>(node));
    case T_SetToDefault:
      return make_expr(ast::Default{}, as<SetToDefault>(node).location);
    case T_CurrentOfExpr:
      throw unsupported("WHERE CURRENT OF");
    case T_XmlExpr:
    case T_XmlSerialize:
      throw unsupported("XML");
    default:
      throw unsupported("this kind of expression");
  }
}

ast::FrameBound convert_bound(int options, int preceding, int following, int current,
                              ast::FrameBound::Kind unbounded, const Node* distance, Depth depth) {
  using Kind = ast::FrameBound::Kind;
  const Kind kind = (options & preceding) != 0   ? Kind::kPreceding
                    : (options & following) != 0 ? Kind::kFollowing
                    : (options & current) != 0   ? Kind::kCurrentRow
                                                 : unbounded;
  return {kind, convert_expr(distance, depth)};
}

ast::Frame convert_frame(const WindowDef& window, Depth depth) {
  using Unit = ast::Frame::Unit;
  using Exclusion = ast::Frame::Exclusion;
  using Kind = ast::FrameBound::Kind;
  const int options = window.frameOptions;
  const auto has = [&](int flag) { return (options & flag) != 0; };
  return {.unit = has(FRAMEOPTION_ROWS)     ? Unit::kRows
                  : has(FRAMEOPTION_GROUPS) ? Unit::kGroups
                                            : Unit::kRange,
          .start = convert_bound(options, FRAMEOPTION_START_OFFSET_PRECEDING,
                                 FRAMEOPTION_START_OFFSET_FOLLOWING, FRAMEOPTION_START_CURRENT_ROW,
                                 Kind::kUnboundedPreceding, window.startOffset, depth),
          .end = convert_bound(options, FRAMEOPTION_END_OFFSET_PRECEDING,
                               FRAMEOPTION_END_OFFSET_FOLLOWING, FRAMEOPTION_END_CURRENT_ROW,
                               Kind::kUnboundedFollowing, window.endOffset, depth),
          .exclusion = has(FRAMEOPTION_EXCLUDE_CURRENT_ROW) ? Exclusion::kCurrentRow
                       : has(FRAMEOPTION_EXCLUDE_GROUP)     ? Exclusion::kGroup
                       : has(FRAMEOPTION_EXCLUDE_TIES)      ? Exclusion::kTies
                                                            : Exclusion::kNone};
}

}  // namespace

ast::ExprPtr convert_steps(ast::ExprPtr result, const List* steps, Depth depth) {
  const int offset = result->offset;
  for_each(steps, [&](const Node& step) {
    if (step.type == T_A_Indices) {
      const auto& indices = as<A_Indices>(&step);
      result = make_expr(ast::Subscript{result, indices.is_slice, convert_expr(indices.lidx, depth),
                                        convert_expr(indices.uidx, depth), &step == nth(steps, 0)},
                         offset);
    } else {
      const char* field = step.type == T_A_Star ? "" : as<String>(&step).sval;
      result = make_expr(ast::FieldSelection{result, field}, offset);
    }
  });
  return result;
}

ast::ExprPtr convert_expr(const void* node, Depth depth) {
  using Special = ast::SpecialCall::Kind;
  if (node == nullptr) {
    return nullptr;
  }
  if (runtime::is_told_to_stop()) {
    throw SqlError(sqlstate::kQueryCanceled, "the parse was stopped");
  }
  depth = depth.below_expression();
  switch (tag(node)) {
    case T_A_Expr:
      return convert_operator(as<A_Expr>(node), depth);
    case T_BoolExpr:
      return convert_logical(as<BoolExpr>(node), depth);
    case T_NullTest:
      return convert_null_test(as<NullTest>(node), depth);
    case T_BooleanTest:
      return convert_boolean_test(as<BooleanTest>(node), depth);
    case T_FuncCall:
      return convert_call(as<FuncCall>(node), depth);
    case T_CoalesceExpr: {
      const auto& call = as<CoalesceExpr>(node);
      return convert_special(Special::kCoalesce, call.args, call.location, depth);
    }
    case T_MinMaxExpr: {
      const auto& call = as<MinMaxExpr>(node);
      return convert_special(call.op == IS_GREATEST ? Special::kGreatest : Special::kLeast,
                             call.args, call.location, depth);
    }
    case T_GroupingFunc: {
      const auto& call = as<GroupingFunc>(node);
      return convert_special(Special::kGrouping, call.args, call.location, depth);
    }
    case T_TypeCast:
      return convert_cast(as<TypeCast>(node), depth);
    case T_CollateClause:
      return convert_collate(as<CollateClause>(node), depth);
    case T_CaseExpr:
      return convert_case(as<CaseExpr>(node), depth);
    case T_SubLink:
      return convert_subquery(as<SubLink>(node), depth);
    case T_A_ArrayExpr: {
      const auto& array = as<A_ArrayExpr>(node);
      return make_expr(ast::ArrayConstructor{convert_exprs(array.elements, depth)}, array.location);
    }
    case T_RowExpr: {
      const auto& row = as<RowExpr>(node);
      return make_expr(ast::RowConstructor{convert_exprs(row.args, depth)}, row.location);
    }
    case T_A_Indirection:
      return convert_indirection(as<A_Indirection>(node), depth);
    case T_GroupingSet:
      return convert_grouping_set(as<GroupingSet>(node), depth);
    default:
      return convert_leaf(node, depth);
  }
}

ast::ExprList convert_exprs(const List* list, Depth depth) {
  return map(list, [&](const Node& node) { return convert_expr(&node, depth); });
}

bool nulls_come_first(SortByDir direction, SortByNulls nulls) {
  return nulls == SORTBY_NULLS_DEFAULT ? direction == SORTBY_DESC : nulls == SORTBY_NULLS_FIRST;
}

std::vector<ast::SortKey> convert_sort_keys(const List* list, Depth depth) {
  return map<SortBy>(list, [&](const SortBy& key) {
    refuse_if(key.useOp, "ORDER BY ... USING", key.location);
    return ast::SortKey{convert_expr(key.node, depth), key.sortby_dir == SORTBY_DESC,
                        nulls_come_first(key.sortby_dir, key.sortby_nulls)};
  });
}

ast::Window convert_window(const WindowDef& window, Depth depth) {
  ast::Window result{.name = text(window.name),
                     .base = text(window.refname),
                     .partition_by = convert_exprs(window.partitionClause, depth),
                     .order_by = convert_sort_keys(window.orderClause, depth),
                     .offset = window.location};
  if ((window.frameOptions & FRAMEOPTION_NONDEFAULT) != 0) {
    result.frame = convert_frame(window, depth);
  }
  return result;
}

ast::TypeName convert_type(const TypeName& type) {
  refuse_if(type.setof, "SETOF", type.location);
  const auto modifier = [&](const Node& node) {
    if (node.type != T_A_Const || as<A_Const>(&node).val.node.type != T_Integer) {
      throw SqlError(sqlstate::kSyntaxError, "type modifiers must be integer constants")
          .at(type.location);
    }
    return std::int32_t{as<A_Const>(&node).val.ival.ival};
  };
  return {convert_name(type.names, type.location), map(type.typmods, modifier),
          type.arrayBounds != nullptr};
}

void require_own_database(std::string_view database, int offset) {
  if (database != own_database) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "cross-database references are not implemented: \"{}\"", database)
        .at(offset);
  }
}

ast::QualifiedName convert_name(const List* parts, int offset) {
  const int count = list_length(parts);
  if (count > 3) {
    throw SqlError(sqlstate::kSyntaxError, "improper qualified name (too many dotted names)")
        .at(offset);
  }
  if (count == 3) {
    require_own_database(nth<String>(parts, 0)->sval, offset);
  }
  const std::string name = nth<String>(parts, count - 1)->sval;
  for (const std::string_view prefix : {"routine#", "enum#", "row#"}) {
    if (!reads_catalog && name.starts_with(prefix) && name[prefix.size()] >= '0' &&
        name[prefix.size()] <= '9') {
      throw SqlError(
          prefix == "routine#" ? sqlstate::kUndefinedFunction : sqlstate::kUndefinedObject,
          "\"{}\" does not exist", name)
          .at(offset);
    }
  }
  return {count >= 2 ? nth<String>(parts, count - 2)->sval : "", name, offset};
}

ast::QualifiedName convert_name(const RangeVar& relation) {
  if (relation.catalogname != nullptr) {
    require_own_database(relation.catalogname, relation.location);
  }
  return {text(relation.schemaname), relation.relname, relation.location, !relation.inh};
}

// Text is always ordered by its bytes, which is what each of these collations does.
std::string convert_collation(const List* parts, int offset) {
  std::string name = built_in_name(parts, offset, sqlstate::kUndefinedObject, "collation");
  if (name != "default" && name != "C" && name != "POSIX" && name != "ucs_basic") {
    throw unsupported(fmt::format("collation \"{}\"", name)).at(offset);
  }
  return name;
}

}  // namespace baton::sql::raw_tree
