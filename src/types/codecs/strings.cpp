#include "types/codecs/codecs.h"
#include "types/typmod.h"
#include "types/utf8.h"

namespace baton::types::codecs {
namespace {

constexpr std::size_t kMaxNameBytes = 63;
constexpr std::size_t kUuidBytes = 16;

Value read_text(std::string_view input, Type type, Context& context) {
  const Value value = Value::of_bytes(input);
  return type.typmod < 0 ? value : apply_typmod(value, type, false, *context.arena);
}

Value read_name(std::string_view input, Type /*type*/, Context& /*context*/) {
  return Value::of_bytes(utf8::clip(input, kMaxNameBytes));
}

// The byte that a leading backslash and three octal digits spell, or -1.
int octal_escape(std::string_view text) {
  int byte = -1;
  if (text.size() < 4 || text[0] != '\\' || text[1] < '0' || text[1] > '3' ||
      std::from_chars(&text[1], &text[1] + 3, byte, 8).ptr != &text[1] + 3) {
    return -1;
  }
  return byte;
}

Value read_char(std::string_view input, Type /*type*/, Context& /*context*/) {
  if (input.size() == 4 && octal_escape(input) >= 0) {
    return Value::of_int(octal_escape(input));
  }
  return Value::of_int(input.empty() ? 0 : static_cast<std::uint8_t>(input[0]));
}

void write_char(Value value, const Context& /*context*/, std::string& out) {
  if (value.as_int() >= 0x80) {
    out += fmt::format("\\{:03o}", value.as_int());
  } else if (value.as_int() != 0) {
    out.push_back(static_cast<char>(value.as_int()));
  }
}

Value read_bytea(std::string_view input, Type /*type*/, Context& context) {
  return Value::of_bytes(context.arena->copy(input.starts_with("\\x") ? decode_hex(input.substr(2))
                                                                      : decode_escaped(input)));
}

Value read_uuid(std::string_view input, Type /*type*/, Context& context) {
  std::string_view rest = input;
  const bool braced = take(rest, '{');
  char* bytes = context.arena->allocate(kUuidBytes);
  for (std::size_t i = 0; i < kUuidBytes; ++i) {
    if (i > 0 && i % 2 == 0) {
      take(rest, '-');
    }
    if (rest.size() < 2 || hex_digit(rest[0]) < 0 || hex_digit(rest[1]) < 0) {
      throw_invalid_text("uuid", input);
    }
    bytes[i] = static_cast<char>(hex_digit(rest[0]) * 16 + hex_digit(rest[1]));
    rest.remove_prefix(2);
  }
  if (rest != (braced ? "}" : "")) {
    throw_invalid_text("uuid", input);
  }
  return Value::of_bytes({bytes, kUuidBytes});
}

void write_uuid(Value value, const Context& /*context*/, std::string& out) {
  std::string_view rest = value.as_bytes();
  for (const std::size_t group : {4, 2, 2, 2}) {
    append_hex(rest.substr(0, group), out);
    out.push_back('-');
    rest.remove_prefix(group);
  }
  append_hex(rest, out);
}

// It holds the row's key, since a row has no fixed place.
Value read_tid(std::string_view input, Type /*type*/, Context& context) {
  if (!input.starts_with("(x") || !input.ends_with(')')) {
    throw unsupported("a ctid of a block and an offset");
  }
  return Value::of_bytes(context.arena->copy(decode_hex(input.substr(2, input.size() - 3))));
}

void write_tid(Value value, const Context& /*context*/, std::string& out) {
  append_hex(value.as_bytes(), out += "(x");
  out += ')';
}

Value read_void(std::string_view /*input*/, Type /*type*/, Context& /*context*/) {
  return Value::of_bytes("");
}

void write_void(Value /*value*/, const Context& /*context*/, std::string& /*out*/) {}

int take_hex_digit(std::string_view& text) {
  if (text.empty()) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "invalid hexadecimal data: odd number of digits");
  }
  const std::string_view character = utf8::take_character(text);
  if (hex_digit(character[0]) < 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid hexadecimal digit: \"{}\"",
                   character);
  }
  return hex_digit(character[0]);
}

}  // namespace

std::string decode_hex(std::string_view text) {
  std::string bytes;
  for (take_while(text, is_space); !text.empty(); take_while(text, is_space)) {
    const int high = take_hex_digit(text);
    bytes.push_back(static_cast<char>(high * 16 + take_hex_digit(text)));
  }
  return bytes;
}

std::string decode_escaped(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    if (text[0] != '\\' || text.starts_with("\\\\")) {
      bytes.push_back(text[0]);
      text.remove_prefix(text[0] == '\\' ? 2 : 1);
    } else if (octal_escape(text) >= 0) {
      bytes.push_back(static_cast<char>(octal_escape(text)));
      text.remove_prefix(4);
    } else {
      throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type bytea");
    }
  }
  return bytes;
}

const Codec kText = {read_text, write_bytes, read_checked<read_text>, write_bytes};
const Codec kName = {read_name, write_bytes, read_checked<read_name>, write_bytes};
const Codec kChar = {read_char, write_char, read_big_endian<std::uint8_t>,
                     write_big_endian<std::uint8_t>};
const Codec kBytea = {read_bytea,
                      [](Value value, const Context&, std::string& out) {
                        append_hex(value.as_bytes(), out += "\\x");
                      },
                      [](std::string_view bytes, Type, Context&) { return Value::of_bytes(bytes); },
                      write_bytes};
const Codec kUuid = {read_uuid, write_uuid,
                     [](std::string_view bytes, Type, Context&) {
                       if (bytes.size() != kUuidBytes) {
                         throw_invalid_binary();
                       }
                       return Value::of_bytes(bytes);
                     },
                     write_bytes};
const Codec kTid = {read_tid, write_tid, read_checked<read_tid>, write_tid};
const Codec kVoid = {read_void, write_void, read_void, write_void};

}  // namespace baton::types::codecs
