#include "txn/tree_view.h"

#include "txn/seen_private_tree.h"
#include "txn/seen_stored_tree.h"
#include "txn/validator.h"

namespace baton::txn {
namespace {

template <class Call>
auto ask(const TreeView& tree, Call call) {
  if (is_private(tree.id())) [[unlikely]] {
    return call(SeenPrivateTree(tree));
  }
  return call(SeenStoredTree(tree));
}

}  // namespace

bool TreeView::records_reads() const {
  return view_->validator_ != nullptr && use_ != ReadUse::kEstimate &&
         use_ != ReadUse::kOfReadRow && holds_rows(id_);
}

void TreeView::record(const KeySpan& span) const { view_->validator_->note(span, use_); }

bool TreeView::read(std::string_view key, std::string& value) const {
  const auto read = [&](const auto& tree) { return tree.read(key, value); };
  if (!records_reads()) [[likely]] {
    return ask(*this, read);
  }
  record(KeySpan::of_key(id_, key));
  const bool is_found = ask(*this, read);
  // No lock can show that a key which the snapshot lacks is still absent.
  if (!is_found && use_ == ReadUse::kUnderLock && view_->snapshot_use_ != nullptr) {
    for_use(ReadUse::kResult).record(KeySpan::of_key(id_, key));
  }
  return is_found;
}

void TreeView::read_many(std::span<const std::string_view> keys, Arena& arena,
                         std::span<std::optional<std::string_view>> values) const {
  if (records_reads()) [[unlikely]] {
    std::ranges::for_each(keys, [&](std::string_view key) { record(KeySpan::of_key(id_, key)); });
  }
  ask(*this, [&](const auto& tree) { tree.read_many(keys, arena, values); });
}

bool TreeView::has_changed(std::string_view key) const {
  return ask(*this, [&](const auto& tree) { return tree.has_changed(key); });
}

bool TreeView::has_later_change(std::string_view key) const {
  return !view_->is_last_statement() &&
         ask(*this, [&](const auto& tree) { return tree.has_later_change(key); });
}

bool TreeView::has_written(std::string_view key) const {
  return ask(*this, [&](const auto& tree) { return tree.has_written(key); });
}

bool TreeView::misses_key_change(std::string_view key) const {
  return ask(*this, [&](const auto& tree) { return tree.misses_key_change(key); });
}

double TreeView::estimate_entries(const KeyRange& range) const {
  return ask(*this, [&](const auto& tree) { return tree.estimate_entries(range); });
}

std::string TreeView::key_near(double fraction) const {
  return ask(*this, [&](const auto& tree) { return tree.key_near(fraction); });
}

void TreeView::fetch_near(std::span<const double> fractions) const {
  ask(*this, [&](const auto& tree) { tree.fetch_near(fractions); });
}

std::vector<std::string> TreeView::cut_range(const KeyRange& range, std::size_t pieces) const {
  return ask(*this, [&](const auto& tree) { return tree.cut_range(range, pieces); });
}

}  // namespace baton::txn
