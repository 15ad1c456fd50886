#include "sql/session/queries/domain_checks.h"

#include "catalog/domains.h"
#include "sql/bind/definition.h"
#include "sql/exec/scalar_expression.h"
#include "sql/session/environment.h"
#include "types/array.h"
#include "types/typmod.h"

namespace baton::sql {
namespace {

// A temporary table can have a type that an imported snapshot lacks.
const catalog::CatalogPtr& catalog_with(Environment& env, catalog::Oid type) {
  const catalog::CatalogPtr& seen = env.frame().catalog(env.catalogs);
  return seen->find_table(type) != nullptr ? seen : env.catalogs.newest_catalog();
}

}  // namespace

// It points into no catalog, so an idle session keeps none alive.
struct DomainChecks::Compiled {
  std::weak_ptr<const catalog::Catalog> catalog;
  std::vector<bound::RowExpr> sources;
  std::vector<exec::ScalarExpression> expressions;
};

std::shared_ptr<const DomainChecks::Compiled> DomainChecks::compiled(
    const catalog::Table& domain, const catalog::CatalogPtr& catalog) {
  constexpr std::size_t kMostDomains = 256;
  if (const auto found = compiled_.find(domain.oid);
      found != compiled_.end() && found->second->catalog.lock() == catalog) {
    return found->second;
  }
  const auto made = std::make_shared<Compiled>();
  made->catalog = catalog;
  const bound::ExprPtr value = bound::make_expr(bound::Parameter{0}, domain.columns[0].type);
  for (const catalog::Check& check : domain.checks) {
    const bound::ExprPtr test =
        made->sources
            .emplace_back(bind_stored_expression(check.sql, domain, types::TypeId::kBool, *catalog))
            .expr;
    made->expressions.emplace_back(
        bound::Expr{bound::Let{bound::ColumnId{0}}, test->type, {value, test}});
  }
  if (compiled_.size() == kMostDomains) {
    compiled_.clear();
  }
  return compiled_[domain.oid] = made;
}

types::Value DomainChecks::fit(Environment& env, types::Value value, types::Type type,
                               types::Context& context) {
  env.require_stack_for_call();
  const catalog::Oid oid = types::object_of(type.domain);
  const catalog::CatalogPtr catalog = catalog_with(env, oid);
  const catalog::Table* domain = catalog->find_table(oid);
  if (domain == nullptr) {
    throw catalog::missing_domain(type.domain);
  }
  if (value.is_null() && types::is_array(type.domain)) {
    return value;
  }
  if (types::is_array(type.domain)) {
    type.domain = types::element_of(type.domain);
    types::Array array = types::Array::unpack(value);
    for (types::Value& element : array.elements) {
      element = fit(env, element, type, context);
      env.step_between_calls();
    }
    return array.pack(*context.arena);
  }
  const catalog::Column& base = domain->columns[0];
  value = base.type.has_domain() ? fit(env, value, base.type, context)
                                 : types::apply_typmod(value, base.type, false, *context.arena);
  apply_rules(*domain, catalog, value, false, context);
  return value;
}

void DomainChecks::fit_again(Environment& env, types::Value value, types::Type type, Nulls nulls,
                             types::Context& context) {
  env.require_stack_for_call();
  const catalog::CatalogPtr catalog = catalog_with(env, types::object_of(type.declared().id));
  catalog::for_each_in_domain(value, type, *catalog,
                              [&](const catalog::Table& domain, types::Value part, types::Type) {
                                if (nulls == Nulls::kChecked || !part.is_null()) {
                                  apply_rules(domain, catalog, part, true, context);
                                }
                                env.step_between_calls();
                              });
}

void DomainChecks::apply_rules(const catalog::Table& domain, const catalog::CatalogPtr& catalog,
                               types::Value value, bool only_validated, types::Context& context) {
  const auto of_domain = [&](SqlError error) {
    error.schema = catalog->schema_name(domain.schema);
    error.datatype = domain.name;
    return error;
  };
  if (value.is_null() && domain.columns[0].not_null) {
    throw of_domain(
        {sqlstate::kNotNullViolation, "domain {} does not allow null values", domain.name});
  }
  const std::shared_ptr<const Compiled> checks = compiled(domain, catalog);
  for (std::size_t i = 0; i < checks->expressions.size(); ++i) {
    if (only_validated && !domain.checks[i].validated) {
      continue;
    }
    if (const types::Value passes = checks->expressions[i].evaluate(&value, context);
        !passes.is_null() && !passes.as_bool()) {
      SqlError error(sqlstate::kCheckViolation,
                     "value for domain {} violates check constraint \"{}\"", domain.name,
                     domain.checks[i].name);
      error.constraint = domain.checks[i].name;
      throw of_domain(error);
    }
  }
}

}  // namespace baton::sql
