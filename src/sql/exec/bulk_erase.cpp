#include "sql/exec/bulk_erase.h"

#include "catalog/keys.h"
#include "runtime/task.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kErasedAtOnce = 4096;

}  // namespace

// A record's key is the tree's number, then the entry's key.
void BulkErase::add(std::size_t tree, const txn::Entry& entry) {
  if (tree >= is_sorted_apart_.size() || !is_sorted_apart_[tree]) {
    return HeldEntries::add(tree, {entry.key, {}});
  }
  record_.clear();
  catalog::append_number(tree, record_);
  sorter_->add(record_.append(entry.key), {});
}

void BulkErase::make_room(const catalog::WriteContext& context) {
  give_up_unordered([&](std::size_t tree, std::string_view key) {
    if (!sorter_) {
      sorter_.emplace(workspace_);
    }
    is_sorted_apart_.resize(std::max(is_sorted_apart_.size(), tree + 1));
    is_sorted_apart_[tree] = true;
    add(tree, {key, {}});
  });
  HeldEntries::finish(context);
  release_memory();
}

void BulkErase::finish(const catalog::WriteContext& context) {
  HeldEntries::finish(context);
  if (!sorter_) {
    return;
  }
  sorter_->finish();
  Arena held;
  std::vector<std::string_view> keys;
  for (std::optional<txn::Entry> next = sorter_->next(); next;) {
    record_ = next->key.substr(0, sizeof(std::uint64_t));
    for (; next && keys.size() < kErasedAtOnce && next->key.starts_with(record_);
         next = sorter_->next()) {
      keys.push_back(held.copy(next->key.substr(record_.size())));
    }
    writer_.erase_entries(context, __builtin_bswap64(load<std::uint64_t>(record_.data())), keys);
    keys.clear();
    held.reset();
    context.arena.reset();
  }
  sorter_.reset();
  is_sorted_apart_.clear();
}

void BulkErase::write_some(const catalog::WriteContext& context, std::size_t tree,
                           std::span<const SortEntry> rising, std::size_t& done) {
  const std::size_t count = std::min(kErasedAtOnce, rising.size() - done);
  std::vector<std::string_view> keys(count);
  std::ranges::transform(rising.subspan(done, count), keys.begin(), &SortEntry::key);
  writer_.erase_entries(context, tree, keys);
  done += count;
}

}  // namespace baton::sql::exec
