// EXPLAIN, as text or JSON. Costs are printed in rough microseconds.
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <chrono>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "sql/exec/execution.h"
#include "sql/exec/run.h"
#include "sql/plan/describe.h"

namespace baton::sql::exec {
namespace {

double milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// One step as it is shown, with any projections above it.
struct Shown {
  plan::Description description;
  plan::Estimate estimate;
  NodeActivity activity;
  std::string_view relationship;  // To its parent.
  std::string name;               // Of the subquery or CTE that it is the top of.
  std::vector<Shown> children;
};

class Outliner {
 public:
  Outliner(const plan::Plan& plan, const plan::ParallelPlan& parallel,
           const types::Context& context, const Activity& activity)
      : plan_(plan), parallel_(parallel), describer_(plan, context), activity_(activity) {}

  Shown root() { return show(parallel_.root ? *parallel_.root : *plan_.root, {}); }

 private:
  static bool is_plain_projection(const plan::Node& node) {
    const auto* project = node.as<plan::Project>();
    return project != nullptr && project->lists.size() == 1;
  }

  Shown show(const plan::Node& top, std::string_view relationship, std::string name = {}) {
    std::vector<const plan::Node*> merged{&top};
    while (is_plain_projection(*merged.back())) {
      merged.push_back(&merged.back()->input());
    }
    const plan::Node& node = *merged.back();
    const auto found = activity_.find(&top);
    Shown shown{describer_.describe(node), top.estimate,
                found != activity_.end() ? found->second : NodeActivity(), relationship,
                std::move(name)};
    for (const plan::Node* part : merged) {
      for_each_subquery(*part, [&](const Expr& subquery) { add_subquery(subquery, shown); });
    }
    const auto* with = node.as<plan::With>();
    for (std::size_t i = 0; with != nullptr && i < with->ctes.size(); ++i) {
      shown.children.push_back(show(node.input(i + 1), "InitPlan", "CTE " + with->ctes[i].name));
    }
    const bool has_members =
        node.as<plan::Append>() != nullptr || node.as<plan::MergeAppend>() != nullptr ||
        node.as<plan::Either>() != nullptr || node.as<plan::Attempt>() != nullptr;
    for (std::size_t i = 0; i < (with != nullptr ? 1 : node.inputs.size()); ++i) {
      shown.children.push_back(show(node.input(i), has_members ? "Member"
                                                   : i == 0    ? "Outer"
                                                               : "Inner"));
    }
    return shown;
  }

  void add_subquery(const Expr& subquery, Shown& parent) {
    const bound::Rel* query = subquery.as<bound::Subquery>()->query.get();
    if (seen_.insert(query).second) {
      const std::string name = describer_.subquery_name(subquery);
      parent.children.push_back(show(parallel_.root_of(plan_.subqueries.at(query)),
                                     name.starts_with("InitPlan") ? "InitPlan" : "SubPlan", name));
      if (const auto& grouped = plan_.subqueries.at(query).grouped) {
        parent.children.push_back(
            show(parallel_.root_of(plan_.subqueries.at(grouped->query)), "InitPlan",
                 fmt::format("{} after {:.0f} runs", name, std::ceil(grouped->after_runs))));
      }
    }
  }

  const plan::Plan& plan_;
  const plan::ParallelPlan& parallel_;
  const plan::Describer describer_;
  const Activity& activity_;
  absl::flat_hash_set<const bound::Rel*> seen_;
};

// What one start of a step took, on average.
struct Averages {
  explicit Averages(const NodeActivity& activity)
      : loops(std::max<double>(1, activity.starts)),
        to_first_row(milliseconds(activity.to_first_row) / loops),
        in_all(milliseconds(activity.in_all) / loops),
        rows(static_cast<double>(activity.rows) / loops) {}

  double loops;
  double to_first_row;
  double in_all;
  double rows;
};

// Only the top step's rows are all the reader's.
ExplainOptions for_children(ExplainOptions options) {
  options.analyze &= !options.is_blind;
  return options;
}

std::string figures(const Shown& step, const ExplainOptions& options) {
  std::string text;
  if (options.costs) {
    text = fmt::format("  (cost={:.2f}..{:.2f} rows={:.0f})", step.estimate.startup / 1000,
                       step.estimate.total / 1000, step.estimate.rows);
  }
  if (!options.analyze) {
    return text;
  }
  if (step.activity.starts == 0) {
    return text + " (never executed)";
  }
  const Averages each(step.activity);
  const std::string time =
      options.timing ? fmt::format("time={:.3f}..{:.3f} ", each.to_first_row, each.in_all) : "";
  return text +
         fmt::format(" (actual {}rows={:.0f} loops={})", time, each.rows, step.activity.starts);
}

// `indent` is where a step's arrow starts, and zero for the root, which has none.
void add_lines(const Shown& step, std::size_t indent, const ExplainOptions& options,
               std::vector<std::string>& lines) {
  if (!step.name.empty()) {
    lines.push_back(fmt::format("{:{}}{}", "", indent, step.name));
    indent += 2;
  }
  lines.push_back(fmt::format("{:{}}{}{}{}", "", indent, indent == 0 ? "" : "->  ",
                              step.description.title, figures(step, options)));
  const std::size_t inner = indent + (indent == 0 ? 2 : 6);
  for (const plan::Description::Detail& detail : step.description.details) {
    lines.push_back(
        fmt::format("{:{}}{}: {}", "", inner, detail.label, fmt::join(detail.items, ", ")));
  }
  for (const Shown& child : step.children) {
    add_lines(child, inner, for_children(options), lines);
  }
}

using Json = nlohmann::ordered_json;

double rounded(double value, double scale) { return std::round(value * scale) / scale; }

// Readers expect an integer, and an estimate can be far beyond any.
std::int64_t row_count(double rows) { return std::llround(std::min(rows, 1e18)); }

Json to_json(const Shown& step, const ExplainOptions& options) {
  Json json{{"Node Type", step.description.title}};
  for (const auto& [label, value] : step.description.fields) {
    json[std::string(label)] = value;
  }
  if (!step.relationship.empty()) {
    json["Parent Relationship"] = step.relationship;
  }
  if (!step.name.empty()) {
    json["Subplan Name"] = step.name;
  }
  json["Parallel Aware"] = step.description.title.starts_with("Parallel ");
  if (options.costs) {
    json["Startup Cost"] = rounded(step.estimate.startup / 1000, 100);
    json["Total Cost"] = rounded(step.estimate.total / 1000, 100);
    json["Plan Rows"] = row_count(step.estimate.rows);
  }
  const Averages each(step.activity);
  if (options.analyze && options.timing) {
    json["Actual Startup Time"] = rounded(each.to_first_row, 1000);
    json["Actual Total Time"] = rounded(each.in_all, 1000);
  }
  if (options.analyze) {
    json["Actual Rows"] = row_count(each.rows);
    json["Actual Loops"] = step.activity.starts;
  }
  for (const plan::Description::Detail& detail : step.description.details) {
    Json& value = json[std::string(detail.label)];
    // A step can have several of one label, such as its function calls.
    const std::string earlier = value.is_string() ? value.get<std::string>() + ", " : "";
    value = detail.is_list ? Json(detail.items) : Json(earlier + detail.items.front());
  }
  for (const Shown& child : step.children) {
    json["Plans"].push_back(to_json(child, for_children(options)));
  }
  return json;
}

}  // namespace

std::vector<std::string> explain(const plan::PlanPtr& generic, const Context& context,
                                 const ExplainOptions& options) {
  const plan::PlanPtr plan = options.is_blind ? plan::plan_blindly(generic, context.view)
                             : generic->use_of_values == plan::UseOfValues::kNone
                                 ? generic
                                 : plan::plan_for_values(generic, context.parameters, context.view);
  Activity activity;
  const Deadline began = Clock::now();
  plan::ParallelPlan parallel;
  if (options.analyze || Run::may_split(*plan, context)) {
    Context own = context;
    if (options.is_blind) {  // The work would be split by the sizes of key ranges.
      own.parallelism = {.helpers = 0};
      own.replicas = nullptr;
    }
    Run run(*plan, own, &activity);
    parallel = run.parallel();
    while (options.analyze && run.next(kBatchRows)) {
    }
  }
  const Duration spent = Clock::now() - began;
  const Shown root = Outliner(*plan, parallel, context.functions, activity).root();
  if (options.json) {
    Json all{{"Plan", to_json(root, options)}};
    if (options.analyze && options.timing) {
      all["Execution Time"] = rounded(milliseconds(spent), 1000);
    }
    return {Json::array({all}).dump(2, ' ', false, Json::error_handler_t::replace)};
  }
  std::vector<std::string> lines;
  add_lines(root, 0, options, lines);
  if (options.analyze && options.timing) {
    lines.push_back(fmt::format("Execution Time: {:.3f} ms", milliseconds(spent)));
  }
  return lines;
}

}  // namespace baton::sql::exec
