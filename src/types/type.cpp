#include "types/type.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "base/error.h"
#include "base/ids.h"

namespace baton::types {
namespace {

using enum TypeId;

constexpr TypeInfo scalar(TypeId id, Oid array, std::string_view name, std::string_view sql_name,
                          std::int16_t length, Category category, bool preferred = false) {
  return {id, name, sql_name, length, category, preferred, kInvalid, TypeId{array}};
}

constexpr TypeInfo pseudo(TypeId id, std::string_view name, std::int16_t length) {
  return scalar(id, 0, name, name, length, Category::kPseudo);
}

constexpr TypeInfo object_id(TypeId id, Oid array, std::string_view name) {
  return scalar(id, array, name, name, 4, Category::kNumeric, id == kOid);
}

constexpr TypeInfo kBaseTypes[] = {
    scalar(kBool, 1000, "bool", "boolean", 1, Category::kBoolean, true),
    scalar(kBytea, 1001, "bytea", "bytea", -1, Category::kUser),
    scalar(kChar, 1002, "char", "\"char\"", 1, Category::kInternal),
    scalar(kName, 1003, "name", "name", 64, Category::kString),
    scalar(kInt2, 1005, "int2", "smallint", 2, Category::kNumeric),
    scalar(kInt4, 1007, "int4", "integer", 4, Category::kNumeric),
    scalar(kInt8, 1016, "int8", "bigint", 8, Category::kNumeric),
    scalar(kFloat4, 1021, "float4", "real", 4, Category::kNumeric),
    scalar(kFloat8, 1022, "float8", "double precision", 8, Category::kNumeric, true),
    scalar(kNumeric, 1231, "numeric", "numeric", -1, Category::kNumeric),
    scalar(kText, 1009, "text", "text", -1, Category::kString, true),
    scalar(kBpchar, 1014, "bpchar", "character", -1, Category::kString),
    scalar(kVarchar, 1015, "varchar", "character varying", -1, Category::kString),
    scalar(kDate, 1182, "date", "date", 4, Category::kDateTime),
    scalar(kTime, 1183, "time", "time without time zone", 8, Category::kDateTime),
    scalar(kTimestamp, 1115, "timestamp", "timestamp without time zone", 8, Category::kDateTime),
    scalar(kTimestampTz, 1185, "timestamptz", "timestamp with time zone", 8, Category::kDateTime,
           true),
    scalar(kInterval, 1187, "interval", "interval", 16, Category::kTimespan, true),
    scalar(kUuid, 2951, "uuid", "uuid", 16, Category::kUser),
    scalar(kJson, 199, "json", "json", -1, Category::kUser),
    scalar(kJsonb, 3807, "jsonb", "jsonb", -1, Category::kUser),
    scalar(kInet, 1041, "inet", "inet", -1, Category::kNetwork, true),
    scalar(kCidr, 651, "cidr", "cidr", -1, Category::kNetwork),
    scalar(kBit, 1561, "bit", "bit", -1, Category::kBitString),
    scalar(kVarbit, 1563, "varbit", "bit varying", -1, Category::kBitString, true),
    scalar(kInt4Range, 3905, "int4range", "int4range", -1, Category::kRange),
    scalar(kInt8Range, 3927, "int8range", "int8range", -1, Category::kRange),
    scalar(kNumRange, 3907, "numrange", "numrange", -1, Category::kRange),
    scalar(kTsRange, 3909, "tsrange", "tsrange", -1, Category::kRange),
    scalar(kTsTzRange, 3911, "tstzrange", "tstzrange", -1, Category::kRange),
    scalar(kDateRange, 3913, "daterange", "daterange", -1, Category::kRange),
    scalar(kRefCursor, 2201, "refcursor", "refcursor", -1, Category::kUser),
    scalar(kTid, 1010, "tid", "tid", 6, Category::kUser),
    scalar(kXid, 1011, "xid", "xid", 4, Category::kUser),
    scalar(kXid8, 271, "xid8", "xid8", 8, Category::kUser),
    scalar(kSnapshot, 5039, "pg_snapshot", "pg_snapshot", -1, Category::kUser),
    scalar(kTxidSnapshot, 2949, "txid_snapshot", "txid_snapshot", -1, Category::kUser),
    scalar(kLsn, 3221, "pg_lsn", "pg_lsn", 8, Category::kUser),
    scalar(kAclItem, 1034, "aclitem", "aclitem", 12, Category::kUser),
    scalar(kNodeTree, 0, "pg_node_tree", "pg_node_tree", -1, Category::kInternal),
    scalar(kUnknown, 0, "unknown", "unknown", -2, Category::kUnknown),
    scalar(kRecord, 2287, "record", "record", -1, Category::kPseudo),
    scalar(kAny, 0, "any", "\"any\"", 4, Category::kPseudo),
    {kInt2Vector, "int2vector", "int2vector", -1, Category::kArray, false, kInt2, TypeId{1006}},
    {kOidVector, "oidvector", "oidvector", -1, Category::kArray, false, kOid, TypeId{1013}},
    object_id(kOid, 1028, "oid"),
    object_id(kRegProc, 1008, "regproc"),
    object_id(kRegProcedure, 2207, "regprocedure"),
    object_id(kRegOper, 2208, "regoper"),
    object_id(kRegOperator, 2209, "regoperator"),
    object_id(kRegClass, 2210, "regclass"),
    object_id(kRegType, 2211, "regtype"),
    object_id(kRegNamespace, 4090, "regnamespace"),
    object_id(kRegRole, 4097, "regrole"),
    pseudo(kVoid, "void", 4),
    pseudo(kTrigger, "trigger", 4),
    pseudo(kEventTrigger, "event_trigger", 4),
    pseudo(kAnyArray, "anyarray", -1),
    pseudo(kAnyElement, "anyelement", 4),
    pseudo(kAnyEnum, "anyenum", 4),
    pseudo(kAnyNonArray, "anynonarray", 4),
    pseudo(kAnyCompatible, "anycompatible", 4),
    pseudo(kAnyCompatibleArray, "anycompatiblearray", -1),
};

struct TypeTable {
  TypeTable() : types(std::begin(kBaseTypes), std::end(kBaseTypes)) {
    for (const TypeInfo& base : kBaseTypes) {
      if (base.array != kInvalid) {
        const std::string& name = array_names.emplace_back("_" + std::string(base.name));
        types.push_back({base.array, name, "", -1, Category::kArray, false, base.id});
      }
    }
    std::ranges::sort(types, {}, &TypeInfo::id);
    by_oid.resize(raw(types.back().id) + 1);
    for (const TypeInfo& type : types) {
      by_oid[raw(type.id)] = &type;
    }
  }

  std::vector<TypeInfo> types;
  std::deque<std::string> array_names;
  std::vector<const TypeInfo*> by_oid;
};

const TypeTable& table() {
  static const TypeTable instance;
  return instance;
}

}  // namespace

std::span<const TypeInfo> all_types() { return table().types; }

const TypeInfo* find_type(TypeId id) {
  const auto& by_oid = table().by_oid;
  return raw(id) < by_oid.size() ? by_oid[raw(id)] : nullptr;
}

const TypeInfo* find_type(std::string_view name) {
  const auto found = std::ranges::find(table().types, name, &TypeInfo::name);
  return found == table().types.end() ? nullptr : &*found;
}

TypeInfo type_info(TypeId id) {
  if (is_enum(id)) {
    return scalar(id, raw(id) + kEnumArrayOffset, "enum", "USER-DEFINED", 4, Category::kEnum);
  }
  if (enum_of(id) != kInvalid) {
    return {id, "_enum", "", -1, Category::kArray, false, enum_of(id)};
  }
  if (is_row_type(id)) {
    return scalar(id, raw(id) + kEnumArrayOffset, "row", "USER-DEFINED", -1, Category::kComposite);
  }
  if (holds_rows(id)) {
    return {id, "_row", "", -1, Category::kArray, false, row_type_of(object_of(id))};
  }
  const TypeInfo* info = find_type(id);
  if (info == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", raw(id));
  }
  return *info;
}

Type element_type_of(Type array) {
  Type element(element_of(array.id), array.typmod);
  element.domain = array.has_domain() ? element_of(array.domain) : TypeId::kInvalid;
  return element;
}

TypeId array_of(TypeId element) {
  const TypeId array = type_info(element).array;
  if (array == kInvalid) {
    throw SqlError(sqlstate::kUndefinedObject, "could not find array type for data type {}",
                   format_type(element));
  }
  return array;
}

bool is_polymorphic(TypeId id) {
  return id == kAnyEnum || id == kAnyArray || id == kAnyElement || id == kAnyNonArray ||
         id == kAnyCompatible || id == kAnyCompatibleArray;
}

bool is_collatable(TypeId id) {
  const TypeInfo& info = type_info(id);
  return info.element != kInvalid ? is_collatable(info.element)
                                  : info.category == Category::kString || id == kNodeTree;
}

bool is_object_id(TypeId id) {
  const TypeInfo& info = type_info(id);
  return id == kOid || (info.category == Category::kNumeric && info.name.starts_with("reg"));
}

}  // namespace baton::types
