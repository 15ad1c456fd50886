// A plan's nodes in words, for EXPLAIN. They use PostgreSQL's terms where it has the same step.
#pragma once

#include <string>
#include <vector>

#include "sql/plan/node.h"
#include "types/context.h"

namespace baton::sql::plan {

struct Description {
  struct Detail {
    std::string_view label;
    std::vector<std::string> items;
    bool is_list = false;  // Otherwise it has one item.
  };

  std::string title;
  // The title in parts, for a program to read. The first is the "Node Type", if it is not the
  // title.
  std::vector<std::pair<std::string_view, std::string>> fields;
  std::vector<Detail> details;
};

class Describer {
 public:
  // The context is for printing constants.
  Describer(const Plan& plan, const types::Context& context);

  Description describe(const Node& node) const;
  // "InitPlan 1" or "SubPlan 2".
  std::string subquery_name(const Expr& subquery) const;

 private:
  friend class StepDescriber;

  void learn_names(const Node& node);
  void learn_table(const bound::Scan& table);
  std::string name(ColumnId column) const;
  std::string print(const Expr& expr) const;
  std::string print_call(const types::Function& function, const Expr& expr) const;
  std::string print_case(const Expr& expr) const;
  std::string print_list(std::span<const ExprPtr> exprs, std::string_view separator) const;

  const Plan& plan_;
  const types::Context& context_;
  absl::flat_hash_map<ColumnId, std::string> names_;
  absl::flat_hash_map<ColumnId, std::string> tables_;  // Printed only if there are several.
  std::size_t table_count_ = 0;
};

}  // namespace baton::sql::plan
