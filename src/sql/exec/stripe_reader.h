// Gives a scan's rows from a steady stripe (txn/stripes.h), through cached chunks of its columns,
// and makes those that are missing. A stripe whose bounds rule out every row is not read at all.
//
// Tests that cannot fail are tried on codes, for all its rows. The rest of the filter then runs in
// its order, and each column is decoded only for the rows that are still left.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "sql/exec/column_chunk.h"
#include "sql/exec/evaluator.h"
#include "sql/exec/offered_keys.h"
#include "txn/stripes.h"

namespace baton::sql::exec {

class StripeReader {
 public:
  StripeReader(const plan::TableScan& scan, Layout output, std::span<const OfferedKeys> keys,
               State& state);

  // Returns false if it has to be read as rows.
  bool open(const txn::SteadyStripe& stripe);
  // None once the stripe is done.
  Batch next(std::size_t wanted, Arena& arena);
  bool was_skipped() const { return was_skipped_; }

 private:
  struct Column {
    void gather(std::span<const StripeRow> rows, Value* out) const;

    catalog::ColumnPosition position;
    std::uint64_t tag;
    bool has_documents;  // Its chunk then holds them as rows do, with their directories.
    std::optional<txn::SteadyStripe::Note> note;
    ColumnChunk chunk;
    IntegerRange range;  // What this stripe's numbers must lie in, if `is_bounded`.
    bool is_bounded = false;
  };
  struct Test {
    std::vector<std::size_t> columns;
    std::vector<ColumnId> layout;
    EvaluatorPtr condition;
    bool suits_dictionary = false;
    // If it compares its column, which may hold numbers, with what is the same for every row.
    types::Comparison comparison = types::Comparison::kNone;
    EvaluatorPtr operand;
    bool is_settled = false;  // For this stripe.
  };
  struct Join {
    std::size_t column;
    OfferedKeys keys;
    const KeyFilter* filter = nullptr;  // For this stripe.
    int stripes_to_rest = 0;            // Since it let nearly all through.
  };

  std::size_t add_column(ColumnId id);
  void add_test(const ExprPtr& condition);
  void add_list(const Expr& list, std::size_t column);
  bool is_fixed(const Expr& expr) const;
  std::optional<IntegerRange> range_of(Test& test, std::uint32_t scale);
  bool may_have_rows();
  bool load_chunks(const txn::SteadyStripe& stripe);
  bool make(const txn::SteadyStripe& stripe, std::span<Column* const> missing);
  void select(std::size_t rows);
  void try_on_dictionary(Test& test);
  std::span<StripeRow> apply(Test& test, std::span<StripeRow> rows, Arena& arena);

  const bound::Scan& table_;
  State& state_;
  std::deque<Column> columns_;
  std::deque<Test> tests_;
  std::vector<Join> joins_;
  std::deque<std::optional<KeyFilter>> lists_;
  std::vector<std::size_t> given_;
  Columns output_;
  std::optional<Columns> tested_;
  Reservation memory_;
  Arena scratch_;
  bool may_be_large_ = false;  // Whether a value may be stored apart, and so be of any size.
  bool was_skipped_ = false;
  bool follows_volatile_ = false;

  Buffer<std::uint8_t> mask_;
  Buffer<StripeRow> selected_;
  std::span<StripeRow> left_;
};

}  // namespace baton::sql::exec
