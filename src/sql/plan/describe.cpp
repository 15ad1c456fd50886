#include "sql/plan/describe.h"

#include <fmt/format.h>

#include <utility>

#include "sql/bound/routine_call.h"
#include "types/enum.h"
#include "types/io.h"

namespace baton::sql::plan {
namespace {

// Names built from other names could double at each level of a deep query.
constexpr std::size_t kMaxNameBytes = 200;

std::string_view join_word(bound::JoinKind kind) {
  constexpr std::string_view kWords[] = {"", " Left", " Right", " Full", " Semi", " Anti"};
  return kWords[static_cast<int>(kind)];
}

std::string_view join_word(const HashJoin& join) {
  const bool probe = join.probe_rows != Lone::kNone;
  if (join.pairs) {
    const bool build = join.build_rows != Lone::kNone;
    return probe && build ? " Full" : probe ? " Left" : build ? " Right" : "";
  }
  if (probe) {
    return join.probe_rows == Lone::kMatched ? " Semi" : " Anti";
  }
  return join.build_rows == Lone::kMatched ? " Right Semi" : " Right Anti";
}

std::string table_name(const bound::Scan& scan) {
  const std::string name = types::quote_identifier(scan.table->name);
  return scan.alias.empty() || scan.alias == scan.table->name
             ? name
             : name + " " + types::quote_identifier(scan.alias);
}

}  // namespace

class StepDescriber {
 public:
  StepDescriber(const Describer& describer, Description& out) : names_(describer), out_(out) {}

  void operator()(const TableScan& scan) {
    const bool whole = !scan.has_key_range();
    const bool backward = scan.direction == txn::Direction::kBackward;
    if (!scan.searches.empty()) {
      const std::string& index = scan.searches.front().index->name;
      out_.title = fmt::format("Index Scan using {} on {}", types::quote_identifier(index),
                               table_name(*scan.table));
      field("Node Type", "Index Scan");
      field("Index Name", index);
    } else if (scan.ctids) {
      out_.title = "Tid Scan on " + table_name(*scan.table);
      field("Node Type", "Tid Scan");
    } else if (scan.index == nullptr || (scan.index->is_primary() && whole && !backward)) {
      out_.title = "Seq Scan on " + table_name(*scan.table);
      field("Node Type", "Seq Scan");
    } else {
      out_.title = fmt::format("Index {}Scan{} {}", scan.index_only ? "Only " : "",
                               backward ? " Backward" : "", access(scan));
      field("Node Type", scan.index_only ? "Index Only Scan" : "Index Scan");
      field("Scan Direction", backward ? "Backward" : "Forward");
      field("Index Name", scan.index->name);
    }
    relation(*scan.table);
    out_.title.insert(0, scan.source != PieceSource::kNone ? "Parallel " : "");
    conditions(scan);
  }
  void operator()(const VirtualScan& scan) {
    out_.title = "System Scan on " + table_name(*scan.table);
    field("Node Type", "System Scan");
    relation(*scan.table);
  }
  void operator()(const PastScan& scan) {
    out_.title = "Past Scan on " + types::quote_identifier(scan.table->name);
    field("Node Type", "Past Scan");
    field("Relation Name", scan.table->name);
    detail("Snapshot", scan.snapshot);
  }
  void operator()(const Values& values) {
    out_.title = values.rows.size() == 1 ? "Result" : "Values Scan";
  }
  void operator()(const ExternalRows& /*rows*/) { out_.title = "Copy Data"; }
  void operator()(const ExpandSets& expand) {
    out_.title = "ProjectSet";
    for (const bound::SetCall& call : expand.sets->calls) {
      detail("Function Call", call.call);
    }
  }
  void operator()(const Filter& filter) {
    out_.title = "Result";
    detail("Filter", filter.condition);
  }
  void operator()(const Gate& gate) {
    out_.title = "Result";
    detail("One-Time Filter", gate.condition);
  }
  void operator()(const Project& project) {
    out_.title = project.lists.size() == 1 ? "Result" : "Grouping Sets";
  }
  void operator()(const Append& /*append*/) { out_.title = "Append"; }
  void operator()(const MergeAppend& /*merge*/) { out_.title = "Merge Append"; }
  void operator()(const Either& /*either*/) { out_.title = "Either"; }
  void operator()(const Attempt& /*attempt*/) { out_.title = "Attempt"; }
  void operator()(const NestedLoop& join) {
    out_.title = join.kind == bound::JoinKind::kInner
                     ? "Nested Loop"
                     : fmt::format("Nested Loop{} Join", join_word(join.kind));
    join_fields("Nested Loop", join_word(join.kind));
  }
  void operator()(const LookupJoin& join) {
    out_.title = fmt::format("Lookup{} Join {}", join_word(join.kind), access(join.lookup));
    join_fields("Lookup Join", join_word(join.kind));
    field("Index Name", join.lookup.index->name);
    relation(*join.lookup.table);
    conditions(join.lookup);
  }
  void operator()(const HashJoin& join) {
    out_.title =
        fmt::format("{}{} Join", join.probe_keys.empty() ? "Block" : "Hash", join_word(join));
    join_fields(join.probe_keys.empty() ? "Block Join" : "Hash Join", join_word(join));
    std::vector<std::string> keys;
    keys.reserve(join.probe_keys.size());
    for (std::size_t i = 0; i < join.probe_keys.size(); ++i) {
      keys.push_back(fmt::format("({} = {})", names_.name(join.probe_keys[i]),
                                 names_.name(join.build_keys[i])));
    }
    if (!keys.empty()) {
      out_.details.push_back({"Hash Cond", {fmt::to_string(fmt::join(keys, " AND "))}});
    }
    detail("Join Filter", join.condition);
  }
  void operator()(const Aggregate& aggregate) {
    constexpr std::string_view kStages[] = {"", "Partial ", "Finalize "};
    out_.title = fmt::format("{}{}Aggregate", kStages[raw(aggregate.stage)],
                             aggregate.keys.empty() ? ""
                             : aggregate.sorted     ? "Group"
                                                    : "Hash");
    constexpr std::string_view kModes[] = {"Simple", "Partial", "Finalize"};
    field("Node Type", "Aggregate");
    field("Strategy", aggregate.keys.empty() ? "Plain" : aggregate.sorted ? "Sorted" : "Hashed");
    field("Partial Mode", kModes[raw(aggregate.stage)]);
    detail("Group Key", aggregate.keys);
  }
  void operator()(const Distinct& distinct) {
    out_.title = distinct.sorted ? "Unique" : "HashDistinct";
    detail("Distinct Key", distinct.keys);
  }
  void operator()(const SetCompare& compare) {
    out_.title = fmt::format("HashSetOp {}{}",
                             compare.kind == bound::SetKind::kIntersect ? "Intersect" : "Except",
                             compare.all ? " All" : "");
    field("Node Type", "SetOp");
    field("Strategy", "Hashed");
    field("Command", out_.title.substr(out_.title.find(' ') + 1));
  }
  void operator()(const Window& window) {
    out_.title = "WindowAgg";
    detail("Last Rank", window.most_rank);
  }
  void operator()(const Sort& sort) {
    out_.title = "Sort";
    std::vector<std::string> keys;
    keys.reserve(sort.keys.size());
    for (const SortKey& key : sort.keys) {
      const char* nulls = key.nulls_first ? " NULLS FIRST" : " NULLS LAST";
      keys.push_back(fmt::format("{}{}{}", names_.name(key.column), key.descending ? " DESC" : "",
                                 key.nulls_first != key.descending ? nulls : ""));
    }
    list("Sort Key", std::move(keys));
  }
  void operator()(const Limit& /*limit*/) { out_.title = "Limit"; }
  void operator()(const Materialize& /*materialize*/) { out_.title = "Materialize"; }
  void operator()(const With& /*with*/) { out_.title = "With"; }
  void operator()(const CteScan& scan) {
    out_.title =
        scan.name.empty() ? "WorkTable Scan" : "CTE Scan on " + types::quote_identifier(scan.name);
    if (!scan.name.empty()) {
      field("Node Type", "CTE Scan");
      field("CTE Name", scan.name);
    }
  }
  void operator()(const Recursive& /*recursive*/) { out_.title = "Recursive Union"; }
  void operator()(const Exchange& exchange) {
    constexpr std::string_view kKinds[] = {"Gather", "Partition", "Broadcast",
                                           "Store",  "Deal",      "Range Partition"};
    out_.title = kKinds[raw(exchange.kind)];
    detail("Partition Key", exchange.keys);
  }
  void operator()(const Spread& /*spread*/) { out_.title = "Spread Over Replicas"; }
  void operator()(const Lock& /*lock*/) { out_.title = "LockRows"; }
  void operator()(const Modify& modify) {
    constexpr std::string_view kVerbs[] = {"Insert", "Update", "Delete", "Merge"};
    const bound::Modify& change = *modify.change;
    out_.title = fmt::format("{} on {}", kVerbs[static_cast<int>(change.kind)],
                             types::quote_identifier(change.table->name));
    field("Node Type", "ModifyTable");
    field("Operation", kVerbs[static_cast<int>(change.kind)]);
    field("Relation Name", change.table->name);
    if (change.on_conflict) {
      out_.details.push_back({"Conflict Resolution",
                              {change.on_conflict->assignments.empty() ? "NOTHING" : "UPDATE"}});
    }
  }

 private:
  static std::string access(const TableScan& scan) {
    return fmt::format("using {} on {}", types::quote_identifier(scan.index->name),
                       table_name(*scan.table));
  }
  void field(std::string_view label, std::string_view value) {
    out_.fields.emplace_back(label, value);
  }

  void relation(const bound::Scan& scan) {
    field("Relation Name", scan.table->name);
    field("Alias", scan.alias.empty() ? scan.table->name : scan.alias);
  }

  void join_fields(std::string_view type, std::string_view word) {
    field("Node Type", type);
    field("Join Type", word.empty() ? "Inner" : word.substr(1));
  }

  void conditions(const TableScan& scan) {
    detail("Index Cond", all_of(scan.key_conditions));
    if (scan.index != nullptr && scan.skips()) {
      list("Skip Key", {names_.name(scan.table->columns[*scan.index->parts.front().column])});
    }
    if (scan.has_implied_bounds()) {
      detail("Index From", scan.low.value);
      detail("Index To", scan.high.value);
    }
    for (const KeyBound* edge : {&scan.low, &scan.high}) {
      std::vector<std::string> values(edge->further.size());
      std::ranges::transform(edge->further, values.begin(),
                             [&](const ExprPtr& value) { return names_.print(*value); });
      list(edge == &scan.low ? "Then From" : "Then To", std::move(values));
    }
    detail("Filter", scan.filter);
  }
  void detail(std::string_view label, const ExprPtr& expr) {
    if (expr) {
      out_.details.push_back({label, {names_.print(*expr)}});
    }
  }
  void detail(std::string_view label, const std::vector<ColumnId>& columns) {
    std::vector<std::string> names(columns.size());
    std::ranges::transform(columns, names.begin(), [&](ColumnId id) { return names_.name(id); });
    list(label, std::move(names));
  }
  void list(std::string_view label, std::vector<std::string> items) {
    if (!items.empty()) {
      out_.details.push_back({label, std::move(items), true});
    }
  }

  const Describer& names_;
  Description& out_;
};

Describer::Describer(const Plan& plan, const types::Context& context)
    : plan_(plan), context_(context) {
  // Whether names need their table is known only once every table has been seen.
  for (int round = 0; round < 2; ++round) {
    learn_names(*plan.root);
  }
}

void Describer::learn_table(const bound::Scan& table) {
  table_count_ += tables_.emplace(table.row, "").second ? 1 : 0;
  for (std::size_t i = 0; i < table.columns.size(); ++i) {
    names_[table.columns[i]] = types::quote_identifier(table.table->columns[i].name);
    tables_[table.columns[i]] =
        types::quote_identifier(table.alias.empty() ? table.table->name : table.alias);
  }
}

void Describer::learn_names(const Node& node) {
  for (const NodePtr& input : node.inputs) {
    learn_names(*input);
  }
  const auto learn = [&](ColumnId id, std::string text) {
    if (!tables_.contains(id) && text.size() <= kMaxNameBytes) {
      names_[id] = std::move(text);
    }
  };
  if (const auto* scan = node.as<TableScan>()) {
    learn_table(*scan->table);
  } else if (const auto* system = node.as<VirtualScan>()) {
    learn_table(*system->table);
  } else if (const auto* join = node.as<LookupJoin>()) {
    learn_table(*join->lookup.table);
  } else if (const auto* project = node.as<Project>()) {
    for (std::size_t i = 0; i < node.columns.size(); ++i) {
      const bool is_varying =
          i < node.columns.size() - node.input().columns.size() && project->lists.size() > 1;
      const Expr& source = *project->lists.front()[i];
      if (!is_varying || source.as<bound::Constant>() == nullptr) {
        learn(node.columns[i], print(source));
      }
    }
  } else if (const auto* aggregate = node.as<Aggregate>()) {
    for (std::size_t i = 0; i < aggregate->keys.size(); ++i) {
      learn(node.columns[i], name(aggregate->keys[i]));
    }
    for (const AggregateCall& call : aggregate->calls) {
      std::vector<std::string> args(std::max<std::size_t>(call.args.size(), 1), "*");
      std::ranges::transform(call.args, args.begin(), [&](ColumnId id) { return name(id); });
      learn(call.id, fmt::format("{}({}{})", call.function->name, call.distinct ? "DISTINCT " : "",
                                 fmt::join(args, ", ")));
    }
  }
  for_each_subquery(node, [&](const Expr& subquery) {
    const SubqueryPlan& planned = plan_.subqueries.at(subquery.as<bound::Subquery>()->query.get());
    if (planned.grouped) {
      learn_names(*plan_.subqueries.at(planned.grouped->query).root);
    }
    learn_names(*planned.root);
  });
}

Description Describer::describe(const Node& node) const {
  Description description;
  std::visit(StepDescriber(*this, description), node.step);
  return description;
}

std::string Describer::subquery_name(const Expr& subquery) const {
  const auto& node = *subquery.as<bound::Subquery>();
  const SubqueryPlan& plan = plan_.subqueries.at(node.query.get());
  const bool runs_once = plan.outer_references.empty() && !plan.test_for(subquery);
  return fmt::format("{} {}", runs_once ? "InitPlan" : "SubPlan", plan.number);
}

std::string Describer::name(ColumnId column) const {
  const auto known = names_.find(column);
  if (known == names_.end()) {
    const std::string& given = plan_.statement.columns[raw(column)].name;
    return given.empty() ? fmt::format("column{}", raw(column)) : types::quote_identifier(given);
  }
  const auto table = tables_.find(column);
  return table != tables_.end() && table_count_ > 1 ? table->second + "." + known->second
                                                    : known->second;
}

std::string Describer::print_list(std::span<const ExprPtr> exprs,
                                  std::string_view separator) const {
  std::vector<std::string> items(exprs.size());
  std::ranges::transform(exprs, items.begin(), [&](const ExprPtr& expr) { return print(*expr); });
  return fmt::format("({})", fmt::join(items, separator));
}

std::string Describer::print_call(const types::Function& function, const Expr& expr) const {
  if (function.kind == types::FunctionKind::kCast) {
    return fmt::format("{}::{}", print_list(expr.args, ""),
                       types::format_type(expr.type, context_));
  }
  if (const catalog::Routine* routine = plan_.catalog->find_routine(bound::called_routine(expr))) {
    const std::vector<ExprPtr> args(expr.args.begin() + bound::kHiddenRoutineArguments,
                                    expr.args.end());
    return routine->name + print_list(args, ", ");
  }
  if (function.kind != types::FunctionKind::kOperator) {
    return function.name + print_list(expr.args, ", ");
  }
  return expr.args.size() == 1 ? fmt::format("({} {})", function.name, print(*expr.args[0]))
                               : print_list(expr.args, " " + function.name + " ");
}

std::string Describer::print_case(const Expr& expr) const {
  std::string text = "CASE";
  for (std::size_t when = 0; when + 1 < expr.args.size(); when += 2) {
    text += fmt::format(" WHEN {} THEN {}", print(*expr.args[when]), print(*expr.args[when + 1]));
  }
  return fmt::format("{} ELSE {} END", text, print(*expr.args.back()));
}

std::string Describer::print(const Expr& expr) const {
  using namespace bound;
  const auto arg = [&](std::size_t index) { return print(*expr.args[index]); };
  return std::visit(
      Overloaded{
          [&](const Constant& constant) -> std::string {
            if (constant.value.is_null() || expr.type.id == types::TypeId::kBool) {
              return constant.value.is_null()   ? "NULL"
                     : constant.value.as_bool() ? "true"
                                                : "false";
            }
            const std::string text = types::to_text(constant.value, expr.type.id, context_);
            return types::is_integer(expr.type.id) || expr.type.id == types::TypeId::kNumeric
                       ? text
                       : types::quote_literal(text) +
                             "::" + types::format_type(expr.type.id, context_);
          },
          [&](const Parameter& parameter) { return fmt::format("${}", parameter.index + 1); },
          [&](const ColumnRef& column) { return name(column.id); },
          [&](const Call& call) { return print_call(*call.function, expr); },
          [&](const And&) { return print_list(expr.args, " AND "); },
          [&](const Or&) { return print_list(expr.args, " OR "); },
          [&](const Not&) { return fmt::format("(NOT {})", arg(0)); },
          [&](const IsNull&) { return fmt::format("({} IS NULL)", arg(0)); },
          [&](const Case&) { return print_case(expr); },
          [&](const Coalesce&) { return "COALESCE" + print_list(expr.args, ", "); },
          [&](const InList&) {
            return fmt::format("({} IN {})", arg(0),
                               print_list(std::span(expr.args).subspan(1), ", "));
          },
          [&](const ArrayCompare& compare) {
            return fmt::format("({} {} {} ({}))", arg(0), compare.op->name,
                               compare.all ? "ALL" : "ANY", arg(1));
          },
          [&](const Let& let) {
            return fmt::format("({} WITH {} = {})", arg(1), name(let.name), arg(0));
          },
          [&](const Subquery& subquery) {
            const bool hashed = !plan_.subqueries.at(subquery.query.get()).keys.empty();
            return fmt::format("({}{})", hashed ? "hashed " : "", subquery_name(expr));
          },
      },
      expr.node);
}

}  // namespace baton::sql::plan
