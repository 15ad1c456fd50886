// PARTITION BY and FOR VALUES.
#include <absl/strings/ascii.h>

#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {

ast::PartitionKey convert_partition_key(const PartitionSpec& key) {
  const std::string strategy = absl::AsciiStrToLower(key.strategy);
  if (strategy != "range" && strategy != "list" && strategy != "hash") {
    throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized partitioning strategy \"{}\"",
                   key.strategy);
  }
  return {strategy.front(), map<PartitionElem>(key.partParams, [](const PartitionElem& part) {
            refuse_if(part.opclass, "an operator class in a partition key", part.location);
            if (part.collation != nullptr) {
              convert_collation(part.collation, part.location);
            }
            return ast::IndexKey{text(part.name), convert_expr(part.expr, {})};
          })};
}

ast::PartitionBound convert_partition_bound(const PartitionBoundSpec& bound) {
  return {bound.is_default ? std::nullopt : std::optional(bound.strategy),
          convert_exprs(bound.listdatums != nullptr ? bound.listdatums : bound.lowerdatums, {}),
          convert_exprs(bound.upperdatums, {}),
          bound.modulus,
          bound.remainder,
          bound.location};
}

}  // namespace baton::sql::raw_tree
