// Everything that a conversion or function may know about the session that calls it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/arena.h"
#include "types/datetime/date_style.h"
#include "types/datetime/time_zone.h"
#include "types/type.h"

namespace baton::types {

// The layers above. Each derives what its own functions need, and finds it with host_as().
class Host {
 public:
  virtual ~Host() = default;

  // Names for regclass, regnamespace, regrole, regproc and their kin, which `kind` selects.
  // An OID without a name prints as a number. A name without an OID throws.
  virtual std::optional<std::string> object_name(TypeId kind, Oid oid) = 0;
  virtual Oid object_oid(TypeId kind, std::string_view name) = 0;
};

struct Context {
  template <typename Derived>
  Derived& host_as() const {
    return dynamic_cast<Derived&>(*host);
  }

  Arena* arena = nullptr;              // Where results that have bytes go.
  TimeZone zone;                       // UTC by default. find_time_zone() makes one.
  std::int64_t transaction_start = 0;  // A timestamptz, from current_timestamp().
  std::int64_t statement_start = 0;
  int extra_float_digits = 1;
  DateStyle date_style;
  Host* host = nullptr;
};

// The wall clock as a timestamptz.
std::int64_t current_timestamp();

struct NamedTimeZone {
  TimeZone zone;
  std::string name;  // As SHOW TimeZone prints it.
};

// Accepts what SET TIME ZONE does: a name in any case, hours such as "-7", or "UTC+3".
std::optional<NamedTimeZone> find_time_zone(std::string_view name);

}  // namespace baton::types
