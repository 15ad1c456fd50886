// The two sides of an Exchange: Gather, which drives a parallel run, and the leaf of a fragment.
#include <utility>

#include "sql/exec/stage.h"

namespace baton::sql::exec {
namespace {

// Pieces run only inside produce(), so no other core is at work while the session waits for its
// client or writes. They run in waves, so that a large result is not stored whole.
class Gather final : public Operator {
 public:
  Gather(const plan::Node& node, State& state)
      : Operator(node, state, Leaf()), team_{state}, stage_(node, team_), reader_(stage_.rows()) {}

  void offer(OfferedKeys keys) override { stage_.offer(keys); }

 private:
  static constexpr std::size_t kWaveBytes = 32 << 20;

  void start() override { has_started_ = false; }

  Batch produce(std::size_t wanted) override {
    Batch batch = has_started_ ? reader_.next(wanted) : Batch();
    while (!batch && !(has_started_ && stage_.is_done())) {
      Crew crew(state_.context->most_helpers());
      if (!std::exchange(has_started_, true)) {
        stage_.start(crew);
      }
      stage_.advance(crew, kWaveBytes);
      reader_.open();
      batch = reader_.next(wanted);
    }
    if (!batch) {
      stage_.drop_rows();
    }
    return batch;
  }

  bool release() override { return false; }

  Team team_;
  Stage stage_;
  ExchangedRows::Reader reader_;
  bool has_started_ = false;
};

class ExchangeLeaf final : public Operator {
 public:
  ExchangeLeaf(const plan::Exchange& step, const plan::Node& node, State& state)
      : Operator(node, state, Leaf()), step_(step), reader_(*state.team->exchanges.at(&node)) {}

 private:
  void start() override {
    const Piece& piece = *state_.piece;
    if (step_.kind == plan::Exchange::Kind::kBroadcast) {
      reader_.open();
    } else {
      reader_.open(piece.first_part,
                   piece.source == step_.source ? piece.end_part : piece.first_part);
    }
  }

  Batch produce(std::size_t wanted) override { return reader_.next(wanted); }

  const plan::Exchange& step_;
  ExchangedRows::Reader reader_;
};

}  // namespace

OperatorPtr make_step(const plan::Exchange& step, const plan::Node& node, State& state) {
  if (step.kind == plan::Exchange::Kind::kGather) {
    return std::make_unique<Gather>(node, state);
  }
  return std::make_unique<ExchangeLeaf>(step, node, state);
}

}  // namespace baton::sql::exec
