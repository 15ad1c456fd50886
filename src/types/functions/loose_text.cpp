// What the functions of the extensions unaccent and pg_trgm call.
#include "types/functions/builtins.h"
#include "types/plain_letters.h"
#include "types/tokens.h"

namespace baton::types {

void add_loose_text(Registry& registry) {
  using enum TypeId;
  // As 0.4.0 has it (catalog/extensions.h).
  registry.function("baton_unaccent", {kText}, kText,
                    [](Text text) { return without_accents(text, 0xC0, 0x17F); });
  registry.function("baton_plain_letters", {kText}, kText,
                    [](Text text) { return without_accents(text); });
  registry.function("baton_similarity", {kText, kText}, kFloat4,
                    [](Text a, Text b) -> double { return similarity(a, b); });
}

}  // namespace baton::types
