#include "types/json/directory.h"

#include <absl/container/inlined_vector.h>

#include <string>

#include "runtime/task.h"
#include "types/json/stored.h"

namespace baton::types::json {
namespace {

using Link = std::uint32_t;

constexpr char kDirectoryMark = 1;
constexpr std::size_t kBytesBeforeText = 1 + sizeof(std::uint32_t);
constexpr std::size_t kHasLinks = 1;
constexpr std::size_t kHasWideOffsets = 2;
constexpr int kDirectoryFlagBits = 2;

// A shorter text is searched in one step (key_search.h). A longer one, with its directories, might
// pass the limit on a value.
constexpr std::size_t kShortestListed = 64;
constexpr std::size_t kLongestListed = kMaxValueBytes / 8;
// Each level reads its part of the text once more.
constexpr int kMostListedLevels = 8;
constexpr std::size_t kChildrenBetweenYields = 1024;

bool deserves_directory(std::string_view text) {
  return text.size() >= kShortestListed && text.size() <= kLongestListed &&
         !Stored(text).is_scalar();
}

void append_directories(std::string_view text, int levels, std::string& out) {
  struct Nested {
    std::size_t index;
    std::string_view text;
  };
  const bool is_wide = text.size() > UINT16_MAX;
  absl::InlinedVector<Nested, 8> nested;
  std::string tags;
  std::string offsets;
  std::size_t count = 0;
  for (Stored::Children children{Stored(text)}; children.advance();) {
    const std::string_view key = children.key();
    const std::string_view value = children.value().source();
    if (!key.empty()) {
      tags += Directory::tag_of(key.substr(1, key.size() - 2));
    }
    const auto offset =
        static_cast<std::uint32_t>((key.empty() ? value : key).data() - text.data());
    offsets.append(reinterpret_cast<const char*>(&offset), is_wide ? 4 : 2);
    if (levels > 1 && deserves_directory(value)) {
      nested.push_back({count, value});
    }
    if (++count % kChildrenBetweenYields == 0) {
      runtime::yield_point();
    }
  }
  const std::size_t start = out.size();
  ByteWriter(out)
      .varint(count << kDirectoryFlagBits | (is_wide ? kHasWideOffsets : 0) |
              (nested.empty() ? 0 : kHasLinks))
      .bytes(tags)
      .bytes(offsets);
  const std::size_t links = out.size();
  out.append(nested.empty() ? 0 : count * sizeof(Link), '\0');
  for (const Nested& child : nested) {
    store<Link>(&out[links + child.index * sizeof(Link)], out.size() - start);
    append_directories(child.text, levels - 1, out);
  }
}

}  // namespace

std::string_view with_directory(std::string_view canonical_text, Arena& arena) {
  if (!deserves_directory(canonical_text)) {
    return canonical_text;
  }
  std::string directories;
  append_directories(canonical_text, kMostListedLevels, directories);
  const std::size_t text_end = kBytesBeforeText + canonical_text.size();
  char* const stored = arena.allocate(text_end + directories.size());
  stored[0] = kDirectoryMark;
  store<std::uint32_t>(stored + 1, canonical_text.size());
  canonical_text.copy(stored + kBytesBeforeText, canonical_text.size());
  return {stored, text_end + directories.copy(stored + text_end, directories.size())};
}

Value value_of_stored(std::string_view bytes) {
  if (!bytes.starts_with(kDirectoryMark)) {
    return Value::of_bytes(bytes);
  }
  const std::string_view text = bytes.substr(kBytesBeforeText, load<std::uint32_t>(&bytes[1]));
  return Value::of_annotated(text, text.end());
}

Directory::Directory(Value container) : container_(container) {
  constexpr std::size_t kLongestVarint = 10;
  ByteReader in({container.annex(), kLongestVarint});
  const std::size_t head = in.varint();
  size_ = head >> kDirectoryFlagBits;
  offset_bytes_ = (head & kHasWideOffsets) != 0 ? 4 : 2;
  has_links_ = (head & kHasLinks) != 0;
  tags_ = {in.rest().data(), container.as_bytes().front() == '{' ? size_ : 0};
}

// Keys that are alike mostly differ at their ends. This is on disk.
char Directory::tag_of(std::string_view key) {
  constexpr std::size_t kLastBytes = 4;
  std::uint64_t word = key.size() << 8 | (key.empty() ? 0 : static_cast<std::uint8_t>(key.front()));
  for (const char byte : key.substr(key.size() - std::min(key.size(), kLastBytes))) {
    word = word << 8 | static_cast<std::uint8_t>(byte);
  }
  return static_cast<char>(word * 0x9E3779B97F4A7C15U >> 56);
}

std::size_t Directory::offset(std::size_t index) const {
  const char* const at = tags_.end() + index * offset_bytes_;
  return offset_bytes_ == 2 ? load<std::uint16_t>(at) : load<std::uint32_t>(at);
}

std::string_view Directory::child(std::size_t index) const {
  const std::string_view text = container_.as_bytes();
  const std::size_t end =
      index + 1 < size_ ? offset(index + 1) - Stored::kSeparatorBytes : text.size() - 1;
  return text.substr(0, end).substr(offset(index));
}

const char* Directory::directory_of(std::size_t index) const {
  const Link link =
      has_links_ ? load<Link>(tags_.end() + size_ * offset_bytes_ + index * sizeof(Link)) : 0;
  return link != 0 ? container_.annex() + link : nullptr;
}

}  // namespace baton::types::json
