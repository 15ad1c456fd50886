#include "sql/session/monitoring/statement_log.h"

#include <algorithm>
#include <mutex>
#include <vector>

#include "sql/parse/fingerprint.h"
#include "sql/parse/redact.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMostEntriesOfThread = 1000;
constexpr std::size_t kShownBytes = 1024;

template <typename Combine>
void change(std::atomic<double>& figure, double value, Combine combine) {
  figure.store(combine(figure.load(std::memory_order_relaxed), value), std::memory_order_relaxed);
}

}  // namespace

void StatementLog::Entry::add(std::uint64_t rows, std::int64_t microseconds) {
  const auto time = static_cast<double>(microseconds);
  const bool is_first = figures.calls.load(std::memory_order_relaxed) == 0;
  change(figures.least, time, [&](double a, double b) { return is_first ? b : std::min(a, b); });
  change(figures.most, time, std::ranges::max);
  change(figures.rows, static_cast<double>(rows), std::plus{});
  change(figures.microseconds, time, std::plus{});
  change(figures.squares, time * time, std::plus{});
  change(figures.calls, 1, std::plus{});
}

StatementLog::EntryPtr StatementLog::Shard::find(types::Oid role, std::string_view text) {
  const Key key{role, fingerprint(text)};
  std::unique_lock lock(lock_);
  if (const auto found = entries_.find(key); found != entries_.end()) {
    return found->second;
  }
  lock.unlock();
  auto entry = std::make_shared<Entry>();
  entry->key = key;
  entry->text = shown_text(without_constants(text, kShownBytes), kShownBytes);
  lock.lock();
  if (entries_.size() == kMostEntriesOfThread) {
    forget_least_called();
  }
  return entries_[key] = entry;
}

void StatementLog::Shard::forget_least_called() {
  std::vector<EntryPtr> all;
  all.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) {
    all.push_back(entry);
  }
  const auto kept = all.begin() + std::ssize(all) / 10;
  std::ranges::nth_element(all, kept, {},
                           [](const EntryPtr& entry) { return entry->figures.calls.load(); });
  std::for_each(all.begin(), kept, [&](const EntryPtr& entry) {
    entry->is_forgotten = true;
    entries_.erase(entry->key);
  });
}

StatementLog::Shard& StatementLog::own_shard() {
  const std::scoped_lock lock(mutex_);
  std::unique_ptr<Shard>& shard = shards_[std::this_thread::get_id()];
  if (!shard) {
    shard = std::make_unique<Shard>();
  }
  return *shard;
}

absl::flat_hash_map<StatementLog::Key, StatementLog::Row> StatementLog::rows() {
  absl::flat_hash_map<Key, Row> rows;
  const std::scoped_lock lock(mutex_);
  for (const auto& [thread, shard] : shards_) {
    const std::scoped_lock shard_lock(shard->lock_);
    for (const auto& [key, entry] : shard->entries_) {
      const auto& part = entry->figures;
      if (part.calls == 0) {
        continue;
      }
      auto& [text, sum] = rows[key];
      if (sum.calls == 0) {
        text = entry->text;
        sum.least = part.least;
      }
      sum = {sum.calls + part.calls,
             sum.rows + part.rows,
             sum.microseconds + part.microseconds,
             sum.squares + part.squares,
             std::min<double>(sum.least, part.least),
             std::max<double>(sum.most, part.most)};
    }
  }
  return rows;
}

void StatementLog::reset() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [thread, shard] : shards_) {
    const std::scoped_lock shard_lock(shard->lock_);
    for (const auto& [key, entry] : shard->entries_) {
      entry->is_forgotten = true;
    }
    shard->entries_.clear();
  }
}

void StatementTimer::finished(StatementLog::EntryPtr& kept, types::Oid role, std::string_view text,
                              std::uint64_t rows, std::int64_t earlier_microseconds) {
  if (!kept || kept->key.first != role || kept->is_forgotten.load(std::memory_order_relaxed)) {
    kept = shard_.find(role, text);
  }
  pending_ = kept;
  rows_ = rows;
  marked_ -= earlier_microseconds;
}

void StatementTimer::mark(std::int64_t now) {
  if (pending_) {
    pending_->add(rows_, std::max<std::int64_t>(now - marked_, 0));
    pending_.reset();
  }
  marked_ = now;
}

}  // namespace baton::sql
