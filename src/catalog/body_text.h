// Words in the text of a routine's body, without parsing it.
#pragma once

#include <string_view>

namespace baton::catalog {

// Whether the word occurs with no letter, digit or underscore next to it.
bool has_word(std::string_view text, std::string_view word);

// Both are in lower case. For EXECUTE, the start of a name will do, as in 'rule_' || n or
// format('rule_%s', n).
bool may_name(std::string_view body, std::string_view name);

// Takes a word, a quoted text, a comment or one character from the front. `text` is not empty.
std::string_view take_piece(std::string_view& text);

}  // namespace baton::catalog
