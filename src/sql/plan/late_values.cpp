#include "sql/plan/late_values.h"

#include <algorithm>

#include "catalog/partitions.h"
#include "catalog/side_sample.h"
#include "sql/plan/conditions.h"
#include "sql/plan/stack_limit.h"
#include "types/storage.h"

namespace baton::sql::plan {
namespace {

using bound::Rel;
using bound::RelPtr;

// Whether it gives its inputs' columns under the same names.
bool passes_columns_on(const Rel& rel) {
  return rel.as<bound::Filter>() != nullptr || rel.as<bound::Compute>() != nullptr ||
         rel.as<bound::Sort>() != nullptr || rel.as<bound::Join>() != nullptr ||
         rel.as<bound::Distinct>() != nullptr || rel.as<bound::Limit>() != nullptr;
}

class LateValues {
 public:
  LateValues(Plan& plan, const txn::View& view) : plan_(plan), view_(view) {}

  RelPtr rewrite(const RelPtr& rel) {
    stack_.check();
    const auto below = [&](const RelPtr& input) { return rewrite(input); };
    if (!discards_rows(*rel) || !reads_side_tree(*rel)) {
      return map_inputs(rel, below);
    }
    const bound::ColumnSet wanted = used_columns() - usage_of(*rel).read;
    std::vector<bound::NamedExpr> late;
    const RelPtr narrow = without_columns(rel, wanted, late);
    return late.empty() ? map_inputs(rel, below)
                        : make_rel(bound::Compute{narrow, std::move(late)});
  }

 private:
  // Not a LIMIT that a scan stops at, as for a page in the order of the key.
  static bool discards_rows(const Rel& rel) {
    const auto* limit = rel.as<bound::Limit>();
    if (limit == nullptr || limit->offset) {
      return limit != nullptr || rel.as<bound::Distinct>() != nullptr;
    }
    const auto* sort = limit->input->as<bound::Sort>();
    if (sort == nullptr || sort->keys.empty()) {
      return false;
    }
    const Rel* source = sort->input.get();
    while (source->as<bound::Filter>() != nullptr || source->as<bound::Compute>() != nullptr) {
      for_each_input(*source, [&](const RelPtr& input) { source = input.get(); });
    }
    const auto* scan = source->as<bound::Scan>();
    const catalog::Index* key = scan != nullptr ? scan->table->primary_key() : nullptr;
    return key == nullptr || scan->columns[*key->parts[0].column] != sort->keys[0].column;
  }

  // The table, or the last few of its partitions, which are likely the newest.
  std::vector<const catalog::Table*> holders_of(const bound::Scan& scan) const {
    constexpr std::size_t kMostPartitions = 4;
    std::vector<const catalog::Table*> holders = catalog::family_of(*plan_.catalog, *scan.table);
    std::erase_if(holders, [](const catalog::Table* table) {
      return table->partitioning || table->large_value_tree == TreeId{};
    });
    holders.erase(holders.begin(), holders.end() - std::min(holders.size(), kMostPartitions));
    std::erase_if(holders, [&](const catalog::Table* table) {
      return view_.of(table->large_value_tree).estimate_entries() == 0;
    });
    return holders;
  }

  bool reads_side_tree(const Rel& rel) const {
    stack_.check();
    const auto* scan = rel.as<bound::Scan>();
    bool does = scan != nullptr && !holders_of(*scan).empty();
    if (passes_columns_on(rel)) {
      for_each_input(rel, [&](const RelPtr& input) { does = does || reads_side_tree(*input); });
    }
    return does;
  }

  // None if any must be read when the plan says.
  bound::ColumnSet used_columns() {
    if (!used_) {
      const bound::Usage usage = usage_of(*plan_.statement.root);
      used_ = usage.read;
      for (const bound::OutputColumn& column : plan_.statement.output) {
        used_->add(column.id);
      }
      used_ = usage.is_volatile || usage.modifies ? bound::ColumnSet() : *used_;
    }
    return *used_;
  }

  // Its scans give those columns other names, which nothing reads.
  RelPtr without_columns(const RelPtr& rel, const bound::ColumnSet& wanted,
                         std::vector<bound::NamedExpr>& late) {
    stack_.check();
    const auto* scan = rel->as<bound::Scan>();
    if (scan == nullptr) {
      return !passes_columns_on(*rel) ? rel : map_inputs(rel, [&](const RelPtr& input) {
        return without_columns(input, wanted, late);
      });
    }
    const catalog::Table& table = *scan->table;
    std::vector<catalog::ColumnPosition> positions = table.live_columns();
    std::erase_if(positions, [&](catalog::ColumnPosition position) {
      return !wanted.contains(scan->columns[position]) ||
             types::Storage(table.columns[position].type).width() != 0;
    });
    bound::Scan renamed = *scan;
    for (const catalog::Table* holder :
         positions.empty() ? std::vector<const catalog::Table*>() : holders_of(*scan)) {
      const std::vector<bool> is_there = catalog::columns_in_side_tree(view_, *holder);
      const auto own = catalog::positions_in(*holder, table, positions);
      for (std::size_t i = 0; i < positions.size(); ++i) {
        if (bound::ColumnId& id = renamed.columns[positions[i]];
            is_there[own[i]] && id == scan->columns[positions[i]]) {
          late.push_back({id, call_for(*scan, positions[i])});
          id = plan_.statement.add_column(plan_.statement.type_of(id));
        }
      }
    }
    return renamed.columns == scan->columns ? rel : make_rel(std::move(renamed));
  }

  bound::ExprPtr call_for(const bound::Scan& scan, catalog::ColumnPosition position) const {
    return make_expr(bound::Call{&value_of_row()}, plan_.statement.type_of(scan.columns[position]),
                     {plan_.statement.reference(scan.row),
                      constant(types::Value::of_int(scan.table->oid), types::TypeId::kOid),
                      constant(types::Value::of_int(position), types::TypeId::kInt4)});
  }

  Plan& plan_;
  const txn::View& view_;
  StackLimit stack_;
  std::optional<bound::ColumnSet> used_;
};

}  // namespace

const types::Function& value_of_row() {
  static const types::Function function{
      .name = "value_of_row", .volatility = types::Volatility::kStable, .needs_session = true};
  return function;
}

RelPtr read_values_late(Plan& plan, const txn::View& view) {
  return plan.statement.command == bound::Command::kSelect
             ? LateValues(plan, view).rewrite(plan.statement.root)
             : plan.statement.root;
}

}  // namespace baton::sql::plan
