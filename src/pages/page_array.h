// A value for each page of a slice. It grows with the data and not with the work, so it is kept off
// the heap, whose limit is for sessions. Values that are all zero bits take no memory.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/check.h"
#include "io/memory.h"

namespace baton::pages {

template <typename Value>
class PageArray {
 public:
  explicit PageArray(std::size_t most) : memory_(most * sizeof(Value)) {}

  std::size_t size() const { return size_; }
  Value* begin() const { return reinterpret_cast<Value*>(memory_.data()); }
  Value* end() const { return begin() + size_; }
  Value& operator[](std::size_t index) const { return begin()[index]; }

  void grow_to(std::size_t size) {
    CHECK(size * sizeof(Value) <= memory_.size(), "a page lies outside its slice");
    size_ = std::max(size_, size);
  }

 private:
  const io::Mapping memory_;
  std::size_t size_ = 0;
};

}  // namespace baton::pages
