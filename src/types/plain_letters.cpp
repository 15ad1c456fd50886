#include "types/plain_letters.h"

#include <absl/container/flat_hash_map.h>

#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

struct PlainForms {
  char32_t first;
  std::string_view words;  // One for that character, and one for each that follows it.
};

// Made from PostgreSQL 15's result for every character. Its rules come from Unicode's data.
// clang-format off
constexpr PlainForms kPlainForms[] = {
    {0xA1, "!"}, {0xA9, "(C)"}, {0xAB, "<<"}, {0xAD, "- (R)"}, {0xB1, "+/-"},
    {0xBB, ">> 1/4 1/2 3/4 ? A A A A A A AE C E E E E I I I I D N O O O O O * O U U"},
    {0xDB, "U U Y TH ss a a a a a a ae c e e e e i i i i d n o o o o o / o u u u u"},
    {0xFD, "y th y A a A a A a C c C c C c C c D d D d E e E e E e E e E e G g G g"},
    {0x120, "G g G g H h H h I i I i I i I i I i IJ ij J j K k q L l L l L l L l L l"},
    {0x143, "N n N n N n 'n N n O o O o O o OE oe R r R r R r S s S s S s S s T t T"},
    {0x165, "t T t U u U u U u U u U u U u W w Y y Y Z z Z z Z z s b B B b"},
    {0x187, "C c D D D d"}, {0x190, "E F f G"}, {0x195, "hv I I K k l"}, {0x19D, "N n"},
    {0x1A0, "O o OI oi P p"}, {0x1AB, "t T t T U u"}, {0x1B2, "V Y y Z z"},
    {0x1C4, "DZ Dz dz LJ Lj lj NJ Nj nj A a I i O o U u U u U u U u U u"}, {0x1DE, "A a A a"},
    {0x1E4, "G g G g K k O o O o"}, {0x1F0, "j DZ Dz dz G g"}, {0x1F8, "N n A a"},
    {0x200, "A a A a E e E e I i I i O o O o R r R r U u U u S s T t"}, {0x21E, "H h"},
    {0x221, "d"}, {0x224, "Z z A a E e O o O o O o O o Y y l n t j db qp A C c L T s z"},
    {0x243, "B U"}, {0x246, "E e J j"}, {0x24C, "R r Y y"}, {0x253, "b"}, {0x255, "c d d"},
    {0x25B, "e"}, {0x25F, "j g g G"}, {0x266, "h h i"}, {0x26A, "I l l l"}, {0x271, "m n n N"},
    {0x276, "OE"}, {0x27C, "r r r"}, {0x280, "R"}, {0x282, "s"}, {0x288, "t u"}, {0x28B, "v"},
    {0x28F, "Y z z"}, {0x299, "B"}, {0x29B, "G H j"}, {0x29F, "L q"}, {0x2A3, "dz"},
    {0x2A5, "dz ts"}, {0x2AA, "ls lz"}, {0x2B9, "' \" ' ' '"}, {0x2C2, "< > ^"}, {0x2C6, "^"},
    {0x2C8, "'"}, {0x2CB, "`"}, {0x2D0, ":"}, {0x2D6, "+ -"}, {0x2DC, "~"}, {0x386, "Α"},
    {0x388, "Ε Η Ι"}, {0x38C, "Ο"}, {0x38E, "Υ Ω ι"}, {0x3AA, "Ι Υ α ε η ι υ"},
    {0x3CA, "ι υ ο υ ω"}, {0x401, "Е"}, {0x451, "е"}, {0x1D00, "A AE"}, {0x1D03, "B C D D E"},
    {0x1D0A, "J K L M"}, {0x1D0F, "O"}, {0x1D18, "P"}, {0x1D1B, "T U"}, {0x1D20, "V W Z"},
    {0x1D6B, "ue b d f m n p r r s t z"}, {0x1D7A, "th I"}, {0x1D7D, "p U"},
    {0x1D80, "b d f g k l m n p r s"}, {0x1D8C, "v x z a"}, {0x1D91, "d e e"}, {0x1D96, "i"},
    {0x1D99, "u"},
    {0x1E00, "A a B b B b B b C c D d D d D d D d D d E e E e E e E e E e F f G g H h"},
    {0x1E24, "H h H h H h H h I i I i K k K k K k L l L l L l L l M m M m M m N n N n"},
    {0x1E48, "N n N n O o O o O o O o P p P p R r R r R r R r S s S s S s S s S s T t"},
    {0x1E6C, "T t T t T t U u U u U u U u U u V v V v W w W w W w W w W w X x X x Y y"},
    {0x1E90, "Z z Z z Z z h t w y a"}, {0x1E9C, "s s SS"},
    {0x1EA0, "A a A a A a A a A a A a A a A a A a A a A a A a E e E e E e E e E e E e"},
    {0x1EC4, "E e E e I i I i O o O o O o O o O o O o O o O o O o O o O o O o U u U u"},
    {0x1EE8, "U u U u U u U u U u Y y Y y Y y Y y LL ll V v Y y α α α α α α α α Α Α Α"},
    {0x1F0B, "Α Α Α Α Α ε ε ε ε ε ε"}, {0x1F18, "Ε Ε Ε Ε Ε Ε"},
    {0x1F20, "η η η η η η η η Η Η Η Η Η Η Η Η ι ι ι ι ι ι ι ι Ι Ι Ι Ι Ι Ι Ι Ι ο ο ο ο"},
    {0x1F44, "ο ο"}, {0x1F48, "Ο Ο Ο Ο Ο Ο"}, {0x1F50, "υ υ υ υ υ υ υ υ"}, {0x1F59, "Υ"},
    {0x1F5B, "Υ"}, {0x1F5D, "Υ"}, {0x1F5F, "Υ ω ω ω ω ω ω ω ω Ω Ω Ω Ω Ω Ω Ω Ω α"}, {0x1F72, "ε"},
    {0x1F74, "η"}, {0x1F76, "ι"}, {0x1F78, "ο"}, {0x1F7A, "υ"}, {0x1F7C, "ω"},
    {0x1F80, "α α α α α α α α Α Α Α Α Α Α Α Α η η η η η η η η Η Η Η Η Η Η Η Η ω ω ω ω"},
    {0x1FA4, "ω ω ω ω Ω Ω Ω Ω Ω Ω Ω Ω α α α α α"}, {0x1FB6, "α α Α Α Α"}, {0x1FBC, "Α"},
    {0x1FC2, "η η η"}, {0x1FC6, "η η Ε"}, {0x1FCA, "Η"}, {0x1FCC, "Η"}, {0x1FD0, "ι ι ι"},
    {0x1FD6, "ι ι Ι Ι Ι"}, {0x1FE0, "υ υ υ"}, {0x1FE4, "ρ ρ υ υ Υ Υ Υ"}, {0x1FEC, "Ρ"},
    {0x1FF2, "ω ω ω"}, {0x1FF6, "ω ω Ο"}, {0x1FFA, "Ω"}, {0x1FFC, "Ω"}, {0x2010, "- - - - - - ||"},
    {0x2018, "' ' , ' \" \" ,, \""}, {0x2024, ". .. ..."}, {0x2032, "' \""}, {0x2039, "< >"},
    {0x203C, "!!"}, {0x2044, "/ [ ] ?\? ?! !?"}, {0x204E, "*"}, {0x20A0, "CE"},
    {0x20A2, "Cr Fr. L."}, {0x20A7, "Pts"}, {0x20B9, "Rs TL"}, {0x2100, "a/c a/s C °C"},
    {0x2105, "c/o c/u"}, {0x2109, "°F g H x H h"}, {0x2110, "I I L l"},
    {0x2115, "N No (P) P P Q R R R Rx"}, {0x2121, "TEL"}, {0x2124, "Z"}, {0x2128, "Z"},
    {0x212C, "B C"}, {0x212F, "e E F"}, {0x2133, "M o"}, {0x2139, "i"}, {0x213B, "FAX"},
    {0x2145, "D d e i j"},
    {0x2150, "1/7 1/9 1/10 1/3 2/3 1/5 2/5 3/5 4/5 1/6 5/6 1/8 3/8 5/8 7/8 1/ I II III"},
    {0x2163, "IV V VI VII VIII IX X XI XII L C D M i ii iii iv v vi vii viii ix x xi"},
    {0x217B, "xii l c d m"}, {0x2189, "0/3"}, {0x2212, "-"}, {0x2215, "/ \\"}, {0x2223, "|"},
    {0x2225, "||"}, {0x226A, "<< >>"},
    {0x2474, "(1) (2) (3) (4) (5) (6) (7) (8) (9) (10) (11) (12) (13) (14) (15) (16)"},
    {0x2484, "(17) (18) (19) (20) 1. 2. 3. 4. 5. 6. 7. 8. 9. 10. 11. 12. 13. 14. 15."},
    {0x2497, "16. 17. 18. 19. 20. (a) (b) (c) (d) (e) (f) (g) (h) (i) (j) (k) (l) (m)"},
    {0x24A9, "(n) (o) (p) (q) (r) (s) (t) (u) (v) (w) (x) (y) (z)"}, {0x2985, "(( ))"},
    {0x2A74, "::= == ==="}, {0x2C60, "L l L P R a t H h K k Z z"}, {0x2C6E, "M"},
    {0x2C71, "v W w v"}, {0x2C78, "e"}, {0x2C7A, "o"}, {0x2C7E, "S Z"}, {0x3001, ", ."},
    {0x3007, "0 < > << >>"}, {0x3014, "[ ]"}, {0x3018, "[ ] [ ]"}, {0x301D, "\" \""},
    {0x3371, "hPa da AU bar oV pc dm"}, {0x337A, "IU"}, {0x3380, "pA nA"},
    {0x3383, "mA kA KB MB GB cal kcal pF nF"}, {0x338E, "mg kg Hz kHz MHz GHz THz"},
    {0x3399, "fm nm"}, {0x339C, "mm cm km"}, {0x33A7, "m/s"}, {0x33A9, "Pa kPa MPa GPa rad rad/s"},
    {0x33B0, "ps ns"}, {0x33B3, "ms pV nV"}, {0x33B7, "mV kV MV pW nW"}, {0x33BD, "mW kW MW"},
    {0x33C2, "a.m. Bq cc cd C/kg Co. dB Gy ha HP in KK KM kt lm ln log lx mb mil mol"},
    {0x33D7, "pH p.m. PPM PR sr Sv Wb V/m A/m"},
    {0xA730, "F S AA aa AO ao AU au AV av AV av AY ay"},
    {0xA740, "K k K k K k L l L l O o O o OO oo P p P p P p Q q Q q"}, {0xA75E, "V v VY vy"},
    {0xA764, "TH th TH th"}, {0xA771, "d l m n r R t"}, {0xA779, "D d F f"}, {0xA786, "T t"},
    {0xA790, "N n C c"}, {0xA7A0, "G g K k N n R r S s H"}, {0xFB00, "ff fi fl ffi ffl st st"},
    {0xFE10, ", , . : ; ! ?"}, {0xFE19, "..."}, {0xFE30, ".. - -"}, {0xFE35, "( ) { } [ ]"},
    {0xFE3D, "<< >> < >"}, {0xFE47, "[ ]"}, {0xFE50, ", , ."},
    {0xFE54, "; : ? ! - ( ) { } [ ] # & * + - < > ="}, {0xFE68, "\\ $ % @"},
    {0xFF01, "! \" # $ % & ' ( ) * + , - . / 0 1 2 3 4 5 6 7 8 9 : ; < = > ? @ A B C D"},
    {0xFF25, "E F G H I J K L M N O P Q R S T U V W X Y Z [ \\ ] ^ _ ` a b c d e f g h"},
    {0xFF49, "i j k l m n o p q r s t u v w x y z { | } ~ (( )) ."}, {0xFF64, ","}, {0xFFE9, "<-"},
    {0xFFEB, "->"}, {0x1F100, "0. 0, 1, 2, 3, 4, 5, 6, 7, 8, 9,"},
    {0x1F110, "(A) (B) (C) (D) (E) (F) (G) (H) (I) (J) (K) (L) (M) (N) (O) (P) (Q) (R)"},
    {0x1F122, "(S) (T) (U) (V) (W) (X) (Y) (Z)"},
};
// clang-format on

bool is_dropped_mark(char32_t code) {
  return (code >= 0x300 && code <= 0x362) || (code >= 0x20DD && code <= 0x20E4 && code != 0x20E1);
}

}  // namespace

std::string without_accents(std::string_view text, char32_t first, char32_t last) {
  static const auto plain = [] {
    absl::flat_hash_map<char32_t, std::string_view> all;
    for (auto [code, words] : kPlainForms) {
      for (const std::string_view word : split(words, ' ')) {
        all.emplace(code++, word);
      }
    }
    return all;
  }();
  std::string result;
  while (!text.empty()) {
    const std::string_view character = utf8::take_character(text);
    const char32_t code = utf8::decode(character);
    const bool counts = code >= first && code <= last;
    if (const auto found = plain.find(code); counts && found != plain.end()) {
      result += found->second;
    } else if (!counts || !is_dropped_mark(code)) {
      result += character;
    }
  }
  return result;
}

}  // namespace baton::types
