#include "types/enum.h"

#include <algorithm>

#include "base/ids.h"
#include "types/codecs/codecs.h"

namespace baton::types {
namespace {

const EnumType* ask(Host* host, TypeId id, EnumUse use) {
  auto* enums = dynamic_cast<EnumHost*>(host);
  return enums != nullptr ? enums->find_enum(id, use) : nullptr;
}

Value read_label(std::string_view text, Type type, Context& context) {
  const EnumType& found = find_enum(type.id, EnumUse::kRead, context);
  const auto label = std::ranges::find(found.labels, text, &EnumLabel::text);
  if (label == found.labels.end()) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input value for enum {}: \"{}\"",
                   quote_identifier(found.name), text);
  }
  return found.value_of(*label, *context.arena);
}

// A statement that waited for a row can meet a label that is newer than its catalog.
void write_label(Value value, const Context& context, std::string& out) {
  const auto id = load<TypeId>(value.as_bytes().data());
  for (const EnumUse use : {EnumUse::kPrint, EnumUse::kPrintNewest}) {
    if (const EnumType* type = ask(context.host, id, use)) {
      const auto label =
          std::ranges::lower_bound(type->labels, rank_of(value), {}, &EnumLabel::rank);
      if (label != type->labels.end() && label->rank == rank_of(value)) {
        out += label->text;
        return;
      }
    }
  }
  throw SqlError(sqlstate::kUndefinedObject, "enum with OID {} no longer exists", raw(id));
}

}  // namespace

const Codec codecs::kEnum = {read_label, write_label, codecs::read_checked<read_label>,
                             write_label};

Value EnumType::value_of(const EnumLabel& label, Arena& arena) const {
  char* bytes = arena.allocate(sizeof oid + label.rank.size());
  store(bytes, oid);
  return Value::of_bytes(
      {bytes, sizeof oid + label.rank.copy(bytes + sizeof oid, label.rank.size())});
}

std::string_view rank_of(Value value) { return value.as_bytes().substr(sizeof(Oid)); }

// Ranks are fractions in base 256, and none ends with a zero.
std::string rank_between(std::string_view low, std::string_view high) {
  constexpr int kBase = 256;
  const bool appends = high.empty();
  std::string rank;
  for (std::size_t i = 0;; ++i) {
    const int below = i < low.size() ? static_cast<std::uint8_t>(low[i]) : 0;
    const int above = i < high.size() ? static_cast<std::uint8_t>(high[i]) : kBase;
    if (above - below > 1) {
      return rank + static_cast<char>(appends ? below + 1 : (below + above) / 2);
    }
    rank += static_cast<char>(below);
    high = below < above ? "" : high;
  }
}

const EnumType& find_enum(TypeId id, EnumUse use, const Context& context) {
  const EnumType* type = ask(context.host, id, use);
  if (type == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", raw(id));
  }
  return *type;
}

std::optional<std::string> OneEnum::object_name(TypeId kind, Oid oid) {
  return other_ != nullptr ? other_->object_name(kind, oid) : std::nullopt;
}

Oid OneEnum::object_oid(TypeId kind, std::string_view name) {
  if (other_ == nullptr) {
    throw unsupported(fmt::format("a {} name in this place", format_type(kind)));
  }
  return other_->object_oid(kind, name);
}

const EnumType* OneEnum::find_enum(TypeId id, EnumUse use) {
  if (id == type_.id() && use != EnumUse::kPrintNewest) {
    return &type_;
  }
  return ask(other_, id, use);
}

std::string format_type(Type type, const Context& context) {
  const bool asks = object_of(type.id) != 0 && context.host != nullptr;
  return (asks ? context.host->object_name(TypeId::kRegType, raw(type.id)) : std::nullopt)
      .value_or(format_type(type));
}

}  // namespace baton::types
