// Joins by hashing one side. If that side outgrows its memory, both sides are split on disk by the
// hash of their keys, and each pair of parts is joined by itself in the same way. A part that
// cannot be split, because its rows share one key, is built a slice at a time, and its probe rows
// are read again for each slice.
#include <optional>
#include <utility>

#include "runtime/task.h"
#include "sql/exec/key_table.h"
#include "sql/exec/operator.h"
#include "sql/exec/prefetch.h"
#include "sql/exec/spill.h"

namespace baton::sql::exec {
namespace {

using plan::Lone;

// Splitting this often without success means that the keys' hashes are equal.
constexpr int kMaxDepth = 10;

// Its values follow it in memory.
struct BuildRow {
  Value* values() { return reinterpret_cast<Value*>(this + 1); }

  BuildRow* next = nullptr;  // With the same key.
  bool matched = false;
};

struct Chain {
  BuildRow* first;
  BuildRow* last;
};

Chain& chain_of(char* group) { return *reinterpret_cast<Chain*>(group); }

// Joined rows, each a row of the probe batch and a build row.
class Pairs {
 public:
  void add(std::size_t probe_row, BuildRow* build_row) {
    probe_rows[count] = probe_row;
    build_rows[count++] = build_row;
  }
  bool full() const { return count == kBatchRows; }

  std::size_t count = 0;
  bool are_probe_rows = false;  // Each of the batch's, once and in order.
  RowIndex probe_rows[kBatchRows];
  BuildRow* build_rows[kBatchRows];  // Null for a probe row alone.
};

class PairColumns {
 public:
  PairColumns(Layout probe, Layout build, Layout wanted)
      : columns_(wanted.size()), starts_(wanted.size()) {
    for (const ColumnId id : wanted) {
      const bool is_probe = std::ranges::count(probe, id) != 0;
      sources_.push_back({is_probe, position_of(is_probe ? probe : build, id)});
    }
  }

  // With an empty probe batch, its columns are NULL.
  Batch gather(const Batch& probe, const Pairs& pairs) {
    columns_.reserve(pairs.count);
    for (std::size_t column = 0; column < sources_.size(); ++column) {
      const auto [is_probe, position] = sources_[column];
      Value* out = columns_[column];
      starts_[column] = out;
      if (!is_probe) {
        std::transform(pairs.build_rows, pairs.build_rows + pairs.count, out,
                       [at = position](BuildRow* row) {
                         return row != nullptr ? row->values()[at] : Value();
                       });
      } else if (!probe) {
        std::fill_n(out, pairs.count, Value());
      } else if (pairs.are_probe_rows) {
        starts_[column] = probe.columns[position];
      } else {
        std::transform(pairs.probe_rows, pairs.probe_rows + pairs.count, out,
                       [values = probe.columns[position]](RowIndex row) { return values[row]; });
      }
    }
    return {pairs.count, starts_.data()};
  }

 private:
  struct Source {
    bool is_probe;
    std::size_t position;
  };
  std::vector<Source> sources_;
  Columns columns_;
  std::vector<const Value*> starts_;
};

// Each key's first row, for integer keys that lie close together, as a dimension's mostly do.
class RowsByNumber {
 public:
  bool is_made() const { return !rows_.empty(); }
  void clear() { rows_ = std::vector<BuildRow*>(); }

  void try_to_make(const KeyTable& table, Reservation& memory) {
    constexpr std::size_t kMostNumbersForEachKey = 8;
    constexpr std::size_t kNumbersInCache = 1 << 15;
    runtime::Pace pace;
    range_ = IntegerRange::none();
    const auto for_each_key = [&](const auto& visit) {
      for (std::size_t index = 0; index < table.size(); ++index, pace.step(4)) {
        if (const Value key = *table.key_of(table.group(index)); !key.is_null()) {
          visit(key.as_int(), table.group(index));
        }
      }
    };
    for_each_key([&](std::int64_t key, char* /*group*/) { range_.widen(key); });
    if (!range_.is_empty() &&
        range_.span() < kMostNumbersForEachKey * table.size() + kNumbersInCache &&
        memory.allows(table.bytes() + range_.span() * sizeof(void*))) {
      rows_.resize(range_.span() + 2);
      for_each_key([&](std::int64_t key, char* group) {
        rows_[range_.above_least(key)] = chain_of(group).first;
      });
    }
  }

  void find(std::span<const Value> keys, BuildRow** out) const {
    std::ranges::transform(
        keys, out, [rows = rows_.data(), none = rows_.size() - 1, range = range_](Value key) {
          return rows[key.is_null() ? none : std::min(range.above_least(key.as_int()), none)];
        });
  }

 private:
  IntegerRange range_;
  std::vector<BuildRow*> rows_;
};

bool has_null(const Batch& keys, std::size_t width, std::size_t row) {
  return std::any_of(keys.columns, keys.columns + width,
                     [row](const Value* column) { return column[row].is_null(); });
}

class HashJoin final : public Operator {
 public:
  HashJoin(const plan::HashJoin& step, const plan::Node& node, State& state)
      : Operator(node, state),
        step_(step),
        probe_layout_(input(0).layout()),
        build_layout_(input(1).layout()),
        probe_keys_(probe_layout_, step.probe_keys),
        build_keys_(build_layout_, step.build_keys),
        table_(types_of(step.build_keys), sizeof(Chain)),
        memory_(state.workspace()),
        tested_layout_(tested_columns()),
        tested_(probe_layout_, build_layout_, tested_layout_),
        condition_(make_evaluator(step.condition, {state, tested_layout_})),
        output_(probe_layout_, build_layout_, layout()) {
    const bool is_shared = state.team != nullptr && state.team->joins.contains(&node);
    const JoinFilters& filters =
        is_shared ? *state.team->joins.at(&node) : filters_.emplace(node, state, step.keeps_table);
    for (const OfferedKeys& keys : filters.offers()) {
      input(0).offer(keys);
    }
  }

 private:
  enum class Phase : std::uint8_t { kBuild, kNextProbe, kMatch, kLoneBuildRows, kNextPart };

  struct Part {
    std::unique_ptr<SpilledRows> probe;
    std::unique_ptr<SpilledRows> build;
    int depth = 0;
  };

  std::vector<ColumnId> tested_columns() const {
    const bound::ColumnSet own = bound::ColumnSet(probe_layout_) | bound::ColumnSet(build_layout_);
    return step_.condition ? (free_columns(*step_.condition) & own).list()
                           : std::vector<ColumnId>();
  }

  void start() override {
    pending_.clear();
    part_ = {};
    matched_earlier_.clear();
    input(0).open();
    phase_ = step_.keeps_table && holds_whole_input_ ? Phase::kNextProbe : Phase::kBuild;
    if (phase_ == Phase::kBuild) {
      input(1).open();
    } else if (step_.build_rows != Lone::kNone) {
      for (rewind(); BuildRow* row = next_build_row();) {
        row->matched = false;
      }
    }
  }

  RowSource& probe_source() {
    return part_.probe ? *part_.probe : static_cast<RowSource&>(input(0));
  }
  RowSource& build_source() {
    return part_.build ? *part_.build : static_cast<RowSource&>(input(1));
  }

  Batch produce(std::size_t wanted) override {
    pairs_.are_probe_rows = false;
    for (pairs_.count = 0; pairs_.count == 0; runtime::yield_point()) {
      switch (phase_) {
        case Phase::kBuild:
          phase_ = build() ? Phase::kNextProbe : Phase::kNextPart;
          break;
        case Phase::kNextProbe:
          phase_ = next_probe(wanted);
          break;
        case Phase::kMatch:
          phase_ = match() ? Phase::kMatch : Phase::kNextProbe;
          break;
        case Phase::kLoneBuildRows:
          phase_ = add_lone_build_rows() ? Phase::kLoneBuildRows : Phase::kNextPart;
          break;
        case Phase::kNextPart:
          phase_ = Phase::kBuild;
          if (has_more_slices_) {
            part_.probe->rewind();
            break;
          }
          matched_earlier_.clear();
          if (pending_.empty()) {
            free_table();
            return {};
          }
          part_ = std::move(pending_.back());
          pending_.pop_back();
          break;
      }
    }
    return output_.gather(probe_, pairs_);
  }

  void free_table() {
    if (!step_.keeps_table || !holds_whole_input_) {
      table_.clear();
      by_number_.clear();
      memory_.release();
    }
  }

  // Returns false if it split the rows instead.
  bool build() {
    table_.clear();
    by_number_.clear();
    rows_hashed_ = 0;
    holds_whole_input_ = has_more_slices_ = has_repeated_key_ = false;
    probe_ = {};
    probe_rows_read_ = 0;
    JoinFilters* const filters = filters_ && !part_.build ? &*filters_ : nullptr;
    if (filters != nullptr) {
      filters->clear();
    }
    while (const Batch batch = build_source().next(kBatchRows)) {
      add_build_rows(batch);
      if (filters != nullptr) {
        filters->add(batch);
      }
      if (memory_.allows(table_.bytes())) {
        continue;
      }
      const bool may_split =
          table_.size() > 1 && part_.depth < kMaxDepth && matched_earlier_.empty();
      if (part_.build && !may_split) {
        has_more_slices_ = true;
      } else {
        split();
      }
      return has_more_slices_;
    }
    holds_whole_input_ = !part_.build;
    if (filters != nullptr) {
      filters->finish();
    }
    return true;
  }

  void add_build_rows(const Batch& batch) {
    const Batch keys = build_keys_.all(batch);
    char* const* groups = table_.find_or_add(keys);
    for (std::size_t i = 0; i < batch.rows; ++i) {
      if (step_.build_rows != Lone::kUnmatched && has_null(keys, step_.build_keys.size(), i)) {
        continue;
      }
      Chain& chain = chain_of(groups[i]);
      if (chain.first != nullptr && !step_.pairs && is_decided_by_keys()) {
        continue;
      }
      has_repeated_key_ |= chain.first != nullptr;
      Arena& arena = table_.arena();
      auto* row =
          new (arena.allocate(sizeof(BuildRow) + build_layout_.size() * sizeof(Value))) BuildRow;
      for (std::size_t column = 0; column < build_layout_.size(); ++column) {
        row->values()[column] = batch.columns[column][i].copy_to(arena);
      }
      (chain.first == nullptr ? chain.first : chain.last->next) = row;
      chain.last = row;
    }
  }

  void partition(const Batch& batch, Picker& keys, Partitions& parts) {
    table_.hash(keys.all(batch));
    for (std::size_t row = 0; row < batch.rows; ++row) {
      parts.add(batch, row, table_.hashes()[row]);
    }
  }

  void split() {
    if (filters_) {
      filters_->clear();
    }
    Partitions builds(state_.workspace(), build_layout_.size(), part_.depth);
    PairColumns stored({}, build_layout_, build_layout_);
    for (rewind(); take_build_rows([](const BuildRow& /*row*/) { return true; });
         pairs_.count = 0) {
      partition(stored.gather({}, pairs_), build_keys_, builds);
      runtime::yield_point();
    }
    table_.clear();
    memory_.release();
    while (const Batch batch = build_source().next(kBatchRows)) {
      partition(batch, build_keys_, builds);
    }
    std::vector<std::unique_ptr<SpilledRows>> build_parts = builds.finish();
    Partitions probes(state_.workspace(), probe_layout_.size(), part_.depth);
    while (const Batch batch = probe_source().next(kBatchRows)) {
      partition(batch, probe_keys_, probes);
    }
    for (std::size_t i = 0; std::unique_ptr<SpilledRows> & probe : probes.finish()) {
      std::unique_ptr<SpilledRows>& build = build_parts[i++];
      if (!probe->empty() || (!build->empty() && step_.build_rows == Lone::kUnmatched)) {
        pending_.push_back({std::move(probe), std::move(build), part_.depth + 1});
      }
    }
  }

  bool is_decided_by_keys() const { return !condition_ && step_.build_rows == Lone::kNone; }

  void find_candidates() {
    const Batch keys = probe_keys_.all(probe_);
    if (by_number_.is_made()) {
      return by_number_.find({keys.columns[0], keys.rows}, candidates_);
    }
    char* const* groups = table_.find(keys);
    const bool keeps_nulls = step_.build_rows == Lone::kUnmatched;
    for (std::size_t row = 0; row < keys.rows; ++row) {
      const bool found =
          groups[row] != nullptr && !(keeps_nulls && has_null(keys, step_.probe_keys.size(), row));
      candidates_[row] = found ? chain_of(groups[row]).first : nullptr;
    }
    // By then, hashing has cost more than the other table will.
    const std::size_t enough = table_.size() + 8 * kBatchRows;
    if (std::exchange(rows_hashed_, rows_hashed_ + keys.rows) < enough && rows_hashed_ >= enough &&
        step_.build_keys.size() == 1 &&
        types::ordering_of(state_.type_of(step_.build_keys[0]).id).kind ==
            types::OrderKind::kInteger) {
      by_number_.try_to_make(table_, memory_);
    }
  }

  // When no probe row can give more than one row, and nothing is left to test.
  void pair_at_once() {
    const bool gives_matched = step_.pairs || step_.probe_rows == Lone::kMatched;
    const bool gives_unmatched = step_.probe_rows == Lone::kUnmatched;
    std::size_t count = 0;
    for (std::size_t row = 0, rows = probe_.rows; row < rows; ++row) {
      BuildRow* const partner = candidates_[row];
      prefetch(partner);
      pairs_.probe_rows[count] = row;
      pairs_.build_rows[count] = partner;
      count += static_cast<std::size_t>(partner != nullptr ? gives_matched : gives_unmatched);
    }
    pairs_.count = count;
    pairs_.are_probe_rows = count == probe_.rows;
    gave_rows_ = count != 0;
  }

  Phase next_probe(std::size_t wanted) {
    const bool can_give_rows =
        table_.size() != 0 || step_.probe_rows == Lone::kUnmatched || !matched_earlier_.empty();
    probe_rows_read_ += probe_.rows;
    // After a batch with no result, there is no telling how many more rows it will take.
    probe_ = can_give_rows ? probe_source().next(gave_rows_ ? wanted : kBatchRows) : Batch();
    gave_rows_ = false;
    if (!probe_) {
      rewind();
      return Phase::kLoneBuildRows;
    }
    find_candidates();
    if (is_decided_by_keys() && !has_repeated_key_ && !has_more_slices_ &&
        matched_earlier_.empty()) {
      pair_at_once();
      return Phase::kNextProbe;
    }
    for (std::size_t row = 0; row < probe_.rows; ++row) {
      matched_[row] = probe_rows_read_ + row < matched_earlier_.size() &&
                      matched_earlier_[probe_rows_read_ + row];
      if (!step_.pairs && !condition_ && candidates_[row] != nullptr) {
        settle_without_pairs(row);
      }
      prefetch(candidates_[row]);
    }
    probe_row_ = 0;
    return Phase::kMatch;
  }

  void settle_without_pairs(std::size_t row) {
    matched_[row] = true;
    BuildRow* partner = std::exchange(candidates_[row], nullptr);
    for (; step_.build_rows != Lone::kNone && partner != nullptr && !partner->matched;
         partner = partner->next) {
      partner->matched = true;
    }
  }

  // Returns false once the probe batch is done.
  bool match() {
    if (probe_row_ == probe_.rows) {
      end_probe_batch();
      return false;
    }
    collect_candidates();
    if (condition_ && pairs_.count != 0) {
      arena_.reset();
      const auto passed = condition_->select(tested_.gather(probe_, pairs_), arena_);
      pairs_.count = 0;
      for (const RowIndex i : passed) {
        pairs_.add(pairs_.probe_rows[i], pairs_.build_rows[i]);
      }
    }
    for (std::size_t i = 0; i < pairs_.count; ++i) {
      matched_[pairs_.probe_rows[i]] = true;
    }
    for (std::size_t i = 0; step_.build_rows != Lone::kNone && i < pairs_.count; ++i) {
      pairs_.build_rows[i]->matched = true;
    }
    pairs_.count = step_.pairs ? pairs_.count : 0;
    gave_rows_ |= pairs_.count != 0;
    return true;
  }

  void end_probe_batch() {
    if (has_more_slices_) {
      matched_earlier_.resize(std::max(matched_earlier_.size(), probe_rows_read_ + probe_.rows));
      std::copy_n(matched_, probe_.rows, matched_earlier_.begin() + probe_rows_read_);
      return;
    }
    for (std::size_t row = 0; step_.probe_rows != Lone::kNone && row < probe_.rows; ++row) {
      if (matched_[row] == (step_.probe_rows == Lone::kMatched)) {
        pairs_.add(row, nullptr);
      }
    }
    gave_rows_ |= pairs_.count != 0;
  }

  void collect_candidates() {
    const bool one_match_will_do = !step_.pairs && step_.build_rows == Lone::kNone;
    while (probe_row_ < probe_.rows && !pairs_.full()) {
      BuildRow*& candidate = candidates_[probe_row_];
      if (candidate == nullptr || (one_match_will_do && matched_[probe_row_])) {
        ++probe_row_;
      } else {
        pairs_.add(probe_row_, std::exchange(candidate, candidate->next));
      }
    }
  }

  bool add_lone_build_rows() {
    const bool wanted = step_.build_rows == Lone::kMatched;
    return step_.build_rows != Lone::kNone &&
           take_build_rows([wanted](const BuildRow& row) { return row.matched == wanted; });
  }

  void rewind() {
    walk_group_ = 0;
    walk_row_ = nullptr;
  }

  BuildRow* next_build_row() {
    while (walk_row_ == nullptr && walk_group_ < table_.size()) {
      walk_row_ = chain_of(table_.group(walk_group_++)).first;
    }
    return walk_row_ != nullptr ? std::exchange(walk_row_, walk_row_->next) : nullptr;
  }

  // Adds those that pass from the next batch of the table's rows. Returns false at the end.
  template <typename Test>
  bool take_build_rows(const Test& test) {
    for (std::size_t seen = 0; seen < kBatchRows; ++seen) {
      BuildRow* row = next_build_row();
      if (row == nullptr) {
        return seen != 0;
      }
      if (test(*row)) {
        pairs_.add(0, row);
      }
    }
    return true;
  }

  bool release() override { return false; }

  const plan::HashJoin& step_;
  const Layout probe_layout_;
  const Layout build_layout_;
  Picker probe_keys_;
  Picker build_keys_;
  KeyTable table_;
  Reservation memory_;
  RowsByNumber by_number_;
  std::size_t rows_hashed_ = 0;
  bool has_repeated_key_ = false;
  bool holds_whole_input_ = false;
  const std::vector<ColumnId> tested_layout_;
  PairColumns tested_;
  EvaluatorPtr condition_;
  PairColumns output_;
  std::optional<JoinFilters> filters_;  // Unless its stage makes them, for all lanes.

  Phase phase_ = Phase::kBuild;
  Part part_;  // With no files, the inputs themselves.
  std::vector<Part> pending_;
  bool has_more_slices_ = false;
  std::vector<bool> matched_earlier_;  // For each of the part's probe rows, in an earlier slice.
  std::size_t probe_rows_read_ = 0;    // Before this batch.
  Batch probe_;
  std::size_t probe_row_ = 0;
  bool gave_rows_ = true;
  BuildRow* candidates_[kBatchRows] = {};  // For each probe row, the next to try.
  bool matched_[kBatchRows] = {};
  Pairs pairs_;
  std::size_t walk_group_ = 0;
  BuildRow* walk_row_ = nullptr;
};

}  // namespace

OperatorPtr make_step(const plan::HashJoin& step, const plan::Node& node, State& state) {
  return std::make_unique<HashJoin>(step, node, state);
}

}  // namespace baton::sql::exec
