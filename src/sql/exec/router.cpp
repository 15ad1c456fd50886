#include "sql/exec/router.h"

#include <algorithm>

namespace baton::sql::exec {
namespace {

using Kind = plan::Exchange::Kind;

constexpr std::size_t kSampledEvery = 16;
// A longer key only compares as after its beginning, which is a boundary as good as any.
constexpr std::size_t kMostBoundaryBytes = 256;

}  // namespace

std::vector<std::string> sample_boundaries(const plan::Node& exchange, const State& state,
                                           const ExchangedRows& rows) {
  SortKeys order(state, exchange.columns, exchange.as<plan::Exchange>()->order);
  ExchangedRows::Reader reader(rows);
  PackBuffer key;
  std::vector<std::string> sample;
  for (std::size_t part = 0; part < ExchangedRows::kParts; ++part) {
    reader.open(part, part + 1);
    const Batch batch = reader.next(kBatchRows);
    for (std::size_t row = 0; row < batch.rows; row += kSampledEvery) {
      key.clear();
      order.append(batch, row, key);
      sample.emplace_back(key.bytes().substr(0, kMostBoundaryBytes));
    }
  }
  std::ranges::sort(sample);
  std::vector<std::string> boundaries;
  for (std::size_t part = 1; part < ExchangedRows::kParts && !sample.empty(); ++part) {
    boundaries.push_back(sample[part * sample.size() / ExchangedRows::kParts]);
  }
  return boundaries;
}

Router::Router(const plan::Node& exchange, const State& state,
               const std::vector<std::string>& boundaries, std::size_t rows_to_deal)
    : step_(*exchange.as<plan::Exchange>()),
      boundaries_(boundaries),
      rows_to_deal_(rows_to_deal),
      keys_(exchange.columns, step_.keys),
      hasher_(state.types_of(step_.keys)),
      order_(state, exchange.columns, step_.order) {}

const ExchangedRows::Part* Router::route(std::size_t piece, const Batch& batch) {
  ExchangedRows::Part* parts = parts_.reserve(batch.rows);
  if (step_.kind == Kind::kPartition) {
    const std::uint64_t* hashes = hasher_.hash(keys_.all(batch));
    std::transform(hashes, hashes + batch.rows, parts,
                   [](std::uint64_t hash) { return hash >> (64 - ExchangedRows::kPartBits); });
  } else if (step_.kind == Kind::kDeal) {
    std::generate_n(parts, batch.rows,
                    [&] { return dealt_++ * ExchangedRows::kParts / rows_to_deal_; });
  } else if (step_.kind == Kind::kRange) {
    for (std::size_t row = 0; row < batch.rows; ++row) {
      key_.clear();
      order_.append(batch, row, key_);
      parts[row] = std::ranges::upper_bound(boundaries_, key_.bytes()) - boundaries_.begin();
    }
  } else {
    std::fill_n(parts, batch.rows, step_.kind == Kind::kStore ? piece % ExchangedRows::kParts : 0);
  }
  return parts;
}

}  // namespace baton::sql::exec
