// Values in the text and binary formats of PostgreSQL's protocol. NULL is the caller's business.
#pragma once

#include <string>
#include <string_view>

#include "types/context.h"
#include "types/value.h"

namespace baton::types {

// Applies the typmod as an assignment does. The result may point into `input`.
using Reader = Value (*)(std::string_view input, Type type, Context& context);
// Appends to `out`.
using Writer = void (*)(Value value, const Context& context, std::string& out);

// Writes the same text as write_text to the 64 bytes at `to`, and returns its end. It returns null,
// having written nothing, for a value that is too long for that.
using ShortWriter = char* (*)(Value value, const Context& context, char* to);

struct Codec {
  Reader read_text;  // The input must already be valid UTF-8: see check_utf8().
  Writer write_text;
  Reader read_binary;
  Writer write_binary;
  // For integers, numeric, dates and times, whose text has only letters, digits and "+-.: ".
  ShortWriter write_short_text = nullptr;
};

// Look this up once for a column, not for each value.
const Codec& codec_of(TypeId id);

inline Value from_text(std::string_view text, Type type, Context& context) {
  return codec_of(type.id).read_text(text, type, context);
}
inline Value from_binary(std::string_view bytes, Type type, Context& context) {
  return codec_of(type.id).read_binary(bytes, type, context);
}
inline std::string to_text(Value value, TypeId id, const Context& context) {
  std::string out;
  codec_of(id).write_text(value, context, out);
  return out;
}

// A big-endian 32-bit length, which is -1 for NULL, then what `write` makes of the value.
void append_sized(Value value, Writer write, const Context& context, std::string& out);

// Throws 22021 for malformed UTF-8 or a zero byte.
void check_utf8(std::string_view text);

// The name as SQL text, in double quotes if it needs them.
std::string quote_identifier(std::string_view name);
std::string quote_literal(std::string_view text);

}  // namespace baton::types
