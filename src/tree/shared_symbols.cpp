#include "tree/shared_symbols.h"

#include <xxhash.h>

#include <array>
#include <atomic>
#include <memory>

namespace baton::tree {
namespace {

constexpr std::size_t kSharedPlaces = 1024;
constexpr std::size_t kPlacesForATable = 16;
// By then the copies have taken as much memory as sharing it does.
constexpr std::uint8_t kMeetingsToShare = 8;

constinit std::array<std::atomic<const SharedSymbols*>, kSharedPlaces> shared_tables{};
constinit std::array<std::atomic<std::uint8_t>, 4 * kSharedPlaces> table_meetings{};

std::unique_ptr<SharedSymbols> make_shared_symbols(std::string_view table, std::uint32_t hash) {
  auto made = std::make_unique<SharedSymbols>();
  made->hash = hash;
  made->stored = table;
  made->reader.open_for_many(std::string(table).append(kLongestSymbol, '\0').data());
  return made;
}

}  // namespace

std::optional<SharedSymbols::Name> SharedSymbols::meet(std::string_view table) {
  const auto hash = static_cast<std::uint32_t>(XXH3_64bits(table.data(), table.size()));
  for (std::size_t step = 0; step < kPlacesForATable; ++step) {
    const auto place = static_cast<std::uint16_t>((hash + step) % kSharedPlaces);
    const SharedSymbols* there = shared_tables[place].load(std::memory_order_acquire);
    if (there == nullptr) {
      std::atomic<std::uint8_t>& meetings = table_meetings[hash % table_meetings.size()];
      if (++meetings < kMeetingsToShare) {
        return std::nullopt;
      }
      meetings = 0;
      std::unique_ptr<SharedSymbols> made = make_shared_symbols(table, hash);
      if (shared_tables[place].compare_exchange_strong(there, made.get())) {
        there = made.release();
      }
    }
    if (there->hash == hash && there->stored == table) {
      return Name{place, hash};
    }
  }
  return std::nullopt;
}

const SharedSymbols* SharedSymbols::find(Name name) {
  const SharedSymbols* there =
      shared_tables[name.place % kSharedPlaces].load(std::memory_order_acquire);
  return there != nullptr && there->hash == name.hash ? there : nullptr;
}

}  // namespace baton::tree
