#include "sql/exec/stage.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <utility>

#include "base/schedule_point.h"
#include "runtime/idle_workers.h"
#include "runtime/task.h"
#include "sql/exec/key_ranges.h"
#include "sql/exec/router.h"
#include "txn/stripes.h"

namespace baton::sql::exec {
namespace {

using plan::Exchange;
using plan::PieceSource;

constexpr std::size_t kLeastRowsForPiece = 2048;
// What a hash join keeps for a row, besides its values.
constexpr std::size_t kBuildRowBytes = 80;

PieceSource source_of(const plan::Node& node) {
  const auto* scan = node.as<plan::TableScan>();
  const auto* exchange = node.as<Exchange>();
  return scan != nullptr       ? scan->source
         : exchange != nullptr ? exchange->source
                               : PieceSource::kNone;
}

// Only a whole stripe can be read from its chunks. With very few, keeping the cores busy counts for
// more.
void move_to_stripes(const txn::Stripes& stripes, std::string_view lower,
                     std::vector<std::string>& cuts) {
  constexpr std::size_t kFewestCuts = 7;
  std::vector<std::string> moved;
  for (const std::string& cut : cuts) {
    std::optional<txn::Stripe> stripe = stripes.at(cut);
    if (stripe && stripe->lower > (moved.empty() ? lower : moved.back())) {
      moved.push_back(std::move(stripe->lower));
    }
  }
  if (moved.size() >= std::min({cuts.size(), kFewestCuts, std::size_t{runtime::worker_count()}})) {
    cuts = std::move(moved);
  }
}

std::unique_ptr<State> make_lane_state(Team& team, Activity& activity) {
  const State& owner = team.owner;
  auto state = std::make_unique<State>();
  state->plan = owner.plan;
  state->context.emplace(*owner.context);
  state->functions = owner.functions;
  state->functions.host = nullptr;
  state->activity = owner.activity != nullptr ? &activity : nullptr;
  state->team = &team;
  return state;
}

}  // namespace

class Stage::Lane {
 public:
  explicit Lane(Stage& stage)
      : owner_(stage.team_.owner),
        own_state_(stage.sources_.empty() ? nullptr : make_lane_state(stage.team_, activity_)),
        root_(make_operator(stage.node_.input(), own_state_ ? *own_state_ : owner_)),
        router_(
            stage.node_, owner_, stage.boundaries_,
            stage.step_.kind == Exchange::Kind::kDeal ? stage.inputs_.front()->rows_.rows() : 0),
        writer_(stage.rows_) {
    for (const OfferedKeys& keys : stage.offered_) {
      root_->offer(keys);
    }
  }
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  ~Lane() {
    for (const auto& [node, activity] : activity_) {
      (*owner_.activity)[node].add(activity);
    }
  }

  void offer(const OfferedKeys& keys) { root_->offer(keys); }

  void run(std::size_t number, const Piece& piece, plan::StackLimit stack) {
    if (own_state_) {
      own_state_->piece = &piece;
      own_state_->stack = stack;
    }
    schedule_point("stage.before_piece");
    root_->open();
    while (const Batch batch = root_->next(kBatchRows)) {
      writer_.add(number, batch, router_.route(number, batch));
    }
    writer_.flush(number);
  }

 private:
  State& owner_;
  Activity activity_;
  std::unique_ptr<State> own_state_;
  OperatorPtr root_;
  Router router_;
  ExchangedRows::Writer writer_;
};

Stage::Stage(const plan::Node& exchange, Team& team)
    : node_(exchange),
      step_(*exchange.as<Exchange>()),
      team_(team),
      rows_(team.owner.workspace(), exchange.columns.size()) {
  team.exchanges[&exchange] = &rows_;
  find_leaves(exchange.input());
  if (sources_.empty()) {
    only_lane_ = std::make_unique<Lane>(*this);
  }
}

Stage::~Stage() = default;

void Stage::find_leaves(const plan::Node& node) {
  team_.owner.stack.check();
  const PieceSource source = source_of(node);
  if (source != PieceSource::kNone && (sources_.empty() || source_of(*sources_.back()) != source)) {
    sources_.push_back(&node);
  }
  if (const auto* exchange = node.as<Exchange>()) {
    if (exchange->kind != Exchange::Kind::kGather) {
      inputs_.push_back(std::make_unique<Stage>(node, team_));
    }
    return;
  }
  const auto* built = node.as<plan::HashJoin>() != nullptr ? node.input(1).as<Exchange>() : nullptr;
  if (built == nullptr || built->kind == Exchange::Kind::kGather) {
    for (const plan::NodePtr& input : node.inputs) {
      find_leaves(*input);
    }
    return;
  }
  // The table's side runs first, so that its keys are known before any row of the other is read.
  find_leaves(node.input(1));
  const JoinFilters& filters = inputs_.back()->filters_.emplace(node, team_.owner, true);
  team_.joins[&node] = &filters;
  find_leaves(node.input(0));
  for (const OfferedKeys& keys : filters.offers()) {
    offer_to_inputs(node.input(0), keys);
  }
}

void Stage::offer(const OfferedKeys& keys) {
  only_lane_ ? only_lane_->offer(keys) : offered_.push_back(keys);
  offer_to_inputs(node_.input(), keys);
}

void Stage::offer_to_inputs(const plan::Node& node, OfferedKeys keys) {
  for (const auto& input : inputs_) {
    if (&input->node_ == &node) {
      return input->offer(keys);
    }
  }
  if (const std::optional<std::size_t> index = keys.pass_through(node)) {
    offer_to_inputs(node.input(*index), keys);
  }
}

void Stage::fill_filters() {
  filters_->clear();
  ExchangedRows::Reader reader(rows_);
  for (reader.open(); const Batch batch = reader.next(kBatchRows); runtime::yield_point()) {
    filters_->add(batch);
  }
  filters_->finish();
}

void Stage::start(Crew& crew) {
  for (const auto& input : inputs_) {
    input->start(crew);
    input->advance(crew, std::numeric_limits<std::size_t>::max());
    if (input->filters_ && !input->filters_->offers().empty()) {
      input->fill_filters();
    }
  }
  if (step_.kind == Exchange::Kind::kRange) {
    boundaries_ = sample_boundaries(node_, team_.owner, inputs_.front()->rows_);
  }
  pieces_.clear();
  next_piece_ = 0;
  const std::size_t pieces = affordable_pieces();
  for (const plan::Node* leaf : sources_) {
    if (const auto* scan = leaf->as<plan::TableScan>()) {
      cut_scan(*scan, pieces);
    } else {
      cut_parts(source_of(*leaf), pieces);
    }
  }
  // A partial aggregate must run once even if there is nothing to read.
  pieces_.resize(std::max<std::size_t>(pieces_.size(), 1));
  lanes_.resize(runtime::worker_count());
}

// A broadcast may be far larger than was estimated. Then one core builds its table, and only once.
std::size_t Stage::affordable_pieces() const {
  std::size_t copied_bytes = 0;
  for (const auto& input : inputs_) {
    if (input->step_.kind == Exchange::Kind::kBroadcast) {
      const std::size_t row_bytes = kBuildRowBytes + input->node_.columns.size() * sizeof(Value);
      copied_bytes += input->rows_.bytes() + input->rows_.rows() * row_bytes;
    }
  }
  const std::size_t cores =
      std::min(runtime::worker_count(), 1 + team_.owner.context->most_helpers());
  return 2 * cores * copied_bytes > team_.owner.workspace().memory_bytes() ? 1 : step_.pieces;
}

void Stage::cut_scan(const plan::TableScan& scan, std::size_t pieces) {
  KeyRanges ranges(scan, team_.owner);
  ranges.start();
  if (!ranges.advance()) {
    return;
  }
  const txn::KeyRange range = ranges.range();
  const std::size_t first = pieces_.size();
  std::string lower(range.lower);
  std::vector<std::string> cuts = team_.owner.view().of(scan.tree()).cut_range(range, pieces);
  if (scan.uses_stripes) {
    move_to_stripes(txn::Stripes(team_.owner.view().of(scan.tree())), lower, cuts);
  }
  for (std::string& cut : cuts) {
    pieces_.push_back({scan.source, std::exchange(lower, cut), std::move(cut)});
  }
  pieces_.push_back({scan.source, std::move(lower), std::optional<std::string>(range.upper)});
  if (scan.direction == txn::Direction::kBackward) {
    std::reverse(pieces_.begin() + first, pieces_.end());
  }
}

// Small parts keep each piece's hash table or sort in the cache, so the real count of rows decides.
void Stage::cut_parts(PieceSource source, std::size_t pieces) {
  std::size_t rows = 0;
  bool is_dealt = false;  // Then each row brings much work.
  for (const auto& input : inputs_) {
    rows += input->step_.source == source ? input->rows_.rows() : 0;
    is_dealt |= input->step_.source == source && input->step_.kind == Exchange::Kind::kDeal;
  }
  if (pieces > 1 && !is_dealt && !team_.owner.context->parallelism.forced) {
    pieces = std::bit_floor(1 + rows / kLeastRowsForPiece);
  }
  pieces = std::min(pieces, ExchangedRows::kParts);
  for (std::size_t i = 0; i < pieces; ++i) {
    pieces_.push_back({.source = source,
                       .first_part = i * ExchangedRows::kParts / pieces,
                       .end_part = (i + 1) * ExchangedRows::kParts / pieces});
  }
}

Stage::Lane& Stage::own_lane(plan::StackLimit stack) {
  std::unique_ptr<Lane>& lane = only_lane_ ? only_lane_ : lanes_[runtime::worker_number()];
  if (!lane) {
    const OwnerAccess access(team_, stack);
    lane = std::make_unique<Lane>(*this);
  }
  return *lane;
}

void Stage::advance(Crew& crew, std::size_t enough_bytes) {
  rows_.reset(pieces_.size());
  const plan::StackLimit own_stack = team_.owner.stack;
  const unsigned own_worker = runtime::worker_number();
  next_piece_ = crew.run(next_piece_, pieces_.size(), [&](std::size_t piece) {
    const auto stack = runtime::worker_number() == own_worker ? own_stack : plan::StackLimit();
    own_lane(stack).run(piece, pieces_[piece], stack);
    return rows_.bytes() < enough_bytes;
  });
  if (is_done()) {
    lanes_.clear();
    for (const auto& input : inputs_) {
      input->drop_rows();
    }
  }
}

}  // namespace baton::sql::exec
