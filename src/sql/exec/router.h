// Chooses the part that each row of an Exchange goes to.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/exec/exchanged_rows.h"
#include "sql/exec/key_table.h"
#include "sql/exec/sort_keys.h"

namespace baton::sql::exec {

// For a kRange Exchange: the sort keys at which its parts begin, from a sample of the rows.
std::vector<std::string> sample_boundaries(const plan::Node& exchange, const State& state,
                                           const ExchangedRows& rows);

class Router {
 public:
  // The boundaries must outlive it. A kDeal is one piece, whose rows are counted beforehand.
  Router(const plan::Node& exchange, const State& state, const std::vector<std::string>& boundaries,
         std::size_t rows_to_deal);

  // They last until the next call.
  const ExchangedRows::Part* route(std::size_t piece, const Batch& batch);

 private:
  const plan::Exchange& step_;
  const std::vector<std::string>& boundaries_;
  const std::size_t rows_to_deal_;
  Picker keys_;
  KeyHasher hasher_;
  SortKeys order_;
  PackBuffer key_;
  std::size_t dealt_ = 0;
  Buffer<ExchangedRows::Part> parts_;
};

}  // namespace baton::sql::exec
