// The simplest set-returning function: one that works out all its rows when it is opened.
#pragma once

#include <memory>
#include <vector>

#include "types/kernel.h"

namespace baton::types {

class RowList final : public RowSource {
 public:
  // Adds the next value, row by row and left to right. Its bytes are copied.
  void add(Value value);

  std::size_t next(Context& context, std::span<Value* const> columns,
                   std::size_t capacity) override;

 private:
  Arena arena_;
  std::vector<Value> values_;
  std::size_t position_ = 0;
};

// `fill` takes a Row without NULLs, and the RowList to add to.
template <typename Fill>
RowSourceOpener list_opener(Fill /*fill*/) {
  return [](const Call& call) -> std::unique_ptr<RowSource> {
    const Row row{call, 0};
    if (row.has_null()) {
      return nullptr;
    }
    auto list = std::make_unique<RowList>();
    Fill{}(row, *list);
    return list;
  };
}

}  // namespace baton::types
