#include "tree/excerpt.h"

#include <algorithm>
#include <array>
#include <memory>

#include "base/bytes.h"
#include "base/check.h"
#include "pages/extent.h"
#include "tree/packed_leaf.h"
#include "tree/page_format.h"

namespace baton::tree {
namespace {

// An excerpt is framed by its length and its checksum, and starts with one of these.
enum class ExcerptKind : std::uint8_t {
  kNone,
  kNoEntry,
  kEntry,      // The payload follows.
  kLeaf,       // A sized overlay follows, and then a packed node.
  kWholeLeaf,  // One that cannot be packed.
  kOwnLeaf,    // A kLeaf that this node has made, and found sound. It is never lent.
  kVersions,
};

enum class WishKind : std::uint8_t { kLeaf, kEntry, kVersions };

struct ExcerptFrame {
  std::uint32_t bytes;
  std::uint32_t checksum;
};

struct ExcerptBuffers {
  PageBuffer page;
  alignas(kCacheLineBytes) std::array<char, pages::kMostOverlayBytes> overlay;
  std::array<char, pages::kPageBytes> packed;
};

ExcerptBuffers& excerpt_buffers() {
  thread_local const auto mine = std::make_unique_for_overwrite<ExcerptBuffers>();
  return *mine;
}

// `write` appends the excerpt, and returns false to take it back.
template <typename Write>
bool append_framed(PageId page, std::string& lent, const Write& write) {
  const std::size_t start = lent.size();
  lent.append(sizeof(ExcerptFrame), '\0');
  if (!write()) {
    lent.resize(start);
    return false;
  }
  const std::string_view excerpt = std::string_view(lent).substr(start + sizeof(ExcerptFrame));
  store(&lent[start], ExcerptFrame{static_cast<std::uint32_t>(excerpt.size()),
                                   pages::checksum_of(page, excerpt)});
  return true;
}

bool lies_within(const Target& target, const Fences& fences) {
  if (target.side == Target::Side::kPastAll) {
    return !fences.upper;
  }
  return target.side == Target::Side::kAt
             ? fences.lower <= target.key && (!fences.upper || target.key < *fences.upper)
             : fences.lower < target.key && (!fences.upper || target.key <= *fences.upper);
}

bool has_what_is_wished(const pages::ReadGuard& page, const Wish& wish) {
  const NodeView node(page.data());
  return node.tree() == wish.tree && node.is_leaf() &&
         (!wish.key ||
          lies_within({*wish.key},
                      page.is_packed() ? PackedNode(page.packed()).fences() : node.fences()));
}

bool write_entry(const pages::ReadGuard& leaf, std::string_view key, std::string& lent) {
  thread_local std::string value;
  thread_local std::string payload;
  Stamp stamp;
  const Lookup lookup = copy_entry(leaf, key, stamp, value);
  if (lookup == Lookup::kFound) {
    make_payload(stamp, value, payload);
    ByteWriter(lent).fixed(ExcerptKind::kEntry).bytes(payload);
  } else {
    ByteWriter(lent).fixed(ExcerptKind::kNoEntry);
  }
  return lookup != Lookup::kLeafChanged;
}

bool write_versions(const pages::ReadGuard& page, std::span<const VersionAddress> addresses,
                    std::string& lent) {
  const pages::RacyReads racy;
  ByteWriter out(lent);
  out.fixed(ExcerptKind::kVersions);
  for (const VersionAddress address : addresses) {
    if (version_page_id(page_number_of(address)) == page.id() && !page.is_packed()) {
      out.sized(VersionStore::encoded_at(page.data(), address));
    }
  }
  return page.valid();
}

// A pending change must move neither the end of what is wanted nor its start.
bool can_be_trimmed(const PackedLeafView& leaf, const Wanted& wanted, TxnId seen_below) {
  return leaf.can_be_narrowed(wanted, seen_below) &&
         (wanted.start_at >= wanted.end_at ||
          leaf.can_be_narrowed({.end_at = wanted.start_at}, seen_below));
}

void write_packed_leaf(std::string_view packed, const char* overlay, const Wish& wish,
                       std::string& lent) {
  const PackedLeafView view(packed.data(), overlay);
  ByteWriter(lent)
      .fixed(ExcerptKind::kLeaf)
      .sized({overlay, PackedLeafView::overlay_bytes(overlay)});
  if (!wish.wanted || !can_be_trimmed(view, *wish.wanted, wish.seen_below) ||
      !view.node().append_trimmed(*wish.wanted, lent)) {
    view.node().append_standalone(lent);
  }
}

// If no tail is wanted, most of the leaf need not even be read. The packed bytes may be changing.
bool try_write_columns(const char* packed, const char* overlay, const Wish& wish,
                       std::string& lent) {
  const PackedLeafView view(packed, overlay);
  if (!wish.wanted || !can_be_trimmed(view, *wish.wanted, wish.seen_below)) {
    return false;
  }
  const std::size_t start = lent.size();
  ByteWriter(lent)
      .fixed(ExcerptKind::kLeaf)
      .sized({overlay, PackedLeafView::overlay_bytes(overlay)});
  const bool is_written = view.node().append_without_tails(*wish.wanted, lent);
  lent.resize(is_written ? lent.size() : start);
  return is_written;
}

bool write_leaf(const pages::ReadGuard& leaf, const Wish& wish, std::string& lent) {
  auto& [page, overlay, packed] = excerpt_buffers();
  std::size_t packed_bytes = 0;
  if (leaf.is_packed()) {
    const pages::RacyReads racy;
    copy_bytes(leaf.overlay(), overlay.data());
    if (leaf.valid() && try_write_columns(leaf.packed(), overlay.data(), wish, lent)) {
      return leaf.valid();
    }
    packed_bytes = leaf.packed_bytes().copy(packed.data(), packed.size());
  } else if (leaf.copy_page(page.bytes)) {
    packed_bytes = pack_node(page.bytes, packed);
    PackedLeaf::start_overlay(packed.data(), overlay.data());
  }
  if (!leaf.valid()) {
    return false;
  }
  if (packed_bytes == 0) {
    ByteWriter(lent).fixed(ExcerptKind::kWholeLeaf).bytes({page.bytes, pages::kPageBytes});
    return true;
  }
  write_packed_leaf({packed.data(), packed_bytes}, overlay.data(), wish, lent);
  return true;
}

// Makes it in the thread's buffer. Gives none unless the page is a leaf of that tree.
std::string_view overlay_of_stored(std::string_view packed, std::string_view changes, TreeId tree) {
  char* const overlay = excerpt_buffers().overlay.data();
  const std::size_t bytes = page_format().make_overlay(packed, changes, overlay);
  const NodeView node(overlay);
  return {overlay, bytes > 0 && node.tree() == tree && node.is_leaf() ? bytes : 0};
}

}  // namespace

std::string Wish::encode() const {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(tree).varint(key                ? WishKind::kEntry
                          : versions.empty() ? WishKind::kLeaf
                                             : WishKind::kVersions);
  if (key) {
    out.bytes(*key);
  } else if (!versions.empty()) {
    std::ranges::for_each(versions, [&](VersionAddress address) { out.varint(address); });
  } else if (wanted) {
    out.varint(seen_below).fixed(wanted->has_stamps).sized(wanted->lead).fixed(wanted->bytes);
    out.varint(wanted->fixed_end).varint(wanted->start_at).varint(wanted->end_at);
    out.varint(wanted->variable_start);
  }
  return bytes;
}

Wish Wish::decode(std::string_view bytes) {
  ByteReader in(bytes);
  Wish wish{.tree = in.varint<TreeId>()};
  if (const auto kind = in.varint<WishKind>(); kind == WishKind::kEntry) {
    wish.key = in.rest();
  } else if (kind == WishKind::kVersions) {
    while (!in.done()) {
      wish.versions.push_back(in.varint<VersionAddress>());
    }
  } else if (!in.done()) {
    wish.seen_below = in.varint<TxnId>();
    Wanted& wanted = wish.wanted.emplace();
    wanted.has_stamps = in.varint<bool>();
    wanted.lead = in.sized();
    wanted.bytes = in.fixed<decltype(wanted.bytes)>();
    wanted.fixed_end = in.varint();
    wanted.start_at = in.varint();
    wanted.end_at = in.varint();
    wanted.variable_start = in.varint();
  }
  return wish;
}

std::optional<Lsn> append_excerpt(const pages::ReadGuard& page, const Wish& wish,
                                  std::string& lent) {
  Lsn position{};
  bool has_it = false;
  {
    const pages::RacyReads racy;
    position = pages::page_lsn(page.data());
    has_it = wish.versions.empty() && has_what_is_wished(page, wish);
  }
  const bool is_done = append_framed(page.id(), lent, [&] {
    if (!wish.versions.empty()) {
      return write_versions(page, wish.versions, lent);
    }
    if (!has_it) {
      ByteWriter(lent).fixed(ExcerptKind::kNone);
      return page.valid();
    }
    return wish.key ? write_entry(page, *wish.key, lent) : write_leaf(page, wish, lent);
  });
  return is_done ? std::optional(position) : std::nullopt;
}

void append_no_excerpt(PageId page, std::string& lent) {
  append_framed(page, lent, [&] {
    ByteWriter(lent).fixed(ExcerptKind::kNone);
    return true;
  });
}

std::optional<Lsn> append_excerpt_of_stored(PageId page, std::string_view packed,
                                            std::string_view changes, const Wish& wish,
                                            std::string& lent) {
  const std::string_view overlay = overlay_of_stored(packed, changes, wish.tree);
  if (overlay.empty()) {
    return std::nullopt;
  }
  append_framed(page, lent, [&] {
    write_packed_leaf(packed, overlay.data(), wish, lent);
    return true;
  });
  return pages::page_lsn(overlay.data());
}

// Trimming its tails would cost as much as copying them does.
void make_excerpt_of_stored(std::string_view packed, std::string_view changes, TreeId tree,
                            const Need& need, std::string& excerpt) {
  if (const std::string_view overlay = overlay_of_stored(packed, changes, tree); !overlay.empty()) {
    const PackedLeafView view(packed.data(), overlay.data());
    const bool may_drop_tails = need.wanted != nullptr &&
                                view.node().end_within_heads(*need.wanted) &&
                                view.can_be_narrowed(*need.wanted, need.seen_below);
    excerpt.reserve(sizeof(ExcerptFrame) + overlay.size() + PackedNode::kPaddingBytes +
                    (may_drop_tails ? view.node().layout().symbols_at : packed.size()));
    ByteWriter(excerpt).fixed(ExcerptKind::kOwnLeaf).sized(overlay);
    if (!may_drop_tails || !view.node().append_without_tails(*need.wanted, excerpt)) {
      excerpt += packed;
    }
  }
}

Excerpts await_excerpts(pages::Bypass& bypass, pages::Loan& loan) {
  bypass.await(loan);
  Excerpts excerpts(1 + loan.more_pages.size());
  ByteReader in(loan.packed);
  for (std::size_t index = 0; index < excerpts.size(); ++index) {
    const PageId page = index == 0 ? loan.page : loan.more_pages[index - 1];
    const auto frame = in.fixed<ExcerptFrame>();
    excerpts[index] = in.bytes(frame.bytes);
    if (pages::checksum_of(page, excerpts[index]) != frame.checksum) {
      throw pages::damaged_on_the_way(page);
    }
  }
  return excerpts;
}

Lookup copy_entry(std::string_view excerpt, Stamp& stamp, std::string& value) {
  ByteReader in(excerpt);
  if (const auto kind = in.fixed<ExcerptKind>(); kind != ExcerptKind::kEntry) {
    return kind == ExcerptKind::kNoEntry ? Lookup::kAbsent : Lookup::kLeafChanged;
  }
  const std::string_view payload = in.rest();
  stamp = Stamp::of(payload);
  value = value_of(payload);
  return Lookup::kFound;
}

bool copy_needed(std::string_view excerpt, const Target& target, const Need& need,
                 PageBuffer& copy) {
  ByteReader in(excerpt);
  const auto kind = in.fixed<ExcerptKind>();
  if (need.columns != nullptr) {
    need.columns->clear();
  }
  if (kind == ExcerptKind::kWholeLeaf) {
    copy_bytes(in.bytes(pages::kPageBytes), copy.bytes);
    return lies_within(target, NodeView(copy.bytes).fences());
  }
  if (kind != ExcerptKind::kLeaf && kind != ExcerptKind::kOwnLeaf) {
    return false;
  }
  auto& overlay = excerpt_buffers().overlay;
  in.sized().copy(overlay.data(), overlay.size());
  const std::string_view packed = in.rest();
  return (kind == ExcerptKind::kOwnLeaf || PackedNode::is_sound(packed)) &&
         lies_within(target, PackedNode(packed.data()).fences()) &&
         copy_needed(packed.data(), overlay.data(), need, copy);
}

std::string_view versions_in(std::string_view excerpt) {
  ByteReader in(excerpt);
  return in.fixed<ExcerptKind>() == ExcerptKind::kVersions ? in.rest() : "";
}

}  // namespace baton::tree
