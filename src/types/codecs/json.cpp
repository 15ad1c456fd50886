#include "types/json/json.h"

#include "types/codecs/codecs.h"

namespace baton::types::codecs {
namespace {

constexpr char kJsonbVersion = 1;

Value read_json(std::string_view input, Type /*type*/, Context& /*context*/) {
  json::validate(input);
  return Value::of_bytes(input);
}

Value read_jsonb(std::string_view input, Type type, Context& context) {
  if (type.typmod == json::kUnlimited && json::is_canonical(input)) {
    return Value::of_bytes(input);
  }
  return Value::of_bytes(context.arena->copy(json::canonical(input)));
}

Value read_binary_jsonb(std::string_view bytes, Type type, Context& context) {
  if (!take(bytes, kJsonbVersion)) {
    throw_invalid_binary("unsupported jsonb version number");
  }
  return read_checked<read_jsonb>(bytes, type, context);
}

}  // namespace

const Codec kJson = {read_json, write_bytes, read_checked<read_json>, write_bytes};
const Codec kJsonb = {read_jsonb, write_bytes, read_binary_jsonb,
                      [](Value value, const Context& context, std::string& out) {
                        write_bytes(value, context, out += kJsonbVersion);
                      }};

}  // namespace baton::types::codecs
