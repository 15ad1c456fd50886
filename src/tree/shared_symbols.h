// Symbol tables that many leaves in this process's pool have alike, kept once. Thread-safe.
//
// A table is admitted once it has been met several times, and then stays for the life of the
// process, so a reader needs no lock. There is room for 1,024, in about 4 MB. Leaves with any other
// keep their own copy.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tree/symbols.h"

namespace baton::tree {

struct SharedSymbols {
  // Means nothing to another process, which will not take it for one of its own.
  struct [[gnu::packed]] Name {
    std::uint16_t place;
    std::uint32_t hash;
  };

  // Counts a meeting with that stored table, and gives its name if it is shared.
  static std::optional<Name> meet(std::string_view table);
  // Null if it names none. Any bytes may be passed.
  static const SharedSymbols* find(Name name);

  std::uint32_t hash = 0;
  std::string stored;
  SymbolReader reader;
};

}  // namespace baton::tree
