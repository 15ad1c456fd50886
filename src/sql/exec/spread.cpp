// Collects the rows of every share, from other replicas and from its own input.
#include <absl/cleanup/cleanup.h>

#include <utility>

#include "sql/exec/exchanged_rows.h"
#include "sql/exec/operator.h"
#include "sql/exec/share_board.h"

namespace baton::sql::exec {
namespace {

class Spread final : public Operator {
 public:
  Spread(const plan::Spread& step, const plan::Node& node, State& state)
      : Operator(node, state),
        step_(step),
        settings_(ShareRequest::settings_of(*state.context)),
        rows_(state.workspace(), layout().size()),
        writer_(rows_),
        reader_(rows_) {}

 private:
  // With more, a slow node would hold up less, and each join's table be built more often.
  static constexpr std::size_t kSharesForEachNode = 6;

  void start() override { has_rows_ = false; }

  Batch produce(std::size_t wanted) override {
    if (!std::exchange(has_rows_, true)) {
      collect();
      reader_.open();
    }
    return reader_.next(wanted);
  }

  void collect() {
    Context& context = *state_.context;
    const auto request = ShareRequest::make(*step_.portable, settings_, state_);
    std::vector<std::string> nodes{""};
    if (request) {
      nodes = context.replicas->list(
          std::min<std::size_t>(context.parallelism.replicas, step_.most_shares - 1));
    }
    const std::size_t rounds =
        nodes.size() == 1 ? 1 : std::min(step_.most_shares / nodes.size(), kSharesForEachNode);
    std::vector<Share> shares = cut_into_shares(*step_.portable, rounds * nodes.size(), state_);
    rows_.reset(shares.size());
    const auto board = std::make_shared<ShareBoard>(std::move(shares), std::move(nodes),
                                                    !context.parallelism.forced);
    const absl::Cleanup ends = [&] {
      context.share = nullptr;
      board->close();
    };
    if (request) {
      board->ask_others(*context.replicas, *request);
    }
    while (const std::optional<ShareBoard::Turn> turn = board->next()) {
      if (turn->answer) {
        add_answer(turn->number, *turn->answer);
      } else {
        context.share = &turn->to_run;
        for (input().open(); const Batch batch = input().next(kBatchRows);) {
          add(turn->number, batch);
        }
      }
      writer_.flush(turn->number);
    }
  }

  void add_answer(std::size_t share, std::string_view answer) {
    Columns row(layout().size());
    row.reserve(1);
    for (ByteReader in(answer); !in.done(); state_.pace.step(32)) {
      for (Value* column : row.starts()) {
        *column = types::unpack_value(in);
      }
      add(share, row.batch(1));
    }
  }

  void add(std::size_t share, const Batch& batch) {
    static constexpr ExchangedRows::Part kAllInOnePart[kBatchRows] = {};
    writer_.add(share, batch, kAllInOnePart);
  }

  bool release() override { return false; }

  const plan::Spread& step_;
  const ShareRequest::Settings settings_;  // As its functions have them, however late it is read.
  ExchangedRows rows_;
  ExchangedRows::Writer writer_;
  ExchangedRows::Reader reader_;
  bool has_rows_ = false;
};

}  // namespace

OperatorPtr make_step(const plan::Spread& step, const plan::Node& node, State& state) {
  return std::make_unique<Spread>(step, node, state);
}

}  // namespace baton::sql::exec
