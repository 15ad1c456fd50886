// What a statement inside a function can name besides columns and tables.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "catalog/shape.h"
#include "sql/ast/procedural.h"
#include "sql/bound/expr.h"
#include "types/enum.h"

namespace baton::sql {

class Variables {
 public:
  using Precedence = ast::procedural::Program::Precedence;

  struct Use {
    std::size_t parts = 0;  // How much of the path names it. The rest are its fields.
    types::Type type;
    const types::RowShape* shape = nullptr;  // Of a record that has been given one.
    std::uint32_t parameter = 0;             // That stands for it.
    std::optional<types::Value> constant;    // Instead, in a statement that runs only once.
    bound::ExprPtr argument;                 // Instead, in a body that is inlined.
  };

  virtual ~Variables() = default;

  virtual Precedence precedence() const = 0;
  // $1 goes by that name.
  virtual bool has(std::span<const std::string> path) const = 0;
  virtual Use use(std::span<const std::string> path) = 0;
  // A trigger's transition table, or null.
  virtual const catalog::Table* find_table(std::string_view name) const = 0;
};

}  // namespace baton::sql
