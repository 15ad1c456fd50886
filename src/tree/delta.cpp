#include "tree/delta.h"

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "base/check.h"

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
  while (at + sizeof(Word) <= a.size() && load<Word>(&a[at]) == load<Word>(&b[at])) {
    at += sizeof(Word);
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

void append_splice(std::string_view from, std::string_view to, std::string& out) {
  const std::size_t front = std::ranges::mismatch(from, to).in1 - from.begin();
  from.remove_prefix(front);
  to.remove_prefix(front);
  const std::size_t back =
      std::mismatch(from.rbegin(), from.rend(), to.rbegin(), to.rend()).first - from.rbegin();
  to.remove_suffix(back);
  ByteWriter(out).fixed(Form::kSplice).varint(front).varint(back).bytes(to);
}

}  // namespace

void append_delta(std::string_view from, std::string_view to, std::string& out) {
  from.size() == to.size() ? append_xor_runs(from, to, out) : append_splice(from, to, out);
}

void append_whole_value(std::string_view value, std::string& out) { append_splice({}, value, out); }

bool is_reversible(std::string_view delta) { return static_cast<Form>(delta[0]) == Form::kXorRuns; }

void apply_reversible_delta(std::string_view delta, char* value, std::size_t size) {
  ByteReader reader(delta.substr(1));
  for (std::size_t at = 0; !reader.done();) {
    at += reader.varint();
    const std::string_view run = reader.sized();
    CHECK(at + run.size() <= size, "a delta does not fit its value");
    for (const char byte : run) {
      value[at++] ^= byte;
    }
  }
}

void apply_delta(std::string_view delta, std::string& value) {
  if (is_reversible(delta)) {
    apply_reversible_delta(delta, value.data(), value.size());
    return;
  }
  ByteReader reader(delta.substr(1));
  const std::size_t front = reader.varint();
  const std::size_t back = reader.varint();
  CHECK(front + back <= value.size(), "a delta does not fit its value");
  value.replace(front, value.size() - front - back, reader.rest());
}

}  // namespace baton::tree
