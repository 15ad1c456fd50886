#include "txn/write_set.h"

#include <algorithm>
#include <cstddef>
#include <utility>

namespace baton::txn {
namespace {

constexpr std::size_t kMostWrittenKeyBytes = 256 << 10;

std::size_t packed_bytes(const KeySpan& span) {
  return sizeof(PackedSpans::Head) + span.first.size() +
         (span.end == KeySpan::End::kOneKey ? 0 : span.last.size());
}

}  // namespace

KeySpan WriteSet::Hull::span(TreeId tree) const {
  return {tree, first, last, is_open ? KeySpan::End::kOpen : KeySpan::End::kIncluded};
}

void WriteSet::Hull::widen(const KeySpan& span) {
  is_open = is_open || span.end == KeySpan::End::kOpen;
  if (span.last > last) {
    last = span.last;
  }
  if (span.first < first) {
    first = span.first;
  }
}

WriteSet::WriteSet(LockBudget& budget) : allowance_(budget, kMostWrittenKeyBytes) {}

void WriteSet::add(const KeySpan& span) {
  if (!hulls_.empty()) [[unlikely]] {
    if (const auto hull = hulls_.find(span.tree); hull != hulls_.end()) {
      return hull->second.widen(span);
    }
  }
  append(span);
  while (!allowance_.covers(packed_.size())) [[unlikely]] {
    coarsen();
  }
}

void WriteSet::append(const KeySpan& span) {
  const std::string_view last = span.end == KeySpan::End::kOneKey ? "" : span.last;
  const PackedSpans::Head head{span.tree,
                               span.hash(),
                               static_cast<std::uint16_t>(span.first.size()),
                               static_cast<std::uint16_t>(last.size()),
                               span.end,
                               span.is_erased};
  last_at_ = packed_.size();
  packed_.append(reinterpret_cast<const char*>(&head), sizeof head).append(span.first).append(last);
}

void WriteSet::count_as_erased(TreeId tree, std::string_view key) {
  PackedSpans last(std::string_view(packed_).substr(std::min(last_at_, packed_.size())));
  if (last.advance() && last.head().tree == tree && last.head().end == KeySpan::End::kOneKey &&
      last.span().first == key) {
    packed_[last_at_ + offsetof(PackedSpans::Head, is_erased)] = 1;
  }
}

void WriteSet::cut_to(const Mark& mark) {
  if (mark.coarsenings == coarsenings_ && mark.bytes < packed_.size()) {
    packed_.resize(mark.bytes);
    taken_bytes_ = std::min(taken_bytes_, mark.bytes);
  }
}

// Every tree that has at least half of an even share goes, which frees half of the bytes or more.
void WriteSet::coarsen() {
  const std::string before = std::exchange(packed_, {});
  absl::flat_hash_map<TreeId, std::size_t> bytes;
  for (PackedSpans each(before); each.advance();) {
    bytes[each.head().tree] += packed_bytes(each.span());
  }
  for (PackedSpans each(before); each.advance();) {
    const KeySpan span = each.span();
    if (2 * bytes[span.tree] * bytes.size() < before.size()) {
      append(span);
    } else {
      hulls_.try_emplace(span.tree, Hull{std::string(span.first)}).first->second.widen(span);
    }
  }
  taken_bytes_ = 0;
  ++coarsenings_;
}

void WriteSet::take_news(absl::FunctionRef<void(const KeySpan&)> take) {
  for (PackedSpans each(std::string_view(packed_).substr(taken_bytes_)); each.advance();) {
    take(each.span());
  }
  taken_bytes_ = packed_.size();
  for (const auto& [tree, hull] : hulls_) {
    take(hull.span(tree));
  }
}

std::string_view WriteSet::pack() {
  for (const auto& [tree, hull] : hulls_) {
    append(hull.span(tree));
  }
  return packed_;
}

void WriteSet::clear() {
  packed_.clear();
  taken_bytes_ = coarsenings_ = 0;
  if (packed_.capacity() > KeyAllowance::kFreeBytes || !hulls_.empty()) [[unlikely]] {
    packed_.shrink_to_fit();
    hulls_ = {};
  }
  allowance_.reset();
}

}  // namespace baton::txn
