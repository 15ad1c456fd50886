#include "sql/exec/shares.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "catalog/misfit_index.h"
#include "sql/exec/key_ranges.h"
#include "sql/exec/run.h"
#include "sql/plan/shipping.h"
#include "txn/lent_snapshot.h"
#include "txn/stripes.h"

namespace baton::sql::exec {
namespace {

// All that a portable expression, or the way that it is run, depends on.
constexpr std::string_view kSettingsOfShare[] = {"DateStyle", "TimeZone", "debug_parallel_query",
                                                 "extra_float_digits",
                                                 "max_parallel_workers_per_gather"};

struct MarkedScan {
  txn::KeyRange range() const { return {lower, upper}; }

  const plan::TableScan* step;
  std::string lower;
  std::optional<std::string> upper;
  double entries;
};

void find_marked_scans(const plan::Node& node, State& state, std::vector<MarkedScan>& found) {
  if (const auto* scan = node.as<plan::TableScan>(); scan != nullptr && scan->spread_number) {
    KeyRanges ranges(*scan, state);
    if (ranges.start(); ranges.advance()) {
      const txn::KeyRange range = ranges.range();
      found.push_back({scan, std::string(range.lower), std::optional<std::string>(range.upper),
                       state.view().of(scan->tree()).estimate_entries(range)});
    }
  }
  for (const plan::NodePtr& input : node.inputs) {
    find_marked_scans(*input, state, found);
  }
}

}  // namespace

txn::KeyRange Share::narrow(std::uint32_t scan, txn::KeyRange range) const {
  if (scan == first_scan && lower > range.lower) {
    range.lower = lower;
  }
  if (scan == last_scan && (!range.upper || upper < *range.upper)) {
    range.upper = upper;
  }
  const bool is_empty =
      scan < first_scan || scan > last_scan || (range.upper && *range.upper <= range.lower);
  return is_empty ? txn::KeyRange{"", ""} : range;
}

// Each scan is cut finely, and a share ends at the first cut that gives it enough.
std::vector<Share> cut_into_shares(const plan::Node& root, std::size_t most, State& state) {
  constexpr double kCutsForEachShare = 8;
  constexpr double kEntriesOfManyStripes = 50'000;
  std::vector<MarkedScan> scans;
  find_marked_scans(root, state, scans);
  double each = 0;
  for (const MarkedScan& scan : scans) {
    each += std::max(scan.entries, 1.0) / most;
  }
  std::vector<Share> shares(1);
  double passed = each / kCutsForEachShare / 2;
  for (const MarkedScan& scan : scans) {
    const std::uint32_t number = *scan.step->spread_number;
    std::vector<std::string> starts =
        state.view()
            .of(scan.step->tree())
            .cut_range(scan.range(),
                       std::max(1L, std::lround(kCutsForEachShare * scan.entries / each)));
    starts.insert(starts.begin(), "");
    for (std::string& start : starts) {
      if (passed >= each * shares.size() && shares.size() < most) {
        if (scan.step->uses_stripes && each > kEntriesOfManyStripes) {
          const auto stripe = txn::Stripes(state.view().of(scan.step->tree())).at(start);
          start = stripe ? stripe->lower : start;
        }
        if (Share& last = shares.back(); number > last.first_scan || start > last.lower) {
          last.last_scan = number;
          last.upper = start;
          shares.push_back({number, start});
        }
      }
      passed += scan.entries / starts.size();
    }
  }
  return shares;
}

ShareRequest::Settings ShareRequest::settings_of(const Context& context) {
  Settings settings;
  for (catalog::SettingRow& setting : context.facts.all_settings()) {
    if (std::ranges::count(kSettingsOfShare, setting.name) != 0) {
      settings.emplace_back(std::move(setting.name), std::move(setting.value));
    }
  }
  return settings;
}

std::optional<ShareRequest> ShareRequest::make(const plan::Node& root, Settings settings,
                                               State& state) {
  constexpr std::string_view kAccessErrors = "42";
  Arena arena;
  const auto ask_session = [&](const ExprPtr& call) -> std::optional<Value> {
    try {
      return make_evaluator(call, {state})->scalar(arena).copy_to(arena);
    } catch (const SqlError& error) {
      if (!error.state.code.starts_with(kAccessErrors) && !catalog::is_about_data(error)) {
        throw;
      }
      return std::nullopt;  // The query will meet the error itself, if a row gets that far.
    }
  };
  const Context& context = *state.context;
  std::optional<std::string> token = txn::lend_snapshot(state.transaction(), context.view);
  std::optional<std::string> shipped =
      token ? plan::ship(root, *state.plan, ask_session) : std::nullopt;
  if (!shipped) {
    return std::nullopt;
  }
  ShareRequest request{.plan = std::move(*shipped),
                       .position = context.view.position(),
                       .snapshot = std::move(*token),
                       .settings = std::move(settings),
                       .transaction_start = state.functions.transaction_start,
                       .statement_start = state.functions.statement_start};
  for (const Value value : context.parameters) {
    types::pack_value(value, request.parameters);
  }
  return request.plan.size() + request.parameters.size() <= kMostAnswerBytes
             ? std::optional(std::move(request))
             : std::nullopt;
}

std::string ShareRequest::encode() const {
  std::string bytes;
  ByteWriter out(bytes);
  out.sized(plan).sized(parameters).varint(position).sized(snapshot);
  out.fixed(transaction_start).fixed(statement_start);
  out.varint(share.first_scan).sized(share.lower).varint(share.last_scan).sized(share.upper);
  for (const auto& [name, value] : settings) {
    out.sized(name).sized(value);
  }
  return bytes;
}

bool ShareRequest::is_forced() const {
  return std::ranges::count(settings, Settings::value_type("debug_parallel_query", "on")) != 0;
}

ShareRequest ShareRequest::decode(std::string_view bytes) {
  ByteReader in(bytes);
  const auto text = [&] { return std::string(in.sized()); };
  ShareRequest request{.plan = text(),
                       .parameters = text(),
                       .position = in.varint<Lsn>(),
                       .snapshot = text(),
                       .transaction_start = in.fixed<std::int64_t>(),
                       .statement_start = in.fixed<std::int64_t>()};
  request.share = {in.varint<std::uint32_t>(), text(), in.varint<std::uint32_t>(), text()};
  while (!in.done()) {
    std::string name = text();
    request.settings.emplace_back(std::move(name), text());
  }
  return request;
}

std::string ShareRequest::answer(Context context) const {
  const plan::PlanPtr shipped = plan::plan_of_shipped(plan, context.session.catalog(context.view));
  std::vector<Value> values;
  for (ByteReader in(parameters); !in.done();) {
    values.push_back(types::unpack_value(in));
  }
  context.parameters = values;
  context.replicas = nullptr;
  context.share = &share;
  Run run(*shipped, context);
  std::string rows;
  while (const Batch batch = run.next(kBatchRows)) {
    for (std::size_t row = 0; row < batch.rows; ++row) {
      for (const Value* column : std::span(batch.columns, shipped->root->columns.size())) {
        types::pack_value(column[row], rows);
      }
      if (rows.size() > kMostAnswerBytes) {
        throw SqlError(sqlstate::kProgramLimitExceeded, "a share of a query has too many groups");
      }
    }
  }
  return rows;
}

}  // namespace baton::sql::exec
