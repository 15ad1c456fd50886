#include "sql/plan/virtual_scans.h"

#include <absl/strings/ascii.h>

#include "sql/bound/walk.h"
#include "sql/plan/condition_order.h"
#include "sql/plan/cost.h"

namespace baton::sql::plan {
namespace {

constexpr double kUsualRows = 100;
constexpr double kRowsOfARelation = 4;

// psql looks for the name t with ~ '^(t)$'.
std::optional<Comparison> as_pattern_of_one_name(const Expr& condition) {
  const auto* call = condition.as<bound::Call>();
  if (call == nullptr || call->function->name != "~" || condition.args.size() != 2) {
    return std::nullopt;
  }
  const ExprPtr& written = condition.args[1];
  const auto* pattern = written->as<bound::Constant>();
  if (pattern == nullptr || pattern->value.is_null() || written->type.id != types::TypeId::kText) {
    return std::nullopt;
  }
  std::string_view name = pattern->value.as_bytes();
  if (!name.starts_with("^(") || !name.ends_with(")$")) {
    return std::nullopt;
  }
  name = name.substr(2, name.size() - 4);
  if (!std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '_'; })) {
    return std::nullopt;
  }
  return Comparison{types::Comparison::kEq, condition.args[0],
                    constant(types::Value::of_bytes(name), written->type)};
}

// Whether every value of such a key leaves only a few tables.
bool is_selective(catalog::VirtualKey key) {
  return key != catalog::VirtualKey::kSchemaName && key != catalog::VirtualKey::kUsedOid;
}

void add_keys(const bound::Scan& scan, const Expr& condition, VirtualScan& step) {
  const std::optional<Comparison> named = as_pattern_of_one_name(condition);
  const std::optional<Comparison> written = named ? named : as_comparison(condition);
  if (!written || written->op != types::Comparison::kEq) {
    return;
  }
  for (const Comparison& each : {*written, written->mirrored()}) {
    const auto* column = each.left->as<bound::ColumnRef>();
    const bound::Usage usage = bound::usage_of(*each.right);
    // Another filter may keep an enclosing row from a value that would fail.
    if (column == nullptr || usage.read.overlaps(ColumnSet(scan.columns)) || usage.has_subquery ||
        usage.is_volatile || (!usage.read.empty() && !cannot_fail(*each.right))) {
      continue;
    }
    for (const auto& [position, key] : scan.table->virtual_keys) {
      if (scan.columns[position] == column->id) {
        step.keys.emplace_back(key, each.right);
      }
    }
  }
}

}  // namespace

NodePtr plan_virtual_scan(Planner& planner, const bound::Scan& scan, Request request) {
  VirtualScan step{&scan};
  for (const ExprPtr& condition : request.filters) {
    add_keys(scan, *condition, step);
  }
  const bool has_one_relation =
      std::ranges::any_of(step.keys, [](const auto& each) { return is_selective(each.first); });
  if (!has_one_relation) {  // So the rows are made only once.
    std::erase_if(step.keys,
                  [](const auto& each) { return !bound::usage_of(*each.second).read.empty(); });
  }
  const double relations =
      scan.table->virtual_keys.empty() ? 0 : static_cast<double>(planner.catalog().rows().size());
  const double rows =
      has_one_relation ? kRowsOfARelation : kUsualRows + kRowsOfARelation * relations;
  const double build = rows * cost::kBatchedLookup;
  NodePtr node = make_node({std::move(step),
                            {},
                            keep_needed(scan.columns, request.needed | columns_of(request.filters)),
                            {rows, build, build}});
  return planner.filter(std::move(node), std::move(request.filters), request.needed);
}

}  // namespace baton::sql::plan
