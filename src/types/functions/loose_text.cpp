// What the functions of the extensions unaccent and pg_trgm call.
#include "types/functions/builtins.h"
#include "types/scan.h"
#include "types/tokens.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

std::string without_accents(Text text) {
  constexpr char32_t kFirstAccented = 0xC0;
  static const std::vector<Text> plain = split(
      "A A A A A A AE C E E E E I I I I D N O O O O O * O U U U U Y TH ss "
      "a a a a a a ae c e e e e i i i i d n o o o o o / o u u u u y th y "
      "A a A a A a C c C c C c C c D d D d E e E e E e E e E e G g G g "
      "G g G g H h H h I i I i I i I i I i IJ ij J j K k q L l L l L l L "
      "l L l N n N n N n 'n N n O o O o O o OE oe R r R r R r S s S s S s "
      "S s T t T t T t U u U u U u U u U u U u W w Y y Y Z z Z z Z z s",
      ' ');
  std::string result;
  while (!text.empty()) {
    const Text character = utf8::take_character(text);
    const std::size_t place = utf8::decode(character) - kFirstAccented;
    result += place < plain.size() ? plain[place] : character;
  }
  return result;
}

}  // namespace

void add_loose_text(Registry& registry) {
  using enum TypeId;
  registry.function("baton_unaccent", {kText}, kText,
                    [](Text text) { return without_accents(text); });
  registry.function("baton_similarity", {kText, kText}, kFloat4,
                    [](Text a, Text b) -> double { return similarity(a, b); });
}

}  // namespace baton::types
