// Reads a table through one of its indexes. The filter's columns are decoded first, and the rest
// only for the rows that pass.
#include <optional>
#include <utility>

#include "runtime/task.h"
#include "sql/exec/ctid_ranges.h"
#include "sql/exec/entry_filter.h"
#include "sql/exec/key_ranges.h"
#include "sql/exec/operator.h"
#include "sql/exec/stripe_reader.h"
#include "sql/exec/table_access.h"
#include "sql/exec/token_scan.h"
#include "sql/plan/cost.h"
#include "txn/scan.h"

namespace baton::sql::exec {
namespace {

using Entries = std::span<const txn::Entry>;

// A table is kept in its primary key's order, so reading all of that is reading the table.
Usage::Relation relation_of(const plan::TableScan& scan) {
  const bool uses_index =
      scan.index != nullptr && (!scan.index->is_primary() || scan.has_key_range());
  return {scan.table->table->oid, uses_index ? scan.index->oid : catalog::kNoOid};
}

class TableScan final : public Operator {
 public:
  TableScan(const plan::TableScan& step, const plan::Node& node, State& state)
      : Operator(node, state),
        step_(step),
        is_lookup_(step.is_lookup()),
        ranges_(step, state),
        decoder_(step, node.columns, state),
        output_(layout().size()),
        uses_(Usage::uses_of(state.context->usage, relation_of(step), *state.plan->catalog)) {
    if (is_lookup_ || (step.index != nullptr && !step.index->is_primary() && !step.index_only)) {
      fetcher_.emplace(*step.table->table, *step.index);
    }
    if (step.filter) {
      filter_.emplace(step, state);
    }
    if (!step.searches.empty()) {
      tokens_ = std::make_unique<TokenScan>(step, state);
    }
    if (step.ctids && !step.spread_number) {
      ctids_ = std::make_unique<CtidRanges>(*step.ctids, state);
    }
    if (!is_lookup_ || !std::ranges::all_of(step.prefix, &plan::KeyMatch::is_single)) {
      expect_rows_of(*step.table->table);
    }
    is_narrow_ = !fetcher_ && !step.index_only && decoder_.add_wanted(wanted_) &&
                 (!filter_ || filter_->add_wanted(wanted_));
  }

  void offer(OfferedKeys keys) override { offered_.push_back(keys); }

 private:
  void start() override {
    if (!state_.skipping_rows.empty()) [[unlikely]] {
      choose_use();
    }
    run_.clear();
    way_ = Way::kRows;
    if (step_.source != plan::PieceSource::kNone) {
      const Piece& piece = *state_.piece;
      in_range_ = piece.source == step_.source;
      uses_->add(Usage::kScans, in_range_ && !scan_ ? 1 : 0);
      scan_range({piece.lower, piece.upper});
      return;
    }
    uses_->add(Usage::kScans);
    ctids_ ? ctids_->start() : ranges_.start();
    in_range_ = false;
    more_keys_ = is_lookup_ && ranges_.advance();
  }

  void choose_use() {
    use_ = state_.use_of(step_.table->row);
    if (fetcher_) {
      fetcher_->set_use(use_);
    }
    if (tokens_) {
      tokens_->set_use(use_);
    }
  }

  bool serves_a_worker() const {
    return use_ == txn::ReadUse::kSkipping && state_.transaction().validates_reads();
  }

  // A merge reads a row of each partition ahead. Each counts as skipped until it is locked.
  void offer_in_turn(Entries rows) const {
    if (std::ranges::count(state_.rows_in_turn, step_.table->row) != 0) {
      for (const txn::Entry& row : rows) {
        state_.transaction().note_skipped(step_.table->table->tree, row.key);
      }
    }
  }

  txn::TreeView tree() const { return state_.view().of(step_.tree()).for_use(use_); }

  Batch produce(std::size_t wanted) override {
    for (std::size_t turned_away = 0;; arena_.reset()) {
      const Entries entries = is_lookup_ ? look_up(wanted) : scan(wanted);
      if (way_ == Way::kChunks) {
        if (const Batch batch = chunks_->next(wanted, arena_)) {
          return batch;
        }
        pass_stripe();
        continue;
      }
      if (entries.empty() && run_.size() == 0) {
        return {};
      }
      if (const Batch batch = entries.empty() ? from_columns(wanted) : from_rows(entries)) {
        return batch;
      }
      // The more rows the filter turns away, the more are read at once. But a queue's worker may
      // conflict over what it reads ahead, so it keeps that to a small share.
      constexpr std::size_t kRowsForOneAhead = 16;
      turned_away += wanted;
      if (arena_.reserved_bytes() <= kBatchBytes) {
        const std::size_t more = serves_a_worker() ? turned_away / kRowsForOneAhead : 2 * wanted;
        wanted = std::min(std::max(wanted, more), kBatchRows);
      }
    }
  }

  Batch from_rows(Entries entries) {
    uses_->add(Usage::kRowsRead, entries.size());
    state_.spend((fetcher_ ? plan::cost::kBatchedLookup : plan::cost::kScanRow) * entries.size());
    const std::size_t read = entries.size();
    entries = filter_ ? filter_->apply(entries, arena_) : entries;
    if (serves_a_worker()) [[unlikely]] {
      offer_in_turn(entries);
    }
    if (!entries.empty()) {
      output_.reserve(entries.size());
      decoder_.decode(entries, read, state_.view(), arena_, output_.starts());
    }
    return output_.batch(entries.size());
  }

  Batch from_columns(std::size_t wanted) {
    const std::size_t rows = std::min(wanted, run_.size());
    uses_->add(Usage::kRowsRead, rows);
    state_.spend(plan::cost::kScanRow * rows);
    const auto passed = filter_ ? filter_->select(run_, rows, arena_) : std::span<const RowIndex>();
    const std::size_t count = filter_ ? passed.size() : rows;
    if (count != 0) {
      output_.reserve(count);
      decoder_.decode(run_, rows, passed.first(count == rows ? 0 : count), output_.starts());
    }
    run_.drop_front(rows);
    return output_.batch(count);
  }

  Entries look_up(std::size_t wanted) {
    while (more_keys_) {
      for (; more_keys_ && fetcher_->queued() < wanted; more_keys_ = ranges_.advance()) {
        fetcher_->add_key(ranges_.prefix(), 0, arena_);
      }
      if (const Entries rows = fetcher_->fetch_queued(state_.view(), arena_); !rows.empty()) {
        return rows;
      }
      arena_.reset();
      runtime::yield_point();
    }
    return {};
  }

  // Also empty if the next rows are in `run_` or `chunks_`.
  Entries scan(std::size_t wanted) {
    while (run_.size() == 0 && way_ != Way::kChunks) {
      if (in_range_ && way_ == Way::kUndecided) {
        choose_way(wanted);
        continue;
      }
      if (const Entries entries = !in_range_      ? Entries()
                                  : is_searching_ ? tokens_->next(wanted, arena_)
                                                  : scan_->next(wanted);
          !entries.empty()) {
        return fetcher_ ? fetcher_->rows_of(entries, state_.view(), arena_) : entries;
      }
      if (run_.size() != 0 || (in_range_ && uses_stripes() && end_stripe_of_rows())) {
        continue;
      }
      if (!enter_next_range()) {
        break;
      }
    }
    return {};
  }

  // Returns false if there is none.
  bool enter_next_range() {
    if (step_.source != plan::PieceSource::kNone) {
      return in_range_ = false;
    }
    const std::optional<txn::KeyRange> range = ctids_              ? ctids_->next()
                                               : ranges_.advance() ? std::optional(ranges_.range())
                                                                   : std::nullopt;
    in_range_ = range.has_value();
    if (range) {
      scan_range(*range);
    }
    return in_range_;
  }

  // Each entry of an index that this snapshot sees stands for one row, which need not be fetched.
  std::size_t pass_over(std::size_t rows) override {
    std::size_t left = rows;
    while (fetcher_ && !is_lookup_ && !filter_ && left > 0) {
      const std::size_t count = in_range_ ? scan_->next(std::min(left, kBatchRows)).size() : 0;
      if (count == 0 && !enter_next_range()) {
        break;
      }
      left -= count;
    }
    uses_->add(Usage::kRowsRead, rows - left);
    state_.spend(plan::cost::kScanRow * (rows - left));
    return rows - left;
  }

  bool uses_stripes() const { return step_.uses_stripes && is_narrow_ && !tokens_; }
  txn::Stripes stripes() const { return txn::Stripes(tree()); }

  // For the keys from `lower_` to the end of their stripe. A reader of a few rows may well stop
  // within a leaf, and so is asked again after that.
  void choose_way(std::size_t wanted) {
    constexpr std::size_t kFewRows = 32;
    runtime::yield_point();
    stripe_ = wanted > kFewRows ? stripes().at(lower_) : std::nullopt;
    const std::optional<std::string> pause = stripe_             ? stripe_->upper
                                             : wanted > kFewRows ? std::nullopt
                                                                 : std::optional(lower_ + '\0');
    if (stripe_ &&
        (stripe_->lower != lower_ || (upper_ && (!stripe_->upper || stripe_->upper > upper_)))) {
      stripe_.reset();
    }
    if (const auto steady = stripe_ ? stripes().if_steady(*stripe_) : std::nullopt) {
      if (!chunks_) {
        chunks_ = std::make_unique<StripeReader>(step_, layout(), offered_, state_);
      }
      if (chunks_->open(*steady)) {
        const std::size_t rows = chunks_->was_skipped() ? 0 : steady->entries();
        uses_->add(Usage::kRowsRead, rows);
        state_.spend(plan::cost::kChunkValue * rows);
        way_ = Way::kChunks;
        return;
      }
    }
    if (!std::exchange(scan_is_there_, true)) {
      restart_scan({lower_, upper_});
    }
    scan_->pause_at(pause);
    way_ = Way::kRows;
  }

  void pass_stripe() {
    in_range_ = stripe_->upper != upper_;
    lower_ = stripe_->upper.value_or("");
    scan_is_there_ = false;
    way_ = Way::kUndecided;
  }

  // Returns false at the end of the range.
  bool end_stripe_of_rows() {
    const std::optional<std::string_view> next = scan_->paused_at();
    if (stripe_ && stripe_->upper == (next ? next : std::optional<std::string_view>(upper_))) {
      stripes().note_read(*stripe_, *scan_);
    }
    lower_ = next.value_or("");
    way_ = Way::kUndecided;
    return next.has_value();
  }

  void scan_range(const txn::KeyRange& range) {
    is_searching_ = tokens_ && tokens_->start(range);
    if (is_searching_) {
      return stop_following();
    }
    // Only runs of rows in the table's own order are worth a second scan.
    if (!fetcher_ && !ctids_) {
      decoder_.follow(state_.view(), range);
      if (filter_) {
        filter_->follow(range);
      }
    }
    if (!uses_stripes()) {
      return restart_scan(range);
    }
    lower_ = range.lower;
    upper_ = range.upper;
    scan_is_there_ = false;
    way_ = Way::kUndecided;
  }

  void restart_scan(const txn::KeyRange& range) {
    if (scan_) {
      scan_->restart(range);
    } else {
      scan_.emplace(tree(), range, step_.direction);
      if (is_narrow_) {
        scan_->want(wanted_);
        scan_->accept(run_);
      }
    }
  }

  void stop_following() {
    decoder_.stop_following();
    if (filter_) {
      filter_->stop_following();
    }
  }

  bool release() override {
    scan_.reset();
    stop_following();
    if (tokens_) {
      tokens_->release();
    }
    run_ = {};
    chunks_.reset();
    return std::max({ranges_.release(), ctids_ ? ctids_->release() : 0,
                     filter_ ? filter_->capacity() : 0, fetcher_ ? fetcher_->capacity() : 0}) <=
           kKeptRows;
  }

  const plan::TableScan& step_;
  const bool is_lookup_;
  txn::ReadUse use_ = txn::ReadUse::kResult;
  KeyRanges ranges_;
  std::unique_ptr<CtidRanges> ctids_;  // If it has these, they take the place of those.
  std::optional<RowFetcher> fetcher_;
  std::optional<EntryFilter> filter_;
  EntryDecoder decoder_;
  Columns output_;
  Usage::UsesPtr uses_;
  tree::Wanted wanted_;
  bool is_narrow_ = false;  // Whether that is all that it reads of each row.
  tree::ColumnRun run_;     // What is left of a leaf that came as columns.
  std::optional<txn::Scan> scan_;
  std::unique_ptr<TokenScan> tokens_;
  bool is_searching_ = false;  // That takes the scan's place in this range.
  bool in_range_ = false;
  bool more_keys_ = false;

  // The rest is for a scan that uses stripes.
  enum class Way : std::uint8_t { kUndecided, kRows, kChunks } way_ = Way::kRows;
  std::string lower_;  // What is left of the range, with the current stripe.
  std::optional<std::string> upper_;
  std::optional<txn::Stripe> stripe_;  // If all of it is in the range.
  bool scan_is_there_ = false;         // It keeps reading ahead from one stripe to the next.
  std::vector<OfferedKeys> offered_;
  std::unique_ptr<StripeReader> chunks_;
};

}  // namespace

OperatorPtr make_step(const plan::TableScan& step, const plan::Node& node, State& state) {
  return std::make_unique<TableScan>(step, node, state);
}

}  // namespace baton::sql::exec
