// The setting DateStyle: how dates are written, and how an ambiguous one is read.
#pragma once

#include <cstdint>

namespace baton::types {

struct DateStyle {
  enum class Form : std::uint8_t { kIso, kSql, kPostgres, kGerman };
  enum class Order : std::uint8_t { kMonthFirst, kDayFirst, kYearFirst };

  Form form = Form::kIso;
  Order order = Order::kMonthFirst;
};

}  // namespace baton::types
