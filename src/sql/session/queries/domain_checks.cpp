#include "sql/session/queries/domain_checks.h"

#include "catalog/domains.h"
#include "sql/bind/definition.h"
#include "sql/exec/scalar_expression.h"
#include "sql/session/environment.h"
#include "types/array.h"
#include "types/typmod.h"

namespace baton::sql {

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
  // A temporary table can have a domain that an imported snapshot lacks.
  const catalog::CatalogPtr catalog = env.statement_catalog().find_table(oid) != nullptr
                                          ? env.frame().catalog(env.catalogs)
                                          : env.catalogs.newest_catalog();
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
  if (value.is_null() && base.not_null) {
    throw SqlError(sqlstate::kNotNullViolation, "domain {} does not allow null values",
                   domain->name);
  }
  const std::shared_ptr<const Compiled> checks = compiled(*domain, catalog);
  for (std::size_t i = 0; i < checks->expressions.size(); ++i) {
    if (const types::Value passes = checks->expressions[i].evaluate(&value, context);
        !passes.is_null() && !passes.as_bool()) {
      SqlError error(sqlstate::kCheckViolation,
                     "value for domain {} violates check constraint \"{}\"", domain->name,
                     domain->checks[i].name);
      error.constraint = domain->checks[i].name;
      throw SqlError(error);
    }
  }
  return value;
}

}  // namespace baton::sql
