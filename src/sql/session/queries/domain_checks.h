// Runs domains' constraints, as the statement's catalog has them. A writer whose catalog has older
// rules than the newest gets 40001 (catalog/newer_rules.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "catalog/catalog.h"

namespace baton::sql {

class Environment;

class DomainChecks {
 public:
  enum class Nulls : std::uint8_t { kChecked, kPassed };

  // As types::EnumHost::fit_domain().
  types::Value fit(Environment& env, types::Value value, types::Type type, types::Context& context);
  // For a value that has had its type for a while: only the validated rules, but of its fields too.
  void fit_again(Environment& env, types::Value value, types::Type type, Nulls nulls,
                 types::Context& context);

 private:
  struct Compiled;

  void apply_rules(const catalog::Table& domain, const catalog::CatalogPtr& catalog,
                   types::Value value, bool only_validated, types::Context& context);

  std::shared_ptr<const Compiled> compiled(const catalog::Table& domain,
                                           const catalog::CatalogPtr& catalog);

  absl::flat_hash_map<catalog::Oid, std::shared_ptr<const Compiled>> compiled_;
};

}  // namespace baton::sql
