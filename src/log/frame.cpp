#include "log/frame.h"

// Most records are short, and calling into the library would cost as much as hashing them.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::log {
namespace {

bool is_possible(Frame frame) {
  return frame.type() != RecordType{} && frame.payload_bytes() <= kMaxPayloadBytes;
}

// The length of `run` records at the front of `bytes`, going by their frames alone, or zero.
std::size_t measure_run(std::string_view bytes, std::size_t run) {
  std::size_t done = 0;
  for (; run > 0 && done + sizeof(Frame) <= bytes.size(); --run) {
    const auto frame = load<Frame>(bytes.data() + done);
    if (!is_possible(frame)) {
      return 0;
    }
    done += frame.record_bytes();
  }
  return run == 0 && done <= bytes.size() ? done : 0;
}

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
    const std::size_t length = frame.payload_bytes();
    const RecordType type = frame.type();
    if (!is_possible(frame)) {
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

std::optional<Lsn> find_record(std::string_view bytes, Lsn start, std::size_t run) {
  // Unused log is mostly zeros, which one comparison with itself shows.
  const std::string_view starts = bytes.substr(0, kMaxRecordBytes + sizeof(Frame));
  if (starts.empty() || (starts.front() == 0 && starts.starts_with(starts.substr(1)))) {
    return std::nullopt;
  }
  std::vector<Record> records;
  for (std::size_t skipped = 0; skipped < std::min(bytes.size(), kMaxRecordBytes); ++skipped) {
    const std::size_t length = measure_run(bytes.substr(skipped), run);
    if (length != 0 &&
        !parse_records(bytes.substr(skipped, length), start + skipped, records).damaged) {
      return start + skipped;
    }
  }
  return std::nullopt;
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
