// What the layer above knows of its pages' insides. The functions use nothing but their arguments.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace baton::pages {

struct PageFormat {
  // Returns how many bytes it wrote, or zero if it has no form for this page that fits.
  std::size_t (*pack)(const char* page, std::span<char> out);
  // Gives a page that means the same, though its bytes may lie differently. False if malformed.
  bool (*unpack)(std::string_view packed, char* page);
  // Makes a change that was kept beside the page (changes.h).
  void (*apply)(std::string_view change, char* page);
};

}  // namespace baton::pages
