#include "sql/exec/key_ranges.h"

#include <algorithm>
#include <utility>

#include "sql/exec/shares.h"
#include "txn/scan.h"
#include "types/array.h"
#include "types/ordering.h"

namespace baton::sql::exec {

KeyRanges::KeyRanges(const plan::TableScan& scan, State& state)
    : state_(state),
      scan_(scan),
      low_source_(make_evaluator(scan.low.value, {state})),
      high_source_(make_evaluator(scan.high.value, {state})),
      further_low_(make_evaluators(scan.low.further, {state})),
      further_high_(make_evaluators(scan.high.further, {state})),
      prefix_(scan.prefix.size()) {
  for (const plan::KeyMatch& match : scan.prefix) {
    parts_.push_back({match.kind, make_evaluators(match.values, {state})});
  }
  if (scan.within) {
    within_ = std::make_unique<KeyRanges>(*scan.within, state);
  }
}

void KeyRanges::evaluate(Part& part, const catalog::IndexPart& shape) {
  using enum plan::KeyMatch::Kind;
  part.current = 0;
  part.values.clear();
  for (const EvaluatorPtr& source : part.sources) {
    const Value value = source->scalar(arena_);
    if (value.is_null()) {
      continue;
    }
    if (part.kind == kArrayElements) {
      part.values = types::Array::unpack(value).elements;
      std::erase_if(part.values, [](Value element) { return element.is_null(); });
    } else {
      part.values.push_back(value);
    }
  }
  if (part.kind == kNull || part.kind == kAnything) {
    part.values.emplace_back();
  } else if (part.values.size() > 1) {
    const auto compare = types::ordering_of(shape.type.id).compare;
    std::ranges::sort(part.values, [&](Value one, Value other) { return compare(one, other) < 0; });
    const auto repeats = std::ranges::unique(
        part.values, [&](Value one, Value other) { return compare(one, other) == 0; });
    part.values.erase(repeats.begin(), repeats.end());
    if (shape.descending != (scan_.direction == txn::Direction::kBackward)) {
      std::ranges::reverse(part.values);
    }
  }
  exhausted_ |= part.values.empty();
}

std::optional<catalog::Bound> KeyRanges::evaluate(const EvaluatorPtr& edge, bool inclusive) {
  if (!edge) {
    return std::nullopt;
  }
  const Value value = edge->scalar(arena_);
  exhausted_ |= value.is_null();
  return catalog::Bound{value, inclusive};
}

void KeyRanges::start() {
  arena_.reset();
  at_start_ = true;
  exhausted_ = false;
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    evaluate(parts_[i], scan_.index->parts[i]);
  }
  low_ = evaluate(low_source_, scan_.low.inclusive);
  high_ = evaluate(high_source_, scan_.high.inclusive);
  if (within_) {
    within_->start();
    exhausted_ |= !within_->advance();
  }
  exhausted_ = exhausted_ || (scan_.skips() && !find_first_part(true));
}

txn::KeyRange KeyRanges::confined(txn::KeyRange range) {
  if (!within_) {
    return range;
  }
  const txn::KeyRange outer = within_->whole_range();
  range.lower = std::max(range.lower, outer.lower);
  if (outer.upper && (!range.upper || *outer.upper < *range.upper)) {
    range.upper = outer.upper;
  }
  return range.upper && *range.upper <= range.lower ? txn::KeyRange{"", ""} : range;
}

// Moves the first part on to the next value that the index has. Returns false if there is none.
bool KeyRanges::find_first_part(bool from_start) {
  Value& value = parts_.front().values.front();
  txn::KeyRange rest;
  if (!from_start) {
    const txn::KeyRange done = builder_.build(*scan_.index, {&value, 1}, {}, {});
    if (scan_.direction == txn::Direction::kBackward) {
      rest.upper = done.lower;
    } else if (done.upper) {
      rest.lower = *done.upper;
    } else {
      return false;
    }
  }
  txn::Scan scan(state_.view().of(scan_.tree()), confined(rest), scan_.direction);
  const std::span<const txn::Entry> next = scan.next(1);
  if (next.empty()) {
    return false;
  }
  first_part_ = std::make_unique<Arena>();
  std::string_view key = first_part_->copy(next.front().key);
  value = catalog::key_column(scan_.index->parts.front()).take(key, *first_part_);
  return true;
}

bool KeyRanges::advance() {
  if (!exhausted_ && !std::exchange(at_start_, false)) {
    exhausted_ = true;
    for (auto part = parts_.rbegin(); part != parts_.rend() && exhausted_; ++part) {
      exhausted_ = ++part->current == part->values.size();
      part->current = exhausted_ ? 0 : part->current;
    }
    exhausted_ = exhausted_ && !(scan_.skips() && find_first_part(false));
  }
  for (std::size_t i = 0; i < parts_.size() && !exhausted_; ++i) {
    prefix_[i] = parts_[i].values[parts_[i].current];
  }
  return !exhausted_;
}

void KeyRanges::narrow(const std::optional<catalog::Bound>& edge,
                       std::span<const EvaluatorPtr> further, bool is_at_start) {
  if (further.empty() || !edge) {
    return;
  }
  std::vector<Value> equal = prefix_;
  equal.push_back(edge->value);
  Arena scratch;
  for (const EvaluatorPtr& source : further) {
    const catalog::Bound next{source->scalar(scratch)};
    if (next.value.is_null()) {
      return;
    }
    const txn::KeyRange on_edge = builder_.build(*scan_.index, equal, next, next);
    if (on_edge.upper == on_edge.lower) {  // The builder's way to say that it is empty.
      return;
    }
    if (is_at_start) {
      lower_ = std::max<std::string_view>(lower_, on_edge.lower);
    } else if (on_edge.upper && (!upper_ || *on_edge.upper < *upper_)) {
      upper_ = *on_edge.upper;
    }
    equal.push_back(next.value);
  }
}

txn::KeyRange KeyRanges::range() {
  const Share* share = scan_.spread_number ? state_.context->share : nullptr;
  return share != nullptr ? share->narrow(*scan_.spread_number, whole_range())
                          : confined(whole_range());
}

txn::KeyRange KeyRanges::whole_range() {
  if (prefix_.empty() && !low_ && !high_) {
    return {};
  }
  const txn::KeyRange range = builder_.build(*scan_.index, prefix_, low_, high_);
  if (further_low_.empty() && further_high_.empty()) {
    return range;
  }
  lower_ = range.lower;
  upper_ = range.upper;
  const bool descending = scan_.index->parts[prefix_.size()].descending;
  narrow(low_, further_low_, !descending);
  narrow(high_, further_high_, descending);
  return upper_ && *upper_ <= lower_ ? txn::KeyRange{"", ""} : txn::KeyRange{lower_, upper_};
}

std::size_t KeyRanges::release() {
  arena_.reset();
  std::size_t values = 0;
  for (const Part& part : parts_) {
    values = std::max(values, part.values.capacity());
  }
  return values;
}

}  // namespace baton::sql::exec
