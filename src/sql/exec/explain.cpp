// EXPLAIN's text format. Costs are printed in rough microseconds.
#include <absl/container/flat_hash_set.h>

#include <chrono>
#include <utility>

#include "sql/exec/execution.h"
#include "sql/exec/run.h"
#include "sql/plan/describe.h"

namespace baton::sql::exec {
namespace {

double milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

class PlanPrinter {
 public:
  PlanPrinter(const plan::Plan& plan, const plan::ParallelPlan& parallel,
              const types::Context& context, const ExplainOptions& options,
              const Activity& activity)
      : plan_(plan),
        parallel_(parallel),
        describer_(plan, context),
        options_(options),
        activity_(activity) {}

  std::vector<std::string> lines() && {
    print(parallel_.root ? *parallel_.root : *plan_.root, 0);
    return std::move(lines_);
  }

 private:
  static bool is_plain_projection(const plan::Node& node) {
    const auto* project = node.as<plan::Project>();
    return project != nullptr && project->lists.size() == 1;
  }

  // `indent` is where a node's arrow starts, and zero for the root, which has none.
  void print(const plan::Node& top, std::size_t indent) {
    // A projection is shown as part of its input.
    std::vector<const plan::Node*> merged{&top};
    while (is_plain_projection(*merged.back())) {
      merged.push_back(&merged.back()->input());
    }
    const plan::Node& node = *merged.back();
    const plan::Description description = describer_.describe(node);
    add(indent, fmt::format("{}{}{}", indent == 0 ? "" : "->  ", description.title, figures(top)));
    const std::size_t inner = indent + (indent == 0 ? 2 : 6);
    for (const std::string& detail : description.details) {
      add(inner, detail);
    }
    for (const plan::Node* part : merged) {
      for_each_subquery(*part, [&](const Expr& subquery) { print_subquery(subquery, inner); });
    }
    const auto* with = node.as<plan::With>();
    for (std::size_t i = 0; with != nullptr && i < with->ctes.size(); ++i) {
      add(inner, "CTE " + with->ctes[i].name);
      print(node.input(i + 1), inner + 2);
    }
    for (std::size_t i = 0; i < (with != nullptr ? 1 : node.inputs.size()); ++i) {
      print(node.input(i), inner);
    }
  }

  void print_subquery(const Expr& subquery, std::size_t indent) {
    const bound::Rel* query = subquery.as<bound::Subquery>()->query.get();
    if (printed_.insert(query).second) {
      add(indent, describer_.subquery_name(subquery));
      print(parallel_.root_of(plan_.subqueries.at(query)), indent + 2);
    }
  }

  std::string figures(const plan::Node& node) const {
    std::string text;
    if (options_.costs) {
      text = fmt::format("  (cost={:.2f}..{:.2f} rows={:.0f})", node.estimate.startup / 1000,
                         node.estimate.total / 1000, node.estimate.rows);
    }
    if (!options_.analyze) {
      return text;
    }
    const auto found = activity_.find(&node);
    if (found == activity_.end() || found->second.starts == 0) {
      return text + " (never executed)";
    }
    const NodeActivity& activity = found->second;
    const double loops = activity.starts;
    const std::string time =
        options_.timing
            ? fmt::format("time={:.3f}..{:.3f} ", milliseconds(activity.to_first_row) / loops,
                          milliseconds(activity.in_all) / loops)
            : "";
    return text + fmt::format(" (actual {}rows={:.0f} loops={})", time,
                              static_cast<double>(activity.rows) / loops, activity.starts);
  }

  void add(std::size_t indent, std::string_view text) {
    lines_.push_back(fmt::format("{:{}}{}", "", indent, text));
  }

  const plan::Plan& plan_;
  const plan::ParallelPlan& parallel_;
  const plan::Describer describer_;
  const ExplainOptions& options_;
  const Activity& activity_;
  absl::flat_hash_set<const bound::Rel*> printed_;
  std::vector<std::string> lines_;
};

}  // namespace

std::vector<std::string> explain(const plan::PlanPtr& plan, const Context& context,
                                 const ExplainOptions& options) {
  Activity activity;
  const Deadline began = Clock::now();
  plan::ParallelPlan parallel;
  if (options.analyze || Run::may_split(*plan, context)) {
    Run run(*plan, context, &activity);
    parallel = run.parallel();
    while (options.analyze && run.next(kBatchRows)) {
    }
  }
  const Duration spent = Clock::now() - began;
  std::vector<std::string> lines =
      PlanPrinter(*plan, parallel, context.functions, options, activity).lines();
  if (options.analyze && options.timing) {
    lines.push_back(fmt::format("Execution Time: {:.3f} ms", milliseconds(spent)));
  }
  return lines;
}

}  // namespace baton::sql::exec
