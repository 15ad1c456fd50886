#include "catalog/misfit_index.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "catalog/keys.h"
#include "txn/scan.h"

namespace baton::catalog {
namespace {

using txn::Basis;
using txn::Outcome;

// An entry aside has the hashes of its key and its row's, since the two together may be too long.
std::string hashed(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  std::string key;
  append_number(hash.high64, key);
  append_number(hash.low64, key);
  return key;
}

std::string hashed_key_aside(const txn::Entry& entry) {
  return hashed(entry.key) + hashed(entry.value);
}

// The key of another row with this unique key, or nothing.
std::string find_aside(const txn::View& view, TreeId tree, std::string_view key) {
  const std::string prefix = hashed(key);
  const std::string end = prefix + std::string(prefix.size() + 1, '\xFF');
  txn::Scan scan(view.of(tree), {prefix, end}, txn::Direction::kForward);
  const std::span<const txn::Entry> found = scan.next(1);
  return found.empty() ? "" : std::string(found.front().value);
}

SqlError lacks_entry() {
  return {sqlstate::kIndexCorrupted, "an index that is not valid lacks the entry of a row"};
}

}  // namespace

bool is_about_data(const SqlError& error) {
  const std::string_view state = error.state.code;
  constexpr std::array kClasses{"0A", "20", "21", "22", "23", "2D", "2F", "3F", "42", "54", "P0"};
  return error.is_raised ||
         std::ranges::any_of(kClasses, [&](const char* kind) { return state.starts_with(kind); });
}

std::optional<txn::Entry> MisfitIndex::entry_of(IndexEntries& entries,
                                                std::span<const types::Value> row,
                                                std::string_view row_key, Arena& arena,
                                                std::string& buffer, bool& has_failed) {
  try {
    return entries.entry_of(row, row_key, arena, buffer);
  } catch (const SqlError& error) {
    if (!is_about_data(error)) {
      throw;
    }
    has_failed = true;
    return std::nullopt;
  }
}

bool MisfitIndex::add(const txn::View& view, const txn::Entry& entry) {
  if (transaction_.insert(view, tree_, entry.key, entry.value)) {
    return true;
  }
  transaction_.insert(view, tree_, hashed_key_aside(entry), entry.value);
  return false;
}

void MisfitIndex::remove(const txn::Entry& entry) {
  const auto require_done = [](Outcome outcome) {
    if (outcome != Outcome::kDone) {
      throw lacks_entry();
    }
  };
  std::string found;
  require_done(transaction_.lock(transaction_.newest_view(), tree_, entry.key,
                                 txn::LockMode::kUpdate, txn::WaitPolicy::kWait, Basis::kNewest,
                                 found));
  const txn::View view = transaction_.newest_view();
  if (found != entry.value) {
    return require_done(
        transaction_.erase(view, tree_, hashed_key_aside(entry), Basis::kNewest, found));
  }
  const std::string heir = find_aside(view, tree_, entry.key);
  if (heir.empty()) {
    return require_done(transaction_.erase(view, tree_, entry.key, Basis::kNewest, found));
  }
  require_done(
      transaction_.erase(view, tree_, hashed_key_aside({entry.key, heir}), Basis::kNewest, found));
  require_done(transaction_.update(view, tree_, entry.key, heir, Basis::kNewest, found));
}

}  // namespace baton::catalog
