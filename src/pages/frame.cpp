#include "pages/frame.h"

#include <array>
#include <cstring>
#include <memory>

namespace baton::pages {
namespace {

alignas(kCacheLineBytes) constinit std::array<char, kOverrunBytes> blank_piece{};

}  // namespace

constinit char* const kNoPackedBytes = blank_piece.data() + kCacheLineBytes;

void Frame::become(State next) {
  check_latched();
  const State now = state_;
  const bool is_allowed = next == State::kFree ? now == State::kTaken || now == State::kRemoved
                                               : raw(next) == raw(now) + 1;
  CHECK(is_allowed, "a frame cannot go from state {} to {}", raw(now), raw(next));
  state_ = next;
}

void Frame::use_block(char* block) {
  check_latched();
  bytes_.store(block, kRelaxed);
  packed_.store(nullptr, kRelaxed);
  page_room_.store(kPageBytes, kRelaxed);
  list_units_ = kMostListedBytes / kListUnitBytes;
  usage_.set_density(1);
}

// Only the copies are decoded, so the format never meets torn bytes here.
bool Frame::copy_page(std::uint64_t seen, char* copy, Form form) const {
  struct Copies {
    std::array<char, kPageBytes> packed, overlay;
  };
  thread_local std::unique_ptr<Copies> mine;
  std::size_t length = 0;
  {
    const io::RacyReads racy;
    const std::string_view source = packed_bytes();
    if (source.data() == nullptr || source.data() == kNoPackedBytes) {
      std::memcpy(copy, data(), source.data() == nullptr ? kPageBytes : kPageHeaderBytes);
      return is_unchanged_since(seen);
    }
    if (!mine) {
      mine = std::make_unique_for_overwrite<Copies>();
    }
    length = source.copy(mine->packed.data(), source.size());
    std::memcpy(mine->overlay.data(), data(), page_room());
  }
  if (!is_unchanged_since(seen)) {
    return false;
  }
  const std::string_view base(mine->packed.data(), length);
  if (form == Form::kWhole || !format()->repack(base, mine->overlay.data(), copy)) {
    format()->expand(base, mine->overlay.data(), copy);
  }
  return true;
}

}  // namespace baton::pages
