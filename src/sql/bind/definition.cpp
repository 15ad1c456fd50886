#include "sql/bind/definition.h"

#include "catalog/misfit_index.h"
#include "sql/bind/coerce.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/query.h"
#include "sql/bind/routine_call.h"
#include "sql/bind/trigger_condition.h"
#include "sql/parse/parse.h"

namespace baton::sql {
namespace {

using binding::Binder;
using binding::Recording;
using bound::ExprPtr;

std::string_view clause_name(ExpressionUse use) {
  switch (use) {
    case ExpressionUse::kDefault:
      return "DEFAULT expressions";
    case ExpressionUse::kCheck:
      return "check constraints";
    case ExpressionUse::kIndexKey:
      return "index expressions";
    case ExpressionUse::kIndexPredicate:
      return "index predicates";
    case ExpressionUse::kGeneration:
      return "column generation expressions";
    case ExpressionUse::kConversion:
      break;
  }
  return "transform expressions";
}

ExprPtr cast_for_use(Binder& binder, const ExprPtr& value, ExpressionUse use,
                     const catalog::Column* target) {
  if (use == ExpressionUse::kCheck || use == ExpressionUse::kIndexPredicate) {
    return coerce_argument(binder, value, types::TypeId::kBool,
                           use == ExpressionUse::kCheck ? "CHECK" : "WHERE");
  }
  if (target == nullptr) {
    return settle_type(binder, value);
  }
  if (use == ExpressionUse::kDefault || use == ExpressionUse::kGeneration) {
    return coerce_to_column(binder, value, {.name = target->name, .type = target->type.base()},
                            "default expression");
  }
  if (ExprPtr cast =
          try_coerce(binder, value, target->type.base(), types::CastContext::kAssignment)) {
    return cast;
  }
  throw SqlError(sqlstate::kDatatypeMismatch,
                 "column \"{}\" cannot be cast automatically to type {}", target->name,
                 binding::type_name(target->type))
      .with_hint("You might need to specify USING with an explicit cast.");
}

void check_definition(const ExpressionDefinition& definition, ExpressionUse use, int offset) {
  if (use == ExpressionUse::kDefault && !definition.columns.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "cannot use column reference in DEFAULT expression")
        .at(offset);
  }
  if (use == ExpressionUse::kGeneration && definition.volatility != types::Volatility::kImmutable) {
    throw SqlError(sqlstate::kInvalidObjectDefinition, "generation expression is not immutable");
  }
  if ((use == ExpressionUse::kIndexKey || use == ExpressionUse::kIndexPredicate) &&
      definition.volatility != types::Volatility::kImmutable) {
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "functions in index {} must be marked IMMUTABLE",
                   use == ExpressionUse::kIndexKey ? "expression" : "predicate");
  }
}

std::vector<bound::OutputColumn> record_view(const ast::Query& query, const BindContext& context,
                                             Recording& recording) {
  recording.for_view = true;
  Binder binder(context);
  binder.recording = &recording;
  binder.will_run = false;
  return bind_statement(binder, query).output;
}

Recording record_stored_view(const catalog::Table& view, const catalog::Catalog& catalog) {
  Recording recording;
  const types::Context any_session;
  record_view(*parse_query(view.view_sql), {catalog, {}, any_session}, recording);
  return recording;
}

BindContext for_stored_text(const BindContext& context) {
  return {.catalog = context.catalog,
          .session = context.session,
          .keeps_unknown_names = context.keeps_unknown_names,
          .is_of_restore = context.is_of_restore,
          .stored_at = context.stored_at};
}

struct RecordedText {
  ast::QueryPtr query;
  ast::ExprPtr expr;  // If it is no query.
  Recording recording;
};

// Not for a trigger's condition.
RecordedText record_text(const catalog::StoredText& text, const catalog::Table& holder,
                         const catalog::Catalog& catalog) {
  const types::Context any_session;
  RecordedText recorded;
  if (text.is_query()) {
    recorded.query = parse_query(*text.sql);
    record_view(*recorded.query, {catalog, {}, any_session}, recorded.recording);
    return recorded;
  }
  Binder binder({catalog, {}, any_session});
  binder.recording = &recorded.recording;
  recorded.expr = parse_expression(*text.sql);
  const ExprPtr value = bind_over_row(binder, *recorded.expr, holder, "stored expressions");
  if (types::holds_rows(text.type.id) || is_object_literal(text.type.id)) {
    coerce(binder, value, text.type.base(), types::CastContext::kAssignment);
  }
  return recorded;
}

// Nothing if the text that it binds can no longer be bound.
template <typename Work>
std::optional<std::invoke_result_t<Work>> unless_broken(const Work& work) try {
  return work();
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return std::nullopt;
}

Rename relation_namer(const catalog::Catalog& catalog, catalog::SearchPath search_path) {
  return [&catalog, search_path](const std::string& oid) {
    const catalog::Relation relation =
        catalog.find_relation(resolve_regclass(oid, catalog, search_path));
    return relation ? regclass_name(relation, catalog, search_path) : oid;
  };
}

}  // namespace

ExpressionDefinition define_expression(const ast::Expr& expr, ExpressionUse use,
                                       const catalog::Table& table, const BindContext& context,
                                       const catalog::Column* target) {
  Recording recording;
  Binder binder(context);
  binder.recording = &recording;
  const ExprPtr value =
      cast_for_use(binder, bind_over_row(binder, expr, table, clause_name(use)), use, target);

  ExpressionDefinition definition{
      .sql = to_sql(expr, recording.substitutions),
      .type = value->type,
      .volatility = use == ExpressionUse::kCheck
                        ? binding::volatility_of(*value)
                        : binding::declared_volatility(*value, context.catalog)};
  definition.sql =
      to_sql(*parse_expression(definition.sql), [](const std::string& name) { return name; });
  for (const auto& [relation, columns] : recording.uses) {
    if (relation == table.oid) {
      definition.columns.assign(columns.begin(), columns.end());
    } else if (context.catalog.find_relation(relation)) {
      definition.relations.push_back(relation);
    }
  }
  check_definition(definition, use, expr.offset);
  return definition;
}

bound::RowExpr bind_stored_expression(std::string_view sql, const catalog::Table& table,
                                      types::Type type, const catalog::Catalog& catalog) {
  const types::Context any_session;
  Binder binder({catalog, {}, any_session});
  ExprPtr value = binder.in_stored_text([&] {
    return coerce(binder,
                  bind_over_row(binder, *parse_expression(sql), table, "stored expressions"),
                  type.base(), types::CastContext::kAssignment);
  });
  return {std::move(value), std::move(binder.statement.arena)};
}

std::optional<TextUses> uses_of(const catalog::StoredText& text, const catalog::Table& holder,
                                const catalog::Catalog& catalog) {
  return unless_broken([&] {
    const types::Context any_session;
    if (text.kind == catalog::StoredText::Kind::kTrigger) {
      return define_trigger_condition(*parse_expression(*text.sql), holder,
                                      {catalog, {}, any_session})
          .fields;
    }
    return record_text(text, holder, catalog).recording.fields;
  });
}

std::string with_oids_for_names(const catalog::StoredText& text, const catalog::Table& holder,
                                const catalog::Catalog& catalog) {
  const auto fix = [&] {
    const auto [query, expr, recording] = record_text(text, holder, catalog);
    Substitutions oids;
    for (const ast::Expr* literal : recording.by_name) {
      oids[literal] = recording.substitutions.at(literal);
    }
    return oids.empty() ? *text.sql : query ? to_sql(*query, oids) : to_sql(*expr, oids);
  };
  const bool may_have_any =
      text.kind != catalog::StoredText::Kind::kTrigger &&
      (text.sql->find("::reg") != std::string::npos || is_object_literal(text.type.id));
  return may_have_any ? unless_broken(fix).value_or(*text.sql) : *text.sql;
}

std::string show_casts(std::string_view sql, const catalog::Table& table, types::Type type,
                       const BindContext& context) {
  const ast::ExprPtr expr = parse_expression(sql);
  Recording recording{.shows_casts = true};
  Binder binder(context);
  binder.recording = &recording;
  const ExprPtr value = bind_over_row(binder, *expr, table, "stored expressions");
  if (value->type.id == types::TypeId::kUnknown) {
    coerce(binder, value, type.id, types::CastContext::kAssignment);
  }
  return to_sql(*expr, recording.substitutions);
}

std::string display_expression(std::string_view sql, const catalog::Catalog& catalog,
                               catalog::SearchPath search_path) {
  return to_sql_with_relation_names(*parse_expression(sql), relation_namer(catalog, search_path),
                                    enum_names(catalog, search_path));
}

std::string display_view(std::string_view sql, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path) {
  return to_sql_with_relation_names(*parse_query(sql), relation_namer(catalog, search_path),
                                    enum_names(catalog, search_path));
}

ViewDefinition define_view(const ast::Query& query, const BindContext& context) {
  Recording recording;
  ViewDefinition view{.columns = record_view(query, context, recording)};
  view.sql = to_sql(query, recording.substitutions);
  for (const auto& [relation, columns] : recording.uses) {
    if (context.catalog.find_table(relation) != nullptr) {
      view.uses.push_back({relation, {columns.begin(), columns.end()}});
    }
  }
  // A star can cover columns that cannot be named one by one, such as two of the same name.
  try {
    Recording again;
    record_view(*parse_query(view.sql), for_stored_text(context), again);
  } catch (const SqlError& error) {
    throw unsupported("a view whose query cannot be written without *").with_detail(error.message);
  }
  return view;
}

bound::Statement bind_materialized_view(const catalog::Table& view, const BindContext& context) {
  Binder binder(for_stored_text(context));
  binder.inside_view = view.oid;
  return binder.in_stored_text([&] { return bind_statement(binder, *parse_query(view.view_sql)); });
}

std::vector<bound::OutputColumn> describe_view(const catalog::Table& view,
                                               const catalog::Catalog& catalog) {
  const types::Context any_session;
  Binder binder({catalog, {}, any_session});
  binder.inside_view = view.oid;
  binder.will_run = false;
  return bind_statement(binder, *parse_query(view.view_sql)).output;
}

std::set<catalog::Oid> keys_grouped_by(const catalog::Table& view,
                                       const catalog::Catalog& catalog) {
  return view.view_sql.find(" GROUP BY ") != std::string::npos
             ? record_stored_view(view, catalog).grouped_by_key
             : std::set<catalog::Oid>();
}

std::set<catalog::Oid> relations_read_by(const catalog::Table& view,
                                         const catalog::Catalog& catalog) {
  return record_stored_view(view, catalog).in_from;
}

std::string rename_in_view(const catalog::Table& view, const Renaming& renaming,
                           const catalog::Catalog& catalog) {
  const auto rewrite = [&](const std::string& sql, const Renaming& change) {
    const ast::QueryPtr query = parse_query(sql);
    const types::Context any_session;
    Recording recording{.renaming = change};
    record_view(*query, {catalog, {}, any_session}, recording);
    return to_sql(*query, recording.substitutions);
  };
  // Release 0.4.0 stored a row's star as it was, so its fields are written out first.
  const bool has_star = renaming.column && view.view_sql.find(").*") != std::string::npos;
  return rewrite(has_star ? rewrite(view.view_sql, {}) : view.view_sql, renaming);
}

}  // namespace baton::sql
