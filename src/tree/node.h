// The layout of a tree page: a header, a sorted array of slots, and cells that grow down from the
// end. A node holds the keys from its lower fence up to, but not including, its upper fence.
// An inner node maps the lower fence of each child to that child's page.
//
// NodeView may be used on a page that is changing. Its answers are then garbage, but it stays
// within the slack that the buffer pool keeps after every page.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/cpu.h"
#include "base/ids.h"
#include "base/release.h"
#include "pages/page.h"

namespace baton::tree {

// Two fences and an entry of these sizes fit in a page, so splits make room for any entry in the
// end.
inline constexpr std::size_t kMaxKeyBytes = 2704;
inline constexpr std::size_t kMaxValueBytes = 8000;
// For whatever is stored as a series of values. Four fit in a page. Stored data depends on it.
inline constexpr std::size_t kValuePieceBytes = 4000;

struct Entry {
  std::string_view key;
  std::string_view value;
};

// Returns the end of the copy. g++ 12 makes a loop over single bytes of std::ranges::copy.
// If g++ knows a bound on the size, it copies with `rep movs`, which takes long to start.
inline char* copy_bytes(std::string_view bytes, char* to) {
  std::size_t size = bytes.size();
  asm("" : "+r"(size));
  return std::copy_n(bytes.data(), size, to);
}

struct Fences {
  std::string_view lower;
  std::optional<std::string_view> upper;  // None in the last node of a level.
};

class NodeView {
 public:
  explicit NodeView(const char* page) : page_(page) {}

  // Zero once the page has been freed.
  TreeId tree() const { return header().tree; }
  int level() const { return header().level; }
  bool is_leaf() const { return level() == 0; }
  int count() const { return header().count & kSlotMask; }
  Fences fences() const;

  std::string_view key(int slot) const {
    const Slot& found = slots()[slot];
    return {page_ + (found.offset & kOffsetMask) + kLengthBytes, found.key_bytes & kOffsetMask};
  }
  std::string_view payload(int slot) const {
    const std::string_view before = key(slot);
    return {before.end(), load<std::uint16_t>(before.data() - kLengthBytes) & kOffsetMask};
  }
  PageId child(int slot) const { return load<PageId>(payload(slot).data()); }

  // The first slot whose key is at least `key`, which must lie within or on the fences.
  int lower_bound(std::string_view key) const;
  bool holds(int slot, std::string_view wanted) const {
    return slot < count() && key(slot) == wanted;
  }

  // For fetching an entry ahead of its use. The guess reads only slots, and is right unless keys
  // share their heads.
  int guess_slot(std::string_view key) const;
  // Reads only the first slot and the last, and is right if the keys between are evenly spread.
  int estimate_slot(std::string_view key) const;
  void prefetch_slots() const { prefetch_bytes(page_, kPrefetchedSlotBytes); }
  void prefetch_slot(int slot) const {
    prefetch_bytes(page_, 1);
    __builtin_prefetch(slots() + slot);
  }
  void prefetch_entry(int slot) const { prefetch_bytes(key(slot).data(), kPrefetchedEntryBytes); }
  void prefetch_child(int slot) const { prefetch_bytes(key(slot).end(), 1); }

  // Copies one entry to the same place in another page, where only key() and payload() can read it.
  // Returns false if the page is changing and the entry would not fit.
  bool copy_entry_to(int slot, char* page) const;

  std::size_t used_bytes() const { return kSlotsOffset + count() * sizeof(Slot) + header().live; }
  std::size_t bytes_of_entries() const { return used_bytes() - empty_bytes(fences()); }
  std::size_t free_bytes() const { return pages::kPageBytes - used_bytes(); }
  std::size_t entry_bytes(int slot) const {
    return entry_bytes(key(slot).size(), payload(slot).size());
  }
  static constexpr std::size_t entry_bytes(std::size_t key_bytes, std::size_t payload_bytes) {
    return sizeof(Slot) + kLengthBytes + key_bytes + payload_bytes;
  }
  static std::size_t empty_bytes(const Fences& fences) {
    return kSlotsOffset + fences.lower.size() + fences.upper.value_or("").size();
  }

  // Whether the last several inserts each went just after the one before, and `slot` is next.
  bool continues_run(int slot) const {
    return header().run_length >= kLongRun && slot == header().run_next;
  }

  // In a leaf, stamps whose writers are below this may be settled (stamp.h), and nodes may differ
  // in whether they are. It is zero until the page is made or settled under cluster version 6, and
  // only a page where it is not may be packed tightly (packed_node.h).
  TxnId settled_below() const { return settled_below(header()); }

  // The bytes that matter: the page without its free middle and the page layer's header.
  std::string_view front() const;
  std::string_view back() const;

  static constexpr std::size_t kTreeOffset = pages::kPageHeaderBytes;

 protected:
  struct Header {
    TreeId tree;
    std::uint16_t count;
    std::uint16_t heap;    // Offset of the lowest cell.
    std::uint16_t live;    // Bytes of fences and cells, without those of removed cells.
    std::uint16_t prefix;  // How many leading bytes the two fences, and so all keys, share.
    std::uint16_t lower_bytes;
    std::uint16_t upper_bytes;
    std::uint16_t run_next;
    std::uint8_t run_length;
    std::uint8_t level;
    std::uint8_t has_upper;
    std::uint8_t packing;        // Zero, but in a packed node (packed_node.h).
    std::uint16_t settled_high;  // Of settled_below().
    std::uint32_t settled_low;
  };
  // A cell is the payload's length, the key, then the payload.
  struct Slot {
    std::uint32_t head;  // The key's four bytes after the prefix, which settle most comparisons.
    std::uint16_t offset;
    std::uint16_t key_bytes;
  };

  static TxnId settled_below(const Header& header) {
    return TxnId{std::uint64_t{header.settled_high} << 32 | header.settled_low};
  }
  // Never lowers it.
  static void raise_settled(Header& header, TxnId below) {
    constexpr std::uint64_t kMost = (std::uint64_t{1} << 48) - 1;
    const std::uint64_t id = std::clamp(raw(below), raw(settled_below(header)), kMost);
    header.settled_high = id >> 32;
    header.settled_low = id;
  }

  // Call when an entry has been inserted.
  static void extend_run(Header& header, int slot) {
    header.run_length = slot == header.run_next ? std::min(header.run_length + 1, kLongRun) : 0;
    header.run_next = slot + 1;
  }

  static constexpr std::size_t kSlotsOffset = kTreeOffset + sizeof(Header);
  static constexpr std::size_t kLengthBytes = sizeof(std::uint16_t);
  static constexpr std::size_t kOffsetMask = pages::kPageBytes - 1;
  static constexpr int kSlotMask = pages::kPageBytes / sizeof(Slot) - 1;
  static constexpr int kLongRun = 8;
  static constexpr std::size_t kPrefetchedSlotBytes = 640;
  static constexpr std::size_t kPrefetchedEntryBytes = 256;

  const Header& header() const { return *reinterpret_cast<const Header*>(page_ + kTreeOffset); }
  const Slot* slots() const { return reinterpret_cast<const Slot*>(page_ + kSlotsOffset); }
  std::uint32_t head_of(std::string_view key) const { return head_of(key, header().prefix); }
  static std::uint32_t head_of(std::string_view key, std::size_t prefix) {
    constexpr std::size_t kHeadBytes = sizeof(std::uint32_t);
    if (key.size() >= prefix + kHeadBytes) {
      return __builtin_bswap32(load<std::uint32_t>(key.data() + prefix));
    }
    if (key.size() >= kHeadBytes && key.size() > prefix) {
      return __builtin_bswap32(load<std::uint32_t>(key.end() - kHeadBytes))
             << 8 * (prefix + kHeadBytes - key.size());
    }
    std::uint32_t head = 0;
    for (std::size_t i = prefix; i < prefix + kHeadBytes; ++i) {
      head = head << 8 | (i < key.size() ? static_cast<std::uint8_t>(key[i]) : 0);
    }
    return head;
  }

  const char* page_;
};

// A node that the caller may change. Arguments must not point into the page unless stated.
class Node : public NodeView {
 public:
  explicit Node(char* page) : NodeView(page), bytes_(page) {}

  void reset(TreeId tree, int level, const Fences& fences);
  // Sets the fences, which may point into the page, and drops the entries outside them.
  void refence(const Fences& fences);

  // The caller has checked that there is room.
  void insert(int slot, std::string_view key, std::string_view payload);
  void replace(int slot, std::string_view payload);
  void remove(int first, int removed);
  // Raises settled_below(), and changes no stamp.
  void raise_settled(TxnId below) { NodeView::raise_settled(header(), below); }

  char* payload_data(int slot) { return bytes_ + (payload(slot).data() - page_); }

 private:
  Header& header() { return *reinterpret_cast<Header*>(bytes_ + kTreeOffset); }
  Slot* slots() { return reinterpret_cast<Slot*>(bytes_ + kSlotsOffset); }
  void place(int slot, std::string_view key, std::string_view payload);

  char* bytes_;
};

// A page-sized buffer outside the pool.
struct alignas(64) PageBuffer {
  char bytes[pages::kPageBytes];
};

// The shortest key that is greater than `left` and at most `right`. But it is not cut to less than
// eight bytes, since a packed node needs so many of every key to search them as numbers.
std::string_view separator_between(std::string_view left, std::string_view right);

}  // namespace baton::tree
