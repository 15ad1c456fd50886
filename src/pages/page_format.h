// What the layer above knows of its pages' insides. No function waits, or uses the pool.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace baton::pages {

// When pages stay packed in the pool (forms.h).
enum class Packing {
  kWhenShort,  // Once the pool has had to evict.
  kOnLoad,     // Whenever they are read from the disk.
  // These two are for tests: the first packs a whole page again whenever it is asked for in the
  // best form, at about 30 us a time (journal/packed-leaves.md).
  kAlways,
  kNever,
};

// The form in which a caller can take a page.
enum class Form {
  kWhole,
  kBest,  // Either. A packed page that is asked for often in this way is unpacked.
  kAny,
};

// If a caller wants a page for only one key, a part of it will do too.
using OnlyKey = std::optional<std::string_view>;

inline constexpr std::size_t kMostOverlayBytes = 8 << 10;
inline constexpr std::size_t kMostRepackedBytes = 15 << 10;

// What a change does to the keys of a leaf.
struct KeyEffect {
  bool is_known = false;
  std::optional<std::string_view> added;  // In the change.
};

struct PageFormat {
  // Returns how many bytes it wrote, or zero if it has no form for this page that fits.
  std::size_t (*pack)(const char* page, std::span<char> out);
  // Gives a page that means the same, though its bytes may lie differently. False if malformed.
  bool (*unpack)(std::string_view packed, char* page);
  // Makes a change that was kept beside the page (changes.h).
  void (*apply)(std::string_view change, char* page);

  // The rest are for a format whose pages can be used while they are packed. An overlay holds what
  // has changed since, and starts as a page does. It has no pointers, so it can be moved.
  bool (*can_stay_packed)(const char* page) = nullptr;
  // With the changes in a list. Returns its length, or zero if the page has to be unpacked.
  std::size_t (*make_overlay)(std::string_view packed, std::string_view list,
                              char* overlay) = nullptr;
  std::size_t (*overlay_bytes)(const char* overlay) = nullptr;
  // Gives the whole page.
  void (*expand)(std::string_view packed, const char* overlay, char* page) = nullptr;
  // If that is quick, gives the page packed instead. It starts as a page does, and is good only for
  // pack(), which copies it.
  bool (*repack)(std::string_view packed, const char* overlay, char* page) = nullptr;

  // Gives packed bytes as the pool holds them: as they are, or in `out` without what they share
  // with other pages. The functions above take either, but only this process can read the second.
  std::string_view (*share)(std::string_view packed, char* out) = nullptr;
  // Appends such bytes so that any node can read them.
  void (*append_standalone)(std::string_view packed, std::string& out) = nullptr;

  // Writes what a page means, however its bytes lie, in at most as many. Returns how many, or zero
  // if the page itself is that.
  std::size_t (*spell_out)(const char* page, char* out) = nullptr;
  // Whether the page is on the way to many others. It may be changing.
  bool (*is_inner)(const char* page) = nullptr;
  // The bytes that changes may add to a page or an overlay's page while it is not in the pool.
  std::size_t (*room)(const char* page) = nullptr;

  // These three are for filters (key_filters.h). Zero unless the page or overlay is a leaf's.
  TreeId (*tree_of_leaf)(PageId id, const char* page) = nullptr;
  // Gives the key of each entry in a leaf, which is whole if there are no packed bytes.
  void (*list_keys)(std::string_view packed, const char* page,
                    absl::FunctionRef<void(std::string_view)> visit) = nullptr;
  KeyEffect (*effect_on_keys)(std::string_view change) = nullptr;

  // A part is an overlay with no packed bytes, which has all that the page has for some keys.
  // Whether it can answer for the key, and take any change to it. It may be changing.
  bool (*part_serves)(const char* part, std::string_view key) = nullptr;
  // Brings a copy of the whole page, which is no older than the part was when cut, up to the part.
  void (*complete)(const char* part, char* page) = nullptr;
};

}  // namespace baton::pages
