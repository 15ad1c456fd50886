// SQL types, named by PostgreSQL's OIDs and type modifiers so that clients recognize them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace baton::types {

using Oid = std::uint32_t;

// Array types without a name here come from array_of().
enum class TypeId : Oid {
  kInvalid = 0,
  kBool = 16,
  kBytea = 17,
  kChar = 18,  // The one-byte "char" of the catalogs. char(n) is kBpchar.
  kName = 19,
  kInt8 = 20,
  kInt2 = 21,
  kInt2Vector = 22,
  kInt4 = 23,
  kRegProc = 24,
  kText = 25,
  kOid = 26,
  kTid = 27,
  kXid = 28,
  kOidVector = 30,
  kJson = 114,
  kNodeTree = 194,
  kCidr = 650,
  kFloat4 = 700,
  kFloat8 = 701,
  kUnknown = 705,  // A quoted literal, NULL or parameter whose type is not decided. Held as text.
  kInet = 869,
  kCharArray = 1002,
  kNameArray = 1003,
  kInt2Array = 1005,
  kInt4Array = 1007,
  kTextArray = 1009,
  kInt8Array = 1016,
  kFloat8Array = 1022,
  kOidArray = 1028,
  kAclItem = 1033,
  kAclItemArray = 1034,
  kBpchar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kInterval = 1186,
  kBit = 1560,
  kVarbit = 1562,
  kNumeric = 1700,
  kRefCursor = 1790,
  kRegProcedure = 2202,
  kRegOper = 2203,
  kRegOperator = 2204,
  kRegClass = 2205,
  kRegType = 2206,
  kRecord = 2249,
  kAny = 2276,
  kAnyArray = 2277,
  kVoid = 2278,
  kTrigger = 2279,
  kAnyElement = 2283,
  kAnyNonArray = 2776,
  kUuid = 2950,
  kTxidSnapshot = 2970,
  kLsn = 3220,
  kAnyEnum = 3500,
  kJsonb = 3802,
  kEventTrigger = 3838,
  kInt4Range = 3904,
  kNumRange = 3906,
  kTsRange = 3908,
  kTsTzRange = 3910,
  kDateRange = 3912,
  kInt8Range = 3926,
  kRegNamespace = 4089,
  kRegRole = 4096,
  kSnapshot = 5038,
  kXid8 = 5069,
  kAnyCompatible = 5077,
  kAnyCompatibleArray = 5078,
};

struct Type {
  constexpr Type() = default;
  constexpr Type(TypeId type_id, std::int32_t modifier = -1) : id(type_id), typmod(modifier) {}
  // Only between equal types may a conversion be left out. Compare base() to ask about storage.
  friend constexpr bool operator==(Type, Type) = default;

  constexpr bool has_domain() const { return domain != TypeId::kInvalid; }
  constexpr Type base() const { return {id, typmod}; }
  constexpr Type declared() const { return has_domain() ? Type(domain) : *this; }

  TypeId id = TypeId::kInvalid;
  std::int32_t typmod = -1;  // In PostgreSQL's encoding. An array's applies to its elements.
  // The domain, or array of one, that it was declared as. Its values are just the base type's.
  TypeId domain = TypeId::kInvalid;
};

// The values are pg_type.typcategory.
enum class Category : char {
  kArray = 'A',
  kBoolean = 'B',
  kComposite = 'C',
  kDateTime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumeric = 'N',
  kPseudo = 'P',
  kRange = 'R',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kBitString = 'V',
  kUnknown = 'X',
  kInternal = 'Z',
};

struct TypeInfo {
  TypeId id;
  std::string_view name;      // As in pg_type: "int8", "_text".
  std::string_view sql_name;  // As in messages: "bigint". Empty for an array type.
  std::int16_t length;        // pg_type.typlen, which RowDescription repeats.
  Category category;
  bool preferred = false;
  TypeId element = TypeId::kInvalid;  // Of an array, int2vector or oidvector.
  TypeId array = TypeId::kInvalid;
};

// These know only the built-in types.
std::span<const TypeInfo> all_types();
const TypeInfo* find_type(TypeId id);
const TypeInfo* find_type(std::string_view name);  // By its name in pg_type.

// Throws 42704 for an unknown OID. An enum's has no name, which only the catalog knows.
TypeInfo type_info(TypeId id);

// The OID of an enum's (enum.h) array type is this much higher.
inline constexpr Oid kFirstEnumOid = 16384;
inline constexpr Oid kEnumArrayOffset = Oid{1} << 30;
inline constexpr std::string_view kEnumNamePrefix = "enum#";  // Then its OID, in format_type().

constexpr bool is_enum(TypeId id) {
  return id >= TypeId{kFirstEnumOid} && id < TypeId{kEnumArrayOffset};
}
// The enum that this is, or is an array of. Otherwise kInvalid.
constexpr TypeId enum_of(TypeId id) {
  const TypeId element{static_cast<Oid>(id) & ~kEnumArrayOffset};
  return is_enum(element) ? element : TypeId::kInvalid;
}

// A table's, view's or composite type's rows have a type whose OID is this much above the
// relation's. Its values are records (array.h), and its array type lies as an enum's does.
// A domain is kept as a relation of one column, and is named in the same way.
inline constexpr Oid kRowTypeOffset = Oid{1} << 31;
inline constexpr std::string_view kRowNamePrefix = "row#";  // Then the relation's OID.

constexpr TypeId row_type_of(Oid relation) { return TypeId{relation | kRowTypeOffset}; }
// A row type, or an array of one.
constexpr bool holds_rows(TypeId id) { return id >= TypeId{kRowTypeOffset}; }
constexpr bool is_row_type(TypeId id) {
  return holds_rows(id) && id < TypeId{kRowTypeOffset + kEnumArrayOffset};
}
constexpr bool is_record(TypeId id) { return id == TypeId::kRecord || is_row_type(id); }
// The enum or relation that defines the type or its elements. Zero for a built-in type.
constexpr Oid object_of(TypeId id) {
  return id >= TypeId{kFirstEnumOid} ? static_cast<Oid>(id) & (kEnumArrayOffset - 1) : 0;
}

inline TypeId element_of(TypeId id) { return type_info(id).element; }
inline bool is_array(TypeId id) { return element_of(id) != TypeId::kInvalid; }
Type element_type_of(Type array);  // With the modifier, and the domain if it is an array of one.
TypeId array_of(TypeId element);   // Throws 42704 if there is no such type.

constexpr bool is_integer(TypeId id) {
  return id == TypeId::kInt2 || id == TypeId::kInt4 || id == TypeId::kInt8;
}
bool is_polymorphic(TypeId id);
bool is_collatable(TypeId id);
bool is_object_id(TypeId id);  // oid, regclass and their kin.

// Checks and encodes what follows a type's name, such as the 18 and 2 of numeric(18,2).
Type with_modifiers(TypeId id, std::span<const std::int32_t> modifiers);

// What format_type() prints: "numeric(18,2)", "timestamp(3) with time zone", "text[]".
std::string format_type(Type type);

// The type that SQL text such as "double precision" or "varchar(10)[]" names.
std::optional<Type> parse_type_name(std::string_view text);

struct NumericLimits {
  int precision;
  int scale;
};
constexpr NumericLimits numeric_limits_of(std::int32_t typmod) {
  return {((typmod - 4) >> 16) & 0xFFFF, (((typmod - 4) & 0x7FF) ^ 1024) - 1024};
}

}  // namespace baton::types
