// The codec of each type. codec_of() in io.h chooses among them.
#pragma once

#include "types/io.h"
#include "types/scan.h"

namespace baton::types::codecs {

extern const Codec kBool, kInt2, kInt4, kInt8, kOid, kLsn, kFloat4, kFloat8, kNumeric;
extern const Codec kText, kName, kChar, kBytea, kUuid, kVoid, kJson, kJsonb;
extern const Codec kXid8, kIdSnapshot, kTid, kInet, kCidr, kBits, kRange;
extern const Codec kDate, kTime, kTimestamp, kTimestampTz, kInterval;
extern const Codec kRegProc, kRegProcedure, kRegOper, kRegOperator, kRegClass, kRegType,
    kRegNamespace, kRegRole;
extern const Codec kArray, kVector, kRecord, kEnum;

template <typename T>
Value read_big_endian(std::string_view bytes, Type /*type*/, Context& /*context*/) {
  return Value::of_int(static_cast<std::int64_t>(BinaryInput(bytes).read_last<T>()));
}

template <typename T>
void write_big_endian(Value value, const Context& /*context*/, std::string& out) {
  append_big_endian(static_cast<T>(value.as_int()), out);
}

// For a type whose binary form is its text.
template <Reader kRead>
Value read_checked(std::string_view bytes, Type type, Context& context) {
  check_utf8(bytes);
  return kRead(bytes, type, context);
}

inline void write_bytes(Value value, const Context& /*context*/, std::string& out) {
  out.append(value.as_bytes());
}

// Pairs of hexadecimal digits, with spaces allowed between pairs.
std::string decode_hex(std::string_view text);
// bytea's older format, in which a backslash starts another backslash or three octal digits.
std::string decode_escaped(std::string_view text);

}  // namespace baton::types::codecs
