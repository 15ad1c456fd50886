#include "types/cast_table.h"

#include <absl/container/flat_hash_map.h>

#include "types/bits.h"
#include "types/checked.h"
#include "types/datetime/interval.h"
#include "types/io.h"
#include "types/json/json.h"
#include "types/network.h"
#include "types/numeric.h"
#include "types/type_oids.h"

namespace baton::types {
namespace {

using enum TypeId;
using enum CastContext;
using Int = std::int64_t;

class CastTable {
 public:
  CastTable() {
    add_integer<kInt2>();
    add_integer<kInt4>();
    add_integer<kInt8>();
    add_fractions();
    add_object_ids();
    add_strings();
    add_datetimes();
    add_json();
    add_bits_and_networks();
  }

  const DirectCast* find(TypeId from, TypeId to) const {
    const auto found = casts_.find(std::pair(from, to));
    return found == casts_.end() ? nullptr : &found->second;
  }

 private:
  Function& add_kernel(TypeId from, TypeId to, CastContext context, Kernel kernel) {
    DirectCast& cast = casts_[std::pair(from, to)] = {context, make_cast_function(kernel)};
    cast.function.params = {from};
    cast.function.result = to;
    return cast.function;
  }
  template <typename Lambda>
  Function& add(TypeId from, TypeId to, CastContext context, Lambda convert) {
    return add_kernel(from, to, context, strict_kernel(convert));
  }
  void relabel(TypeId from, TypeId to, CastContext context) {
    add_kernel(from, to, context, nullptr);
  }

  template <TypeId kType>
  void add_integer() {
    for (const TypeId other : {kInt2, kInt4, kInt8}) {
      if (type_info(other).length > type_info(kType).length) {
        relabel(kType, other, kImplicit);
        add(other, kType, kAssignment, [](Int value) { return narrow<kType>(value); });
      }
    }
    add(kType, kFloat4, kImplicit, [](Int value) -> double { return static_cast<float>(value); });
    add(kType, kFloat8, kImplicit, [](Int value) { return static_cast<double>(value); });
    add(kType, kNumeric, kImplicit,
        [](const Call& call, Int value) { return numeric::from_int(value, call.arena()); });
    add(kNumeric, kType, kAssignment, [](Value value) {
      return narrow<kType>(numeric::to_int(value, type_info(kType).sql_name));
    });
    for (const TypeId real : {kFloat4, kFloat8}) {
      add(real, kType, kAssignment, [](double value) {
        return narrow<kType>(std::fabs(value) < 0x1p64 ? static_cast<__int128_t>(std::rint(value))
                                                       : __int128_t{1} << 64);
      });
    }
  }

  void add_fractions() {
    constexpr auto kToFloat4 = [](double value) {
      return checked_float<kFloat4>(value, std::isinf(value), value == 0);
    };
    relabel(kFloat4, kFloat8, kImplicit);
    add(kFloat8, kFloat4, kAssignment, kToFloat4);
    add(kNumeric, kFloat8, kImplicit, [](Value value) { return numeric::to_double(value); });
    add(kNumeric, kFloat4, kImplicit, [](const Call& call, Value value) {
      return from_text(to_text(value, kNumeric, call.context), kFloat4, call.context);
    });
    add(kFloat4, kNumeric, kAssignment, [](const Call& call, double value) {
      return numeric::from_double(value, 6, call.arena());
    });
    add(kFloat8, kNumeric, kAssignment, [](const Call& call, double value) {
      return numeric::from_double(value, 15, call.arena());
    });
    add(kInt4, kBool, kExplicit, [](Int value) { return value != 0; });
    relabel(kBool, kInt4, kExplicit);
  }

  // `kToOid` and `kFromOid` convert between the type's values and their OIDs.
  template <Oid (*kToOid)(Oid), Oid (*kFromOid)(Oid)>
  void add_integer_oids(TypeId type) {
    for (const TypeId small : {kInt2, kInt4}) {
      add(small, type, kImplicit, [](Oid oid) { return kFromOid(oid); });
    }
    add(kInt8, type, kImplicit, [](Int value) {
      return kFromOid(value >= 0 && value <= UINT32_MAX ? value
                                                        : (throw_out_of_range("OID"), value));
    });
    add(type, kInt4, kAssignment,
        [](Oid value) { return static_cast<std::int32_t>(kToOid(value)); });
  }

  static Oid same_oid(Oid oid) { return oid; }
  static Oid oid_of_regtype(Oid value) { return oid_of(TypeId{value}); }
  static Oid regtype_of_oid(Oid oid) { return static_cast<Oid>(type_with_oid(oid)); }

  void add_object_ids() {
    for (const TypeInfo& info : all_types()) {
      if (is_object_id(info.id) && info.id != kRegType) {
        add_integer_oids<same_oid, same_oid>(info.id);
        relabel(info.id, kInt8, kAssignment);
        relabel(info.id, kOid, kImplicit);
        relabel(kOid, info.id, kImplicit);
      }
    }
    add_integer_oids<oid_of_regtype, regtype_of_oid>(kRegType);
    add(kRegType, kInt8, kAssignment, [](Oid value) { return oid_of_regtype(value); });
    add(kRegType, kOid, kImplicit, [](Oid value) { return oid_of_regtype(value); });
    add(kOid, kRegType, kImplicit, [](Oid oid) { return regtype_of_oid(oid); });
    add(kXid8, kXid, kExplicit, [](Int id) { return id & UINT32_MAX; });
    for (const TypeId string : {kText, kVarchar}) {
      add(string, kRegClass, kImplicit, kParse).stable();
    }
  }

  void add_strings() {
    constexpr auto kTrim = [](std::string_view text) {
      return text.substr(0, text.find_last_not_of(' ') + 1);
    };
    for (const TypeId string : {kText, kVarchar, kBpchar}) {
      const CastContext text_only = string == kText ? kImplicit : kAssignment;
      relabel(kText, string, kImplicit);
      relabel(kVarchar, string, kImplicit);
      add(kBpchar, string, kImplicit, kTrim);
      relabel(kName, string, text_only);
      add(string, kName, kImplicit, kParse);
      add(string, kChar, kAssignment, kParse);
      add(kChar, string, text_only,
          [](const Call& call, Value value) { return to_text(value, kChar, call.context); });
      add(kBool, string, kAssignment,
          [](bool value) { return std::string_view(value ? "true" : "false"); });
    }
    add(kBpchar, kName, kImplicit, [](const Call& call, std::string_view text) {
      return from_text(decltype(kTrim){}(text), kName, call.context);
    });
    relabel(kNodeTree, kText, kImplicit);
    add(kChar, kInt4, kExplicit, [](std::int8_t value) { return value; });
    add(kInt4, kChar, kExplicit, [](Int value) {
      if (value < INT8_MIN || value > INT8_MAX) {
        throw_out_of_range("\"char\"");
      }
      return value & UINT8_MAX;
    });
  }

  void add_datetimes() {
    constexpr auto kTimeOfDay = [](Int timestamp) {
      return is_finite_timestamp(timestamp) ? std::optional(time_of_day(timestamp)) : std::nullopt;
    };
    add(kDate, kTimestamp, kImplicit, [](Int date) { return date_to_timestamp(date); });
    add(kDate, kTimestampTz, kImplicit, [](const Call& call, Int date) {
      return from_local(date_to_timestamp(date), call.context.zone);
    }).stable();
    add(kTimestamp, kDate, kAssignment, [](Int local) { return timestamp_to_date(local); });
    add(kTimestamp, kTime, kAssignment, kTimeOfDay);
    add(kTimestamp, kTimestampTz, kImplicit, [](const Call& call, Int local) {
      return from_local(local, call.context.zone);
    }).stable();
    add(kTimestampTz, kTimestamp, kAssignment, [](const Call& call, Int instant) {
      return to_local(instant, call.context.zone);
    }).stable();
    add(kTimestampTz, kDate, kAssignment, [](const Call& call, Int instant) {
      return timestamp_to_date(to_local(instant, call.context.zone));
    }).stable();
    add(kTimestampTz, kTime, kAssignment, [](const Call& call, Int instant) {
      return decltype(kTimeOfDay){}(to_local(instant, call.context.zone));
    }).stable();
    add(kTime, kInterval, kImplicit, [](Int time) { return Interval{time}; });
    add(kInterval, kTime, kAssignment,
        [](Interval interval) { return time_of_day(interval.micros % kMicrosPerDay); });
  }

  void add_bits_and_networks() {
    relabel(kBit, kVarbit, kImplicit);
    relabel(kVarbit, kBit, kImplicit);
    for (const TypeId integer : {kInt4, kInt8}) {
      add(integer, kBit, kExplicit, [](const Call& call, Int value) {
        return last_bits(value, std::max(call.result_type.typmod, 1));
      });
      add(kBit, integer, kExplicit, [](const Call& call, std::string_view bits) {
        return bits_as_integer(bits, call.result_type.id);
      });
    }
    relabel(kCidr, kInet, kImplicit);
    add(kInet, kCidr, kAssignment, [](const Network& host) { return host.network(); });
    for (const TypeId string : {kText, kVarchar, kBpchar}) {
      for (const TypeId from : {kInet, kCidr}) {
        add(from, string, kAssignment, [](const Network& network) { return network.text(); });
      }
    }
  }

  void add_json() {
    add(kJson, kJsonb, kAssignment, kParse);
    relabel(kJsonb, kJson, kAssignment);
    for (const TypeId scalar : {kBool, kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric}) {
      add(kJsonb, scalar, kExplicit, [](const Call& call, std::string_view document) {
        const TypeId to = call.result_type.id;
        const json::Kind kind = json::parse(document).kind;
        if (kind != (to == kBool ? json::Kind::kBoolean : json::Kind::kNumber)) {
          throw SqlError(sqlstate::kInvalidParameterValue, "cannot cast jsonb {} to type {}",
                         json::kind_name(kind), format_type(to));
        }
        const TypeId own = to == kBool ? kBool : kNumeric;
        return cast_value(from_text(document, own, call.context), own, to, kExplicit, call.context);
      });
    }
  }

  static constexpr auto kParse = [](const Call& call, std::string_view text) {
    return from_text(text, call.result_type.id, call.context);
  };

  absl::flat_hash_map<std::pair<TypeId, TypeId>, DirectCast> casts_;
};

}  // namespace

const DirectCast* find_direct_cast(TypeId from, TypeId to) {
  static const CastTable table;
  return table.find(from, to);
}

Function make_cast_function(Kernel kernel, Volatility volatility) {
  Function function;
  function.name = "cast";
  function.kind = FunctionKind::kCast;
  function.params = {kAny};
  function.result = kAny;
  function.volatility = volatility;
  function.kernel = kernel;
  return function;
}

}  // namespace baton::types
