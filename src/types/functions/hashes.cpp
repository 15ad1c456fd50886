// hashtext() and hashtextextended(), from which applications make keys for advisory locks and
// shards. They give PostgreSQL's numbers, so this is Bob Jenkins's lookup3 as it uses it.
#include <array>
#include <bit>

#include "types/functions/builtins.h"

namespace baton::types {
namespace {

using enum TypeId;
using State = std::array<std::uint32_t, 3>;

void mix(State& state) {
  std::size_t at = 0;
  for (const int turn : {4, 6, 8, 16, 19, 4}) {
    std::uint32_t& previous = state[(at + 2) % 3];
    state[at] = (state[at] - previous) ^ std::rotl(previous, turn);
    at = (at + 1) % 3;
    previous += state[at];
  }
}

void finish(State& state) {
  std::size_t at = 2;
  for (const int turn : {14, 11, 25, 16, 4, 14, 24}) {
    const std::uint32_t previous = state[(at + 2) % 3];
    state[at] = (state[at] ^ previous) - std::rotl(previous, turn);
    at = (at + 1) % 3;
  }
}

State take_block(Text& bytes) {
  State block{};
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(block.data()), sizeof block));
  return block;
}

std::uint64_t lookup3(Text bytes, std::uint64_t seed) {
  State state;
  state.fill(0x9E37'79B9U + static_cast<std::uint32_t>(bytes.size()) + 3'923'095U);
  const auto add = [&](const State& block) {
    std::ranges::transform(state, block, state.begin(), std::plus());
  };
  if (seed != 0) {
    add({static_cast<std::uint32_t>(seed >> 32), static_cast<std::uint32_t>(seed), 0});
    mix(state);
  }
  while (bytes.size() >= sizeof state) {
    add(take_block(bytes));
    mix(state);
  }
  State last = take_block(bytes);
  last[2] <<= 8;
  add(last);
  finish(state);
  return std::uint64_t{state[1]} << 32 | state[2];
}

}  // namespace

void add_hashes(Registry& registry) {
  registry.function("hashtext", {kText}, kInt4,
                    [](Text text) { return static_cast<std::int32_t>(lookup3(text, 0)); });
  registry.function("hashtextextended", {kText, kInt8}, kInt8,
                    [](Text text, std::uint64_t seed) { return lookup3(text, seed); });
}

}  // namespace baton::types
