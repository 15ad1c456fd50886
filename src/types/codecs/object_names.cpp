// regclass and its kin: OIDs that are written as names.
#include <algorithm>

#include "base/ids.h"
#include "types/codecs/codecs.h"
#include "types/type_oids.h"

namespace baton::types::codecs {
namespace {

Value with_oid(Value oid, TypeId kind) {
  return kind == TypeId::kRegType ? Value::of_int(raw(type_with_oid(oid.as_int()))) : oid;
}

Oid oid_in(Value value, TypeId kind) {
  const auto stored = static_cast<Oid>(value.as_int());
  return kind == TypeId::kRegType ? oid_of(TypeId{stored}) : stored;
}

Value read_object_name(std::string_view input, Type type, Context& context) {
  if (input == "-") {
    return Value::of_int(0);
  }
  if (!input.empty() && std::ranges::all_of(input, is_digit)) {
    return with_oid(kOid.read_text(input, TypeId::kOid, context), type.id);
  }
  if (type.id == TypeId::kRegType) {
    if (const auto named = parse_type_name(input)) {
      return Value::of_int(raw(named->id));
    }
  }
  if (context.host == nullptr) {
    throw unsupported(fmt::format("a {} name in this place", format_type(type)));
  }
  return Value::of_int(context.host->object_oid(type.id, input));
}

template <TypeId kKind>
void write_name(Value value, const Context& context, std::string& out) {
  const auto oid = static_cast<Oid>(value.as_int());
  std::optional<std::string> name;
  if (oid == 0) {
    name = "-";
  } else if (kKind == TypeId::kRegType && find_type(TypeId{oid}) != nullptr) {
    name = format_type(TypeId{oid});
  } else if (context.host != nullptr) {
    name = context.host->object_name(kKind, oid);
  }
  out += name.value_or(std::to_string(oid_in(value, kKind)));
}

template <TypeId kKind>
constexpr Codec kNamed = {read_object_name, write_name<kKind>,
                          [](std::string_view bytes, Type type, Context& context) {
                            return with_oid(read_big_endian<Oid>(bytes, type, context), kKind);
                          },
                          [](Value value, const Context& context, std::string& out) {
                            write_big_endian<Oid>(Value::of_int(oid_in(value, kKind)), context,
                                                  out);
                          }};

}  // namespace

const Codec kRegProc = kNamed<TypeId::kRegProc>;
const Codec kRegProcedure = kNamed<TypeId::kRegProcedure>;
const Codec kRegOper = kNamed<TypeId::kRegOper>;
const Codec kRegOperator = kNamed<TypeId::kRegOperator>;
const Codec kRegClass = kNamed<TypeId::kRegClass>;
const Codec kRegType = kNamed<TypeId::kRegType>;
const Codec kRegNamespace = kNamed<TypeId::kRegNamespace>;
const Codec kRegRole = kNamed<TypeId::kRegRole>;

}  // namespace baton::types::codecs
