#include "tree/delta.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "tree/misfit.h"

namespace baton::tree {
namespace {

enum class Form : std::uint8_t {
  kXorRuns,  // Repeats: bytes to skip, then sized bytes to XOR.
  kSplice,   // Bytes kept at the front, bytes kept at the back, then the new middle.
};

// A run's header costs two bytes, so a shorter stretch of equal bytes does not end the run.
constexpr std::size_t kShortestGap = 3;

std::size_t next_difference(std::string_view a, std::string_view b, std::size_t at) {
  using Word = std::uint64_t;
  for (; at + sizeof(Word) <= a.size(); at += sizeof(Word)) {
    if (const Word differing = load<Word>(&a[at]) ^ load<Word>(&b[at])) {
      return at + std::countr_zero(differing) / 8;
    }
  }
  while (at < a.size() && a[at] == b[at]) {
    ++at;
  }
  return at;
}

void append_xor_runs(std::string_view from, std::string_view to, std::string& out) {
  ByteWriter writer(out);
  writer.fixed(Form::kXorRuns);
  std::size_t done = 0;
  for (std::size_t start = next_difference(from, to, 0); start < from.size();) {
    std::size_t end = start + 1;
    std::size_t next = next_difference(from, to, end);
    while (next < from.size() && next - end < kShortestGap) {
      end = next + 1;
      next = next_difference(from, to, end);
    }
    writer.varint(start - done).varint(end - start);
    for (std::size_t i = start; i < end; ++i) {
      out.push_back(static_cast<char>(from[i] ^ to[i]));
    }
    done = end;
    start = next;
  }
}

// The lengths of the common prefix, and of the common suffix of what follows it.
std::pair<std::size_t, std::size_t> common_ends(std::string_view a, std::string_view b) {
  const std::size_t front = std::ranges::mismatch(a, b).in1 - a.begin();
  a.remove_prefix(front);
  b.remove_prefix(front);
  return {front, std::mismatch(a.rbegin(), a.rend(), b.rbegin(), b.rend()).first - a.rbegin()};
}

void append_splice(std::string_view to, std::size_t front, std::size_t back, std::string& out) {
  const std::string_view middle = to.substr(front, to.size() - front - back);
  ByteWriter(out).fixed(Form::kSplice).varint(front).varint(back).bytes(middle);
}

std::uint8_t margin_within(std::size_t common_bytes) {
  constexpr std::size_t kSlackBytes = Margins::kUnitBytes - 1;
  const std::size_t units =
      (common_bytes - std::min(common_bytes, kSlackBytes)) / Margins::kUnitBytes;
  return std::min<std::size_t>(units, (1 << Margins::kBits) - 1);
}

struct Splice {
  Splice(std::string_view delta, std::size_t value_bytes) {
    ByteReader reader(delta.substr(1));
    front = reader.varint();
    const std::size_t back = reader.varint();
    CHECK_FITS(front <= value_bytes && back <= value_bytes - front,
               "a delta does not fit its value");
    replaced_bytes = value_bytes - front - back;
    middle = reader.rest();
  }

  std::size_t front;
  std::size_t replaced_bytes;
  std::string_view middle;
};

}  // namespace

void append_delta(std::string_view from, std::string_view to, std::string& out) {
  if (from.size() == to.size()) {
    append_xor_runs(from, to, out);
    return;
  }
  const auto [front, back] = common_ends(from, to);
  append_splice(to, front, back, out);
}

Margins Margins::between(std::string_view a, std::string_view b) {
  const auto [front, back] = common_ends(a, b);
  return {margin_within(front), margin_within(back)};
}

bool Margins::hold_between(std::string_view a, std::string_view b) const {
  const std::size_t front_bytes = front * kUnitBytes;
  const std::size_t back_bytes = back * kUnitBytes;
  return front_bytes + back_bytes <= std::min(a.size(), b.size()) &&
         a.starts_with(b.substr(0, front_bytes)) && a.ends_with(b.substr(b.size() - back_bytes));
}

void append_middle(std::string_view value, Margins margins, std::string& out) {
  append_splice(value, margins.front * Margins::kUnitBytes, margins.back * Margins::kUnitBytes,
                out);
}

bool is_reversible(std::string_view delta) { return static_cast<Form>(delta[0]) == Form::kXorRuns; }

void apply_reversible_delta(std::string_view delta, char* value, std::size_t size) {
  for_each_run(delta, [=](std::size_t at, std::string_view run) {
    CHECK_FITS(at + run.size() <= size, "a delta does not fit its value");
    for (const char byte : run) {
      value[at++] ^= byte;
    }
  });
}

bool try_apply_in_place(std::string_view delta, std::span<char> value) {
  if (is_reversible(delta)) {
    apply_reversible_delta(delta, value.data(), value.size());
    return true;
  }
  const Splice splice(delta, value.size());
  if (splice.middle.size() == splice.replaced_bytes) {
    splice.middle.copy(value.data() + splice.front, splice.replaced_bytes);
  }
  return splice.middle.size() == splice.replaced_bytes;
}

void apply_delta(std::string_view delta, std::string& value) {
  if (!try_apply_in_place(delta, value)) {
    const Splice splice(delta, value.size());
    value.replace(splice.front, splice.replaced_bytes, splice.middle);
  }
}

}  // namespace baton::tree
