// A record in the log is an 8-byte frame and then its payload, with no padding.
//
// The checksum is seeded with the record's position, so the records that a recycled segment still
// holds from its last use are not valid where they now lie.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "log/record.h"

namespace baton::log {

struct Frame {
  static constexpr int kLengthBits = 24;

  std::uint32_t length_and_type;  // The payload's length in the low 24 bits.
  std::uint32_t checksum;

  static Frame of(RecordType type, std::string_view payload, Lsn start);

  RecordType type() const { return static_cast<RecordType>(length_and_type >> kLengthBits); }
  std::size_t payload_bytes() const { return length_and_type & ((1U << kLengthBits) - 1); }
  std::size_t record_bytes() const { return sizeof(Frame) + payload_bytes(); }
};

inline constexpr std::size_t kMaxRecordBytes = sizeof(Frame) + kMaxPayloadBytes;

struct Parsed {
  std::size_t bytes = 0;  // Of whole, valid records.
  bool damaged = false;   // What follows them cannot be the beginning of a record.
};

// Replaces `records` with the valid ones at the front of `bytes`, which lie at `start` in the log.
Parsed parse_records(std::string_view bytes, Lsn start, std::vector<Record>& records);

// Where the first of `run` valid records in a row starts, if that is within a record's length of
// `start`, which need not be a boundary.
std::optional<Lsn> find_record(std::string_view bytes, Lsn start, std::size_t run);

inline Lsn start_of(const Record& record) {
  return Lsn{raw(record.end) - record.payload.size() - sizeof(Frame)};
}

// As PostgreSQL shows one: 16/B374D848.
std::string format_position(Lsn position);

[[noreturn]] void throw_damaged_log(Lsn position);
[[noreturn]] void throw_missing_log(Lsn position);

}  // namespace baton::log
