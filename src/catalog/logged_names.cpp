#include "catalog/logged_names.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "types/array.h"
#include "types/io.h"

namespace baton::catalog {
namespace {

using types::quote_identifier;
using types::TypeId;

struct Name {
  Oid schema = kNoOid;
  std::string text;  // Quoted. Empty if there is no such object.
};

TypeId kind_of(TypeId type) { return types::is_array(type) ? types::element_of(type) : type; }

Name find_name(const Catalog& catalog, TypeId kind, Oid oid) {
  if (const Relation relation = catalog.find_relation(oid); relation && kind == TypeId::kRegClass) {
    return {relation.table->schema, quote_identifier(relation.name())};
  }
  if (const types::EnumType* type = catalog.find_enum(raw(types::enum_of(TypeId{oid})));
      type != nullptr && kind == TypeId::kRegType) {
    return {type->schema, quote_identifier(type->name) + (type->oid == oid ? "" : "[]")};
  }
  if (const Schema* schema = catalog.find_schema(oid);
      schema != nullptr && kind == TypeId::kRegNamespace) {
    return {.text = quote_identifier(schema->name)};
  }
  const Authority* role = kind == TypeId::kRegRole ? catalog.rights().find(oid) : nullptr;
  return {.text = role != nullptr ? quote_identifier(role->role().name) : ""};
}

}  // namespace

bool holds_object_names(TypeId type) {
  const TypeId kind = kind_of(type);
  return kind == TypeId::kRegClass || kind == TypeId::kRegType || kind == TypeId::kRegNamespace ||
         kind == TypeId::kRegRole;
}

// Each is an OID, a schema's name or none, and a name. A zero ends them.
void LoggedNames::encode(const Catalog& catalog, TypeId type, types::Value value,
                         std::string& out) {
  // The value may lie in `out`.
  const std::vector<types::Value> oids =
      types::is_array(type) ? types::Array::unpack(value).elements : std::vector{value};
  ByteWriter writer(out);
  for (const types::Value each : oids) {
    const Oid oid = each.is_null() ? kNoOid : static_cast<Oid>(each.as_int());
    if (const Name name = find_name(catalog, kind_of(type), oid);
        oid != kNoOid && !name.text.empty()) {
      const bool is_plain = name.schema == kNoOid || name.schema == kSystemSchema;
      writer.varint(oid).sized(is_plain ? "" : catalog.schema_name(name.schema)).sized(name.text);
    }
  }
  writer.varint(kNoOid);
}

void LoggedNames::decode(ByteReader& in, SearchPath path) {
  for (Oid oid = in.varint<Oid>(); oid != kNoOid; oid = in.varint<Oid>()) {
    const std::string_view schema = in.sized();
    const bool is_searched = schema.empty() || std::ranges::count(path, schema) != 0;
    names_[oid] = (is_searched ? "" : quote_identifier(schema) + ".") + std::string(in.sized());
  }
}

std::optional<std::string> LoggedNames::object_name(TypeId /*kind*/, Oid oid) {
  const auto found = names_.find(oid);
  return found != names_.end() ? std::optional(found->second) : std::nullopt;
}

Oid LoggedNames::object_oid(TypeId /*kind*/, std::string_view /*name*/) {
  throw unsupported("reading a name in a change stream");
}

}  // namespace baton::catalog
