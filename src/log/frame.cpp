#include "log/frame.h"

// Most records are short, and calling into the library would cost as much as hashing them.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::log {
namespace {

constexpr int kLengthBits = 24;

}  // namespace

Frame Frame::of(RecordType type, std::string_view payload, Lsn start) {
  const auto length_and_type =
      static_cast<std::uint32_t>(payload.size() | std::uint32_t{raw(type)} << kLengthBits);
  const std::uint64_t seed = raw(start) ^ std::uint64_t{length_and_type} << 32;
  return {length_and_type,
          static_cast<std::uint32_t>(XXH3_64bits_withSeed(payload.data(), payload.size(), seed))};
}

Parsed parse_records(std::string_view bytes, Lsn start, std::vector<Record>& records) {
  records.clear();
  std::size_t done = 0;
  while (bytes.size() - done >= sizeof(Frame)) {
    const auto frame = load<Frame>(bytes.data() + done);
    const std::size_t length = frame.length_and_type & ((1U << kLengthBits) - 1);
    const auto type = static_cast<RecordType>(frame.length_and_type >> kLengthBits);
    if (type == RecordType{} || length > kMaxPayloadBytes) {
      return {done, true};
    }
    const std::string_view payload = bytes.substr(done + sizeof frame, length);
    if (payload.size() < length) {
      break;
    }
    if (Frame::of(type, payload, start + done).checksum != frame.checksum) {
      return {done, true};
    }
    done += sizeof frame + length;
    records.push_back({type, start + done, payload});
  }
  return {done, false};
}

std::string format_position(Lsn position) {
  return fmt::format("{:X}/{:X}", raw(position) >> 32, static_cast<std::uint32_t>(raw(position)));
}

void throw_damaged_log(Lsn position) {
  throw SqlError(sqlstate::kDataCorrupted, "the log is damaged at position {}",
                 format_position(position));
}

void throw_missing_log(Lsn position) {
  throw SqlError(sqlstate::kUndefinedFile, "the log at position {} is no longer kept",
                 format_position(position));
}

}  // namespace baton::log
