#include "txn/stripes.h"

#include <xxhash.h>

#include "log/file_format.h"
#include "txn/core.h"
#include "txn/key_span.h"
#include "txn/scan.h"
#include "txn/seen_stored_tree.h"

namespace baton::txn {
namespace {

// Its note has the snapshot's position, and the number of entries. Its kind counts the scans that
// have read its rows.
constexpr std::uint64_t kSteadyTag = 0;
constexpr int kReadsOfAPopularStripe = 4;
// With fewer steps back than that, an old snapshot's rows cost about what a new one's do.
constexpr std::size_t kEntriesForAStep = 8;

// Its name is a hash of the position and the keys, as long as a name and its count can hold.
Stripe as_of(Lsn position, Stripe stripe) {
  std::string bytes;
  ByteWriter(bytes).fixed(position).sized(stripe.lower).bytes(stripe.upper.value_or(""));
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  stripe.parent = PageId{hash.low64};
  stripe.number = 0;
  stripe.changes = hash.high64;
  return stripe;
}

}  // namespace

std::optional<Stripe> Stripes::at(std::string_view key) const {
  if (is_private(tree_.id())) {
    return std::nullopt;
  }
  return SeenStoredTree(tree_).copy(
      [&](tree::Forest& forest, TreeId id) { return tree::stripe_at(forest, id, key); });
}

std::optional<SteadyStripe> Stripes::find(const Stripe& stripe) const {
  tree::StripeCache& cache = view_.core_->forest.stripes;
  const auto note = cache.find(stripe, kSteadyTag);
  if (!note || static_cast<Lsn>(note->numbers[0]) > view_.pin().snapshot().position) {
    return std::nullopt;
  }
  // In a full pool, most chunks of what is seldom read would be gone before their first use.
  const bool is_popular =
      note->kind >= kReadsOfAPopularStripe || !view_.core_->forest.pool.bypass().is_in_use();
  return SteadyStripe(cache, stripe, note->numbers[1], is_popular);
}

std::optional<SteadyStripe> Stripes::if_steady(const Stripe& stripe) const {
  std::optional<SteadyStripe> steady = find_for_view(stripe);
  if (steady && tree_.records_reads()) [[unlikely]] {
    tree_.record(KeySpan::of_range(tree_.id(), steady->range()));
  }
  return steady;
}

std::optional<SteadyStripe> Stripes::find_for_view(const Stripe& stripe) const {
  if (auto steady = find(stripe); steady || !view_.is_lasting_snapshot()) {
    return steady;
  }
  auto as_it_was = find(as_of(view_.position(), stripe));
  if (as_it_was) {
    std::atomic_ref(view_.met_newer_version_).store(true, std::memory_order_relaxed);
  }
  return as_it_was;
}

void Stripes::note_read(const Stripe& stripe, const Scan& scan) const {
  const std::optional<Scan::Tally> read = scan.since_pause();
  if (read && read->is_settled) {
    note(stripe, read->entries);
  } else if (read && view_.is_lasting_snapshot() &&
             read->steps_back * kEntriesForAStep > read->entries) {
    note(as_of(view_.position(), stripe), read->entries);
  }
}

void Stripes::note(const Stripe& stripe, std::size_t entries) const {
  tree::StripeCache& cache = view_.core_->forest.stripes;
  const auto earlier = cache.find(stripe, kSteadyTag);
  cache.keep(stripe, kSteadyTag,
             {{static_cast<std::int64_t>(view_.pin().snapshot().position),
               static_cast<std::int64_t>(entries)},
              static_cast<std::uint16_t>(
                  earlier ? std::min(earlier->kind + 1, kReadsOfAPopularStripe) : 1)});
}

double Stripes::steady_share(double entries) const {
  constexpr int kSamples = 8;
  constexpr double kPoolBytesForEntry = 64;  // A few columns, in a quarter of the pool.
  tree::Forest& forest = view_.core_->forest;
  if (is_private(tree_.id()) || !forest.stripes.is_in_use() ||
      entries * kPoolBytesForEntry >
          static_cast<double>(forest.pool.capacity() * pages::kPageBytes)) {
    return 0;
  }
  double steady = 0;
  log::is_undamaged([&] {
    for (int sample = 0; sample < kSamples; ++sample) {
      const auto stripe = tree::stripe_near(forest, tree_.id(), (sample + 0.5) / kSamples);
      steady += stripe && find(*stripe) ? 1 : 0;
    }
  });
  return steady / kSamples;
}

}  // namespace baton::txn
