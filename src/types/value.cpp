#include "types/value.h"

#include "base/error.h"
#include "runtime/heap.h"
#include "runtime/task.h"

namespace baton::types {
namespace {

// A packed value starts with a varint: one of these, or kFirstLength plus the count of its bytes.
enum Tag : std::uint64_t { kNullTag, kWordTag, kDecimalTag, kFirstLength };

std::uint64_t zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

std::int64_t unzigzag(std::uint64_t value) {
  return static_cast<std::int64_t>(value >> 1) ^ -static_cast<std::int64_t>(value & 1);
}

}  // namespace

void pack_value(Value value, std::string& out) {
  ByteWriter writer(out);
  if (value.is_null()) {
    writer.varint(kNullTag);
  } else if (value.has_bytes()) {
    writer.varint(kFirstLength + value.as_bytes().size()).bytes(value.as_bytes());
  } else if (value.scale() == 0) {
    writer.varint(kWordTag).varint(zigzag(value.as_int()));
  } else {
    writer.varint(kDecimalTag).varint(zigzag(value.as_int())).varint(value.scale());
  }
}

Value unpack_value(ByteReader& in) {
  const std::uint64_t tag = in.varint();
  if (tag >= kFirstLength) {
    return Value::of_bytes(in.bytes(tag - kFirstLength));
  }
  if (tag == kNullTag) {
    return Value::null();
  }
  const std::int64_t word = unzigzag(in.varint());
  return Value::of_decimal(word, tag == kDecimalTag ? in.varint<std::uint32_t>() : 0);
}

void check_value_size(std::size_t bytes) {
  if (bytes > kMaxValueBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "requested length too large")
        .with_detail(fmt::format("A value can have at most {} bytes.", kMaxValueBytes));
  }
}

void check_room(std::size_t bytes, const Arena& arena) {
  constexpr std::size_t kLargeBytes = 1 << 16;
  constexpr std::size_t kMaxBatchBytes = 2 * kMaxValueBytes;
  if (bytes < kLargeBytes) {
    return;
  }
  check_value_size(bytes);
  if (arena.reserved_bytes() + bytes > kMaxBatchBytes) {
    throw SqlError(sqlstate::kOutOfMemory, "out of memory")
        .with_detail(
            fmt::format("The values computed for one batch of rows can take at most {} bytes.",
                        kMaxBatchBytes));
  }
  // The caller may hold a copy already, and others may fill the memory during the yield.
  runtime::heap::make_room();
  runtime::yield_point();
  runtime::heap::make_room();
}

}  // namespace baton::types
