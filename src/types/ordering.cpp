#include "types/ordering.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cmath>

#include "base/check.h"
#include "types/array.h"
#include "types/datetime/interval.h"
#include "types/json/json.h"
#include "types/numeric.h"
#include "types/range.h"
#include "types/record.h"
#include "types/scan.h"

namespace baton::types {
namespace {

constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
constexpr char kKeyEnd = 0;
constexpr char kKeyEscape = 1;  // Then 1 for a zero byte, or 2 for a one.

// Whether a nullable column has a value. Never inverted.
enum Marker : char { kNullFirst, kPresent, kNullLast };

void append_escaped(std::string_view bytes, std::string& out) {
  while (!bytes.empty()) {
    out.append(take_while(bytes, [](char c) { return c != kKeyEnd && c != kKeyEscape; }));
    if (!bytes.empty()) {
      out.append({kKeyEscape, static_cast<char>(bytes[0] + 1)});
      bytes.remove_prefix(1);
    }
  }
  out.push_back(kKeyEnd);
}

// For types whose values map to integers in the same order.
template <std::int64_t (*kRank)(Value)>
constexpr Ordering ranked(OrderKind kind) {
  return {kind, 8, [](Value left, Value right) { return three_way(kRank(left), kRank(right)); },
          [](Value value) { return hash_int(kRank(value)); },
          [](Value value, std::string& out) {
            append_big_endian(static_cast<std::uint64_t>(kRank(value)) ^ kSignBit, out);
          }};
}

// For types whose values map to byte strings in the same order.
template <auto kBytesOf>
constexpr Ordering bytewise(OrderKind kind) {
  return {kind, 0, [](Value left, Value right) { return kBytesOf(left).compare(kBytesOf(right)); },
          [](Value value) { return hash_bytes(kBytesOf(value)); },
          [](Value value, std::string& out) { append_escaped(kBytesOf(value), out); }};
}

std::int64_t integer_rank(Value value) { return value.as_int(); }

std::int64_t float_rank(Value value) {
  if (std::isnan(value.as_double())) {
    return INT64_MAX;
  }
  return value.as_int() < 0 ? -(value.as_int() & INT64_MAX) : value.as_int();
}

std::string_view own_bytes(Value value) { return value.as_bytes(); }

std::string array_bytes(Value value) {
  const Array array = Array::unpack(value);
  const KeyColumn column(array.element_type, {});
  std::string key;
  for (const Value element : array.elements) {
    column.append(element, key);
  }
  key.append({kKeyEnd, static_cast<char>(array.dimensions.size())});
  for (const auto bound : {&Dimension::length, &Dimension::lower}) {
    for (const Dimension& dimension : array.dimensions) {
      append_big_endian(static_cast<std::uint32_t>(dimension.*bound) ^ (1U << 31), key);
    }
  }
  return key;
}

std::string record_bytes(Value value) {
  std::string key;
  for (const Field& field : record_fields(value)) {
    KeyColumn(field.type, {}).append(field.value, key);
  }
  return key;
}

// Keys say nothing of their types, so those of unlike fields would compare as nonsense.
void require_like_values(TypeId type, Value left, Value right) {
  if (left.is_null() || right.is_null()) {
    return;
  }
  if (is_record(type)) {
    const std::vector<Field> ours = record_fields(left);
    const std::vector<Field> theirs = record_fields(right);
    require_as_many_fields(ours.size(), theirs.size());
    for (std::size_t i = 0; i < ours.size(); ++i) {
      if (!ours[i].value.is_null() && !theirs[i].value.is_null()) {
        require_like_fields(ours[i].type, theirs[i].type, i);
        require_like_values(ours[i].type, ours[i].value, theirs[i].value);
      }
    }
  } else if (is_array(type)) {
    if (ByteReader in(left.as_bytes()); Array::unpack_shape(in).element_type != TypeId::kRecord) {
      return;
    }
    const std::vector<Value> ours = Array::unpack(left).elements;
    const std::vector<Value> theirs = Array::unpack(right).elements;
    for (std::size_t i = 0; i < std::min(ours.size(), theirs.size()); ++i) {
      require_like_values(TypeId::kRecord, ours[i], theirs[i]);
    }
  }
}

// `kSample` is any type of that kind.
template <auto kBytesOf, TypeId kSample>
constexpr Ordering of_containers() {
  Ordering ordering = bytewise<kBytesOf>(OrderKind::kOther);
  ordering.compare = [](Value left, Value right) {
    require_like_values(kSample, left, right);
    return kBytesOf(left).compare(kBytesOf(right));
  };
  return ordering;
}

std::string range_bytes(Value value) { return Range::unpack(value).sort_key(); }

std::string jsonb_bytes(Value value) { return json::sort_key(value.as_bytes()); }

__int128_t span_of(Value value) { return Repr<Interval>::from(value).span(); }

constexpr Ordering kIntervalOrdering = {
    OrderKind::kOther, 16,
    [](Value left, Value right) { return three_way(span_of(left), span_of(right)); },
    [](Value value) { return hash_int(static_cast<std::int64_t>(span_of(value))); },
    [](Value value, std::string& out) {
      append_big_endian(static_cast<std::uint64_t>(span_of(value) >> 64) ^ kSignBit, out);
      append_big_endian(static_cast<std::uint64_t>(span_of(value)), out);
    }};
std::uint64_t unsigned_rank(Value value) { return static_cast<std::uint64_t>(value.as_int()); }

constexpr Ordering kPositionOrdering = {
    OrderKind::kUnsigned, 8,
    [](Value left, Value right) { return three_way(unsigned_rank(left), unsigned_rank(right)); },
    [](Value value) { return hash_int(value.as_int()); },
    [](Value value, std::string& out) {
      append_big_endian(std::min(unsigned_rank(value), kFirstWidePosition) ^ kSignBit, out);
      if (unsigned_rank(value) >= kFirstWidePosition) {
        append_big_endian(unsigned_rank(value), out);
      }
    }};
constexpr Ordering kNumericOrdering = {OrderKind::kOther, 0, numeric::compare, numeric::hash,
                                       numeric::append_key};
constexpr Ordering kIntegerOrdering = ranked<integer_rank>(OrderKind::kInteger);
constexpr Ordering kFloatOrdering = ranked<float_rank>(OrderKind::kOther);
constexpr Ordering kBytesOrdering = bytewise<own_bytes>(OrderKind::kBytes);
constexpr Ordering kPaddedOrdering = bytewise<without_padding>(OrderKind::kOther);
constexpr Ordering kArrayOrdering = of_containers<array_bytes, TypeId::kTextArray>();
constexpr Ordering kRangeOrdering = bytewise<range_bytes>(OrderKind::kOther);
constexpr Ordering kJsonbOrdering = bytewise<jsonb_bytes>(OrderKind::kOther);
constexpr Ordering kRecordOrdering = of_containers<record_bytes, TypeId::kRecord>();

}  // namespace

std::uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

bool is_nan(Value value, TypeId id) {
  return id == TypeId::kNumeric
             ? numeric::is_nan(value)
             : (id == TypeId::kFloat4 || id == TypeId::kFloat8) && std::isnan(value.as_double());
}

const Ordering* find_ordering(TypeId id) {
  switch (id) {
    using enum TypeId;
    case kBool:
    case kChar:
    case kInt2:
    case kInt4:
    case kInt8:
    case kXid:
    case kXid8:
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return &kIntegerOrdering;
    case kLsn:
      return &kPositionOrdering;
    case kFloat4:
    case kFloat8:
      return &kFloatOrdering;
    case kText:
    case kVarchar:
    case kName:
    case kUnknown:
    case kBytea:
    case kUuid:
    case kInet:
    case kCidr:
    case kBit:
    case kVarbit:
    case kTid:
    case kAclItem:
    case kNodeTree:
      return &kBytesOrdering;
    case kBpchar:
      return &kPaddedOrdering;
    case kNumeric:
      return &kNumericOrdering;
    case kInterval:
      return &kIntervalOrdering;
    case kJsonb:
      return &kJsonbOrdering;
    case kRecord:
      return &kRecordOrdering;
    default:
      if (is_enum(id)) {
        return &kBytesOrdering;
      }
      if (is_range(id)) {
        return &kRangeOrdering;
      }
      if (is_row_type(id)) {
        return &kRecordOrdering;
      }
      if (is_array(id)) {
        return find_ordering(element_of(id)) != nullptr ? &kArrayOrdering : nullptr;
      }
      return is_object_id(id) ? &kIntegerOrdering : nullptr;
  }
}

const Ordering& ordering_of(TypeId id) {
  const Ordering* ordering = find_ordering(id);
  if (ordering == nullptr) {
    throw SqlError(sqlstate::kUndefinedFunction,
                   "could not identify a comparison function for type {}", format_type(id));
  }
  return *ordering;
}

KeyColumn::KeyColumn(TypeId type, Options options)
    : ordering_(&ordering_of(type)), options_(options) {}

void KeyColumn::append(Value value, std::string& out) const {
  if (value.is_null()) {
    if (!options_.nullable) {
      throw SqlError(sqlstate::kInternalError, "NULL in a key column that cannot hold one");
    }
    out.push_back(options_.nulls_first ? kNullFirst : kNullLast);
    return;
  }
  if (options_.nullable) {
    out.push_back(kPresent);
  }
  const std::size_t start = out.size();
  ordering_->append_key(value, out);
  if (options_.descending) {
    for (char& byte : std::span(out).subspan(start)) {
      byte = static_cast<char>(~byte);
    }
  }
}

bool KeyColumn::reversible() const { return ordering_->kind != OrderKind::kOther; }

bool KeyColumn::take_null_marker(std::string_view& key) const {
  if (!options_.nullable) {
    return false;
  }
  const char marker = ByteReader(key).fixed<char>();
  key.remove_prefix(1);
  return marker != kPresent;
}

std::string_view KeyColumn::take_body(std::string_view& key) const {
  const bool fixed = ordering_->key_width != 0;
  const bool wide = ordering_->kind == OrderKind::kUnsigned &&
                    ByteReader(key).fixed<std::int64_t>() == (options_.descending ? 0 : -1);
  const std::string_view body =
      ByteReader(key).bytes(fixed ? ordering_->key_width * (wide ? 2 : 1)
                                  : key.find(options_.descending ? ~kKeyEnd : kKeyEnd));
  key.remove_prefix(body.size() + (fixed ? 0 : 1));
  return body;
}

void KeyColumn::skip(std::string_view& key) const {
  if (!take_null_marker(key)) {
    take_body(key);
  }
}

Value KeyColumn::take(std::string_view& key, Arena& arena) const {
  CHECK(reversible(), "this type cannot be read back from a key");
  if (take_null_marker(key)) {
    return Value::null();
  }
  const std::string_view body = take_body(key);
  const std::int64_t flip = options_.descending ? -1 : 0;
  if (ordering_->kind != OrderKind::kBytes) {
    const auto word = swap_bytes(load<std::int64_t>(body.substr(body.size() - 8).data())) ^ flip;
    return Value::of_int(body.size() == 8 ? word ^ INT64_MIN : word);
  }
  if (!options_.descending && body.find(kKeyEscape) == std::string_view::npos) {
    return Value::of_bytes(body);
  }
  char* bytes = arena.allocate(body.size());
  std::size_t size = 0;
  for (std::size_t i = 0; i < body.size(); ++i) {
    const bool escaped = (body[i] ^ flip) == kKeyEscape && i + 1 < body.size();
    bytes[size++] = static_cast<char>(escaped ? (body[++i] ^ flip) - 1 : body[i] ^ flip);
  }
  return Value::of_bytes({bytes, size});
}

}  // namespace baton::types
