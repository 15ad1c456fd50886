#include "tree/stripe_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <mutex>

#include "tree/descent.h"

namespace baton::tree {
namespace {

// Past the row cache's pages. A number is never used twice.
constexpr std::uint64_t kFirstStripePage = raw(pages::kFirstScratchPage) + (std::uint64_t{1} << 40);
// With fewer, scratch pages would be mostly empty. With more, a change would spoil more.
constexpr int kLeavesInStripe = 64;
constexpr int kLeavesInTestStripe = 2;
constexpr std::size_t kLeastStripeNotes = 4096;
constexpr std::size_t kCountsForEachBlock = 8;

template <typename T>
std::span<T> array_in(const io::Mapping& memory) {
  return {reinterpret_cast<T*>(memory.data()), std::bit_floor(memory.size() / sizeof(T))};
}

}  // namespace

std::optional<Stripe> stripe_at(Forest& forest, TreeId tree, std::string_view key) {
  while (const std::optional<Path> path = descend(forest, tree, {key}, 1)) {
    int slot = 0;
    {
      const pages::RacyReads racy;
      slot = Target{key}.slot_in(NodeView(path->node.data()));
    }
    if (std::optional<Stripe> stripe = forest.stripes.stripe_of(path->node, slot)) {
      return stripe;
    }
  }
  return std::nullopt;
}

std::optional<Stripe> stripe_near(Forest& forest, TreeId tree, double fraction) {
  for (PageId id = root_of(tree);;) {
    const pages::ReadGuard page = forest.pool.read(id);
    const pages::RacyReads racy;
    const NodeView node(page.data());
    const int level = node.tree() == tree ? node.level() : 0;
    const int count = std::max(node.count(), 1);
    const int slot = std::min(static_cast<int>(fraction * count), count - 1);
    if (level == 1) {
      return forest.stripes.stripe_of(page, slot);
    }
    id = level > 0 ? node.child(slot) : id;
    fraction = fraction * count - slot;
    if (level == 0 || !page.valid()) {
      return std::nullopt;
    }
  }
}

StripeCache::StripeCache(pages::BufferPool& pool)
    : pool_(pool),
      leaves_in_stripe_(pool.always_packs() ? kLeavesInTestStripe : kLeavesInStripe),
      set_memory_(std::bit_floor(std::max(pool.capacity(), kLeastStripeNotes)) * sizeof(Line)),
      sets_(array_in<Set>(set_memory_)),
      next_page_(kFirstStripePage),
      change_memory_(std::bit_ceil(kCountsForEachBlock * pool.capacity()) * sizeof(std::uint32_t)),
      changes_(array_in<std::atomic<std::uint32_t>>(change_memory_)) {}

std::optional<Stripe> StripeCache::stripe_of(const pages::ReadGuard& parent, int slot) {
  if (!is_in_use()) {
    is_in_use_.store(true);
  }
  const pages::RacyReads racy;
  const NodeView node(parent.data());
  const int count = node.count();
  const int first = slot - slot % leaves_in_stripe_;
  const int end = std::min(first + leaves_in_stripe_, count);
  std::uint32_t of_leaves = 0;
  for (int child = first; child < end; ++child) {
    of_leaves += changes_to(node.child(child)).load();
  }
  Stripe stripe{node.tree(),
                parent.id(),
                slot / leaves_in_stripe_,
                std::uint64_t{changes_to(parent.id()).load()} << 32 | of_leaves,
                std::string(first > 0 ? node.key(first) : node.fences().lower),
                std::optional<std::string>(end < count ? node.key(end) : node.fences().upper)};
  return parent.valid() ? std::optional(std::move(stripe)) : std::nullopt;
}

template <typename Use>
void StripeCache::with_line(const Stripe& stripe, std::uint64_t tag, const Use& use) {
  constexpr int kNumberBits = 11;
  const Name name{stripe.tree, raw(stripe.parent) << kNumberBits | stripe.number, tag};
  const std::size_t index = XXH3_64bits(&name, sizeof name) & (sets_.size() - 1);
  Set& set = sets_[index];
  const std::scoped_lock lock(locks_[index % locks_.size()]);
  Line* line = std::ranges::find(set.begin(), set.end() - 1, name, &Line::name);
  use(*line, name);
  if (line->name == name) {
    std::rotate(set.begin(), line, line + 1);
  }
}

std::optional<StripeCache::Note> StripeCache::find(const Stripe& stripe, std::uint64_t tag) {
  std::optional<Note> found;
  with_line(stripe, tag, [&](const Line& line, const Name& name) {
    if (line.name == name && line.changes == stripe.changes) {
      found = line.note;
    }
  });
  return found;
}

void StripeCache::keep(const Stripe& stripe, std::uint64_t tag, Note note, std::string_view bytes) {
  const std::size_t count = (bytes.size() + pages::kPageBytes - 1) / pages::kPageBytes;
  note.bytes = bytes.size();
  note.first_page = PageId{next_page_.fetch_add(count)};
  for (std::size_t index = 0; index < count; ++index) {
    const auto page = pool_.try_write_scratch(PageId{raw(note.first_page) + index});
    if (!page) {
      break;
    }
    bytes.copy(page->data(), pages::kPageBytes, index * pages::kPageBytes);
  }
  with_line(stripe, tag,
            [&](Line& line, const Name& name) { line = {name, stripe.changes, note}; });
}

bool StripeCache::copy_bytes(const Stripe& stripe, std::uint64_t tag, const Note& note, char* to) {
  for (std::size_t done = 0; done < note.bytes; done += pages::kPageBytes) {
    const auto page = pool_.read_if_cached(PageId{raw(note.first_page) + done / pages::kPageBytes});
    if (page) {
      const pages::RacyReads racy;
      std::memcpy(to + done, page->data(), std::min(pages::kPageBytes, note.bytes - done));
    }
    if (!page || !page->valid()) {
      with_line(stripe, tag, [](Line& line, const Name& name) {
        line.note.misses += line.name == name ? 1 : 0;
      });
      return false;
    }
  }
  return true;
}

}  // namespace baton::tree
