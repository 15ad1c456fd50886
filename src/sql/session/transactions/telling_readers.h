// The roles whose serializable READ ONLY transactions have told listeners or streams of what they
// read. Theirs record their reads, so that a retry can succeed on any connection. Thread-safe.
#pragma once

#include <array>
#include <atomic>

#include "catalog/shape.h"

namespace baton::sql {

class TellingReaders {
 public:
  // It may take another's place, which costs that one a 40001.
  void add(catalog::Oid role) { roles_[role % roles_.size()] = role; }
  bool has(catalog::Oid role) const { return roles_[role % roles_.size()] == role; }

 private:
  std::array<std::atomic<catalog::Oid>, 251> roles_{};
};

}  // namespace baton::sql
