// Estimates of time.
#pragma once

#include "sql/plan/planner.h"

namespace baton::sql::plan {

// In rough nanoseconds, with the pages in memory.
namespace cost {
inline constexpr double kExpression = 5;
inline constexpr double kScanRow = 20;
inline constexpr double kChunkValue = 1;  // Of a steady stripe.
inline constexpr double kSeek = 1200;
inline constexpr double kLookup = 600;
inline constexpr double kBatchedLookup = 300;
inline constexpr double kRestart = 150;
inline constexpr double kHashInsert = 60;
inline constexpr double kHashProbe = 25;
inline constexpr double kJoinedRow = 10;
inline constexpr double kSortRow = 120;
inline constexpr double kWriteRow = 2000;
// A plan that costs less is not worth the time that finding a better one takes.
inline constexpr double kWorthASecondLook = 1e5;
}  // namespace cost

// What it costs to meet a request with this node, a sort included, if the caller reads that
// fraction of its rows.
double cost_of(const Node& node, std::span<const SortKey> order, double fraction);
double cost_of(const Node& node, const Request& request);

// Of two ways to meet it. The second may be null.
NodePtr cheaper(NodePtr one, NodePtr other, const Request& request);

// For a step that reads all its input before it gives a row.
Estimate blocking(const Estimate& input, double input_row_cost, double rows);

}  // namespace baton::sql::plan
