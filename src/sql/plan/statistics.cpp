#include "sql/plan/statistics.h"

#include <algorithm>
#include <cmath>
#include <mutex>
#include <utility>

#include "catalog/keys.h"
#include "catalog/row_reader.h"
#include "log/file_format.h"
#include "runtime/heap.h"
#include "txn/scan.h"

namespace baton::sql::plan {
namespace {

using types::Value;

constexpr std::size_t kSampleRows = 500;
constexpr std::size_t kRowsForEachIndexProbe = 4;
constexpr std::size_t kMaxSampleBytes = 32 << 10;
constexpr std::size_t kMaxSamples = 512;
constexpr double kStaleGrowth = 0.25;
constexpr std::chrono::minutes kLifetime{10};
// A probe gives up after about this many entries, since a table may be mostly deleted rows.
constexpr double kProbeEntries = 8;
// If whoever began a sample has not stored it by then, another may try.
constexpr std::chrono::seconds kClaim{5};
// A column is left alone for this many times as long as its sample took.
constexpr int kRestFactor = 50;

// Visits rows spread through the table, one from each place, since neighbours tend to be alike.
// Stopping early still leaves them spread. A small table is visited whole. `visit` may also get the
// row after.
void visit_sample(const catalog::Table& table, double table_rows, const txn::View& view,
                  absl::FunctionRef<bool(std::span<const txn::Entry>)> visit) {
  txn::Scan scan(view.of(table.tree).for_use(txn::ReadUse::kEstimate), {},
                 txn::Direction::kForward);
  const bool whole = table_rows <= 2 * kSampleRows;
  const double golden_step = (std::sqrt(5.0) - 1) / 2;
  std::vector<double> places;
  for (std::size_t i = 0; !whole && i < kSampleRows; ++i) {
    places.push_back(std::fmod(static_cast<double>(i) * golden_step, 1));
  }
  view.of(table.tree).fetch_near(places);
  for (std::size_t i = 0; i < (whole ? 2 : 1) * kSampleRows; ++i) {
    if (!whole) {
      const double place = places[i];
      scan.restart({view.of(table.tree).key_near(place),
                    view.of(table.tree).key_near(place + kProbeEntries / table_rows)});
    }
    bool is_done = whole;  // A damaged page ends a walk, and only costs a probe.
    log::is_undamaged([&] {
      const std::span<const txn::Entry> found = scan.next(whole ? 1 : 2);
      is_done = found.empty() ? whole : !visit(found);
    });
    if (is_done) {
      return;
    }
  }
}

}  // namespace

ColumnSample::ColumnSample(const catalog::Table& table, catalog::ColumnPosition column,
                           double table_rows, const txn::View& view)
    : ordering_(types::ordering_of(table.columns[column].type.id)),
      table_rows_(table_rows),
      expires_(after(kLifetime)) {
  catalog::RowReader reader(table, {&column, 1});
  double neighbours = 0;
  double unlike_neighbours = 0;
  visit_sample(table, table_rows, view, [&](std::span<const txn::Entry> entries) {
    Arena scratch;
    Value value;
    reader.read(entries.front(), view, scratch, &value);
    if (value.has_bytes() && arena_.reserved_bytes() + value.as_bytes().size() > kMaxSampleBytes) {
      return false;
    }
    ++rows_;
    if (entries.size() > 1 && !value.is_null()) {
      Value next;
      reader.read(entries[1], view, scratch, &next);
      ++neighbours;
      unlike_neighbours += next.identical(value) ? 0 : 1;
    }
    if (!value.is_null()) {
      values_.push_back(value.copy_to(arena_));
    }
    return true;
  });
  std::ranges::sort(values_,
                    [&](Value one, Value other) { return ordering_.compare(one, other) < 0; });
  estimate_distinct();
  // Evenly spread rows never repeat a value that comes in one run, but runs can be counted.
  distinct_values_ =
      std::clamp(table_rows * (unlike_neighbours + 1) / (neighbours + 1), 1.0, distinct_values_);
  const auto index = std::ranges::find_if(table.indexes, [&](const catalog::Index& candidate) {
    return candidate.readable && !candidate.is_partial() && !candidate.is_inverted() &&
           candidate.parts.front().column == column;
  });
  if (index != table.indexes.end() && table_rows > 2 * kSampleRows && !values_.empty()) {
    measure_distinct(*index, view);
  }
}

// Haas and Stokes's estimator: the more values appear only once, the more were missed.
void ColumnSample::estimate_distinct() {
  double seen = 0;
  double seen_once = 0;
  for (std::size_t first = 0, end = 0; first < values_.size(); first = end) {
    while (end < values_.size() && ordering_.compare(values_[first], values_[end]) == 0) {
      ++end;
    }
    ++seen;
    commonest_ = end - first > 1 ? std::max<double>(commonest_, end - first) : commonest_;
    seen_once += end - first == 1 ? 1 : 0;
  }
  const double sampled = values_.size();
  const bool is_whole = table_rows_ <= 2 * kSampleRows;
  const double all = is_whole ? sampled : std::max(sampled, table_rows_ * (1 - null_fraction()));
  distinct_values_ =
      seen == 0 ? 1 : sampled * seen / (sampled - seen_once + seen_once * sampled / all);
}

// A sample cannot tell three rows a value from one, but an index can. Each row stands for its share
// of a value.
void ColumnSample::measure_distinct(const catalog::Index& index, const txn::View& view) {
  catalog::RangeBuilder builder;
  double shares = 0;
  double probes = 0;
  for (std::size_t i = 0; i < values_.size(); i += kRowsForEachIndexProbe, ++probes) {
    const txn::KeyRange range = builder.build(index, {&values_[i], 1}, {}, {});
    shares += 1 / std::max(1.0, view.of(index.tree).estimate_entries(range));
  }
  distinct_values_ = std::max(1.0, table_rows_ * (1 - null_fraction()) * shares / probes);
}

double ColumnSample::fraction(types::Comparison op, Value value) const {
  using enum types::Comparison;
  const auto equal = std::ranges::equal_range(
      values_, value, [&](Value one, Value other) { return ordering_.compare(one, other) < 0; });
  const double rows = std::max(rows_, 1.0);
  const double present = 1 - null_fraction();
  const double below = static_cast<double>(equal.begin() - values_.begin()) / rows;
  const double seen = static_cast<double>(equal.size()) / rows;
  switch (op) {
    case kEq:
      return equal.size() > 1 ? seen : std::min(1 / rows, 1 / distinct_values_);
    case kLt:
      return below;
    case kLe:
      return below + seen;
    case kGt:
      return present - below - seen;
    case kGe:
      return present - below;
    default:
      return present - seen;
  }
}

bool ColumnSample::is_stale(double table_rows) const {
  return std::abs(table_rows - table_rows_) > table_rows_ * kStaleGrowth || Clock::now() > expires_;
}

std::shared_ptr<const ColumnSample> Statistics::of(const catalog::Table& table,
                                                   catalog::ColumnPosition column,
                                                   double table_rows, const txn::View& view) {
  const Key key{table.oid, table.tree, column, table.columns[column].type.id};
  const Deadline began = Clock::now();
  Samples evicted;  // These two are freed after the lock is released.
  std::shared_ptr<const ColumnSample> known;
  {
    const std::scoped_lock guard(lock_);
    if (samples_.size() >= kMaxSamples && !samples_.contains(key)) {
      evicted.swap(samples_);
    }
    Entry& entry = samples_[key];
    known = entry.sample;
    if (began < entry.rests_until || (known && !known->is_stale(table_rows))) {
      return known;
    }
    entry.rests_until = began + kClaim;
  }
  const runtime::heap::Refusable stays(false);  // Others go without while it has the claim.
  auto fresh = std::make_shared<const ColumnSample>(table, column, table_rows, view);
  const Deadline rests_until =
      after(std::min<Duration>((Clock::now() - began) * kRestFactor, kLifetime));
  const std::scoped_lock guard(lock_);
  samples_[key] = {fresh, rests_until};
  return fresh;
}

}  // namespace baton::sql::plan
