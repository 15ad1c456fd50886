// Reads the rows of a key range that a scan's inverted indexes do not rule out, in order. Each
// token's entries are in that order too, so it steps through the lists together.
#pragma once

#include <deque>

#include "sql/exec/evaluator.h"
#include "sql/exec/table_access.h"
#include "txn/scan.h"

namespace baton::sql::exec {

class TokenScan {
 public:
  TokenScan(const plan::TableScan& scan, State& state);

  // False if the operands' values rule out no row.
  bool start(const txn::KeyRange& range);
  // Empty at the end. They last until the next call, and no longer than the arena.
  std::span<const txn::Entry> next(std::size_t wanted, Arena& arena);
  void set_use(txn::ReadUse use) {
    use_ = use;
    fetcher_.set_use(use);
  }
  void release() { groups_.clear(); }

 private:
  // The entries of one token.
  struct List {
    // Moves on to the first row whose key is at least that. Nothing if there is none.
    std::optional<std::string_view> seek(const txn::TreeView& index, std::string_view row_key);

    TreeId tree;
    std::string token;
    std::optional<txn::Scan> scan;
    std::span<const txn::Entry> entries;
    bool has_ended = false;
  };
  using Group = std::deque<List>;  // A row must be in one list of each.

  void add_groups(const plan::TokenSearch& search, Value operand);
  bool advance_to_match();

  const plan::TableScan& scan_;
  const State& state_;
  std::vector<EvaluatorPtr> operands_;
  RowFetcher fetcher_;
  txn::ReadUse use_ = txn::ReadUse::kResult;
  std::deque<Group> groups_;
  std::string row_key_;  // The least that may match.
  std::optional<std::string> end_;
};

}  // namespace baton::sql::exec
