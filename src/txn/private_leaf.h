// The entries in a page of a private tree.
//
//   the count, where the entries begin, each one's offset in key order, free room, the entries
//   an entry: its stamp, the key's length, the value's, the key, the value
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/bytes.h"
#include "txn/private_pages.h"
#include "txn/types.h"

namespace baton::txn {

// Orders a session's statements: its transaction's number, then the statement's. Zero is before
// all.
using PrivateStamp = std::uint64_t;

// As <, but without a call if the first eight bytes differ.
inline bool precedes(std::string_view left, std::string_view right) {
  using Word = std::uint64_t;
  if (std::min(left.size(), right.size()) >= sizeof(Word) &&
      load<Word>(left.data()) != load<Word>(right.data())) {
    return __builtin_bswap64(load<Word>(left.data())) < __builtin_bswap64(load<Word>(right.data()));
  }
  return left < right;
}

class PrivateLeaf {
 public:
  explicit PrivateLeaf(const PrivateBuffer& buffer) : bytes_(buffer.bytes.data()) {}

  static std::size_t bytes_for(const Entry& entry) {
    return sizeof(Offset) + kEntryHeadBytes + entry.key.size() + entry.value.size();
  }

  std::size_t count() const { return load<Offset>(bytes_); }
  PrivateStamp stamp(std::size_t slot) const { return load<PrivateStamp>(start_of(slot)); }
  Entry entry(std::size_t slot) const {
    const char* lengths = start_of(slot) + sizeof(PrivateStamp);
    const std::string_view key(lengths + 2 * sizeof(Offset), load<Offset>(lengths));
    return {key, {key.end(), load<Offset>(lengths + sizeof(Offset))}};
  }
  bool has(std::size_t slot, std::string_view key) const {
    return slot < count() && entry(slot).key == key;
  }

  // Keys often rise, so the last is tried first.
  std::size_t lower_bound(std::string_view key) const {
    std::size_t low = 0;
    for (std::size_t high = count(), tried = high - 1; low < high; tried = (low + high) / 2) {
      precedes(entry(tried).key, key) ? low = tried + 1 : high = tried;
    }
    return low;
  }

  // Of a key and its value together.
  static constexpr std::size_t kMaxEntryBytes = 8100;

 protected:
  using Offset = std::uint16_t;
  static constexpr std::size_t kEntryHeadBytes = sizeof(PrivateStamp) + 2 * sizeof(Offset);
  static_assert(PrivateBuffer::kBytes > 2 * (kMaxEntryBytes + 2 * kEntryHeadBytes));

  static std::size_t place_of(std::size_t slot) { return (slot + 2) * sizeof(Offset); }

 private:
  const char* start_of(std::size_t slot) const {
    return bytes_ + load<Offset>(bytes_ + place_of(slot));
  }

  const char* bytes_;
};

// Throws 54000 unless a private tree can hold it.
void check_private_sizes(const Entry& entry);

class PrivateLeafWriter : public PrivateLeaf {
 public:
  explicit PrivateLeafWriter(PrivateBuffer& buffer)
      : PrivateLeaf(buffer), page_(buffer.bytes.data()) {}

  static std::shared_ptr<PrivateBuffer> empty_buffer() {
    auto buffer = std::make_shared<PrivateBuffer>();
    store<Offset>(&buffer->bytes[sizeof(Offset)], PrivateBuffer::kBytes);
    return buffer;
  }

  // False if there is no room. That of erased entries is not used again.
  bool insert(std::size_t slot, const Entry& entry, PrivateStamp stamp) {
    const std::size_t entries = count();
    const std::size_t first = load<Offset>(page_ + sizeof(Offset));
    if (place_of(entries) + bytes_for(entry) > first) {
      return false;
    }
    const std::size_t start = first - (bytes_for(entry) - sizeof(Offset));
    char* const to = page_ + start;
    store(to, stamp);
    store<Offset>(to + sizeof stamp, entry.key.size());
    store<Offset>(to + sizeof stamp + sizeof(Offset), entry.value.size());
    entry.key.copy(to + kEntryHeadBytes, entry.key.size());
    entry.value.copy(to + kEntryHeadBytes + entry.key.size(), entry.value.size());
    if (slot != entries) {
      std::memmove(page_ + place_of(slot + 1), page_ + place_of(slot),
                   (entries - slot) * sizeof(Offset));
    }
    store<Offset>(page_ + place_of(slot), start);
    store<Offset>(page_, entries + 1);
    store<Offset>(page_ + sizeof(Offset), start);
    return true;
  }

  void erase(std::size_t slot) {
    const std::size_t left = count() - 1;
    std::memmove(page_ + place_of(slot), page_ + place_of(slot + 1),
                 (left - slot) * sizeof(Offset));
    store<Offset>(page_, left);
  }

  // The same, for the entry that has the key.
  bool replace(std::size_t slot, const Entry& changed, PrivateStamp stamp) {
    if (changed.value.size() <= entry(slot).value.size()) {
      char* const to = page_ + load<Offset>(page_ + place_of(slot));
      store(to, stamp);
      store<Offset>(to + sizeof stamp + sizeof(Offset), changed.value.size());
      changed.value.copy(to + kEntryHeadBytes + changed.key.size(), changed.value.size());
      return true;
    }
    const bool fits = insert(slot, changed, stamp);
    if (fits) {
      erase(slot + 1);
    }
    return fits;
  }

 private:
  char* page_;
};

}  // namespace baton::txn
