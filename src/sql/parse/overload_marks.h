// SQL cannot always say which overload a call means. So a definition that is shown for a dump has a
// comment directly before such a call, as in /*overload(anyelement)*/public.f(n).
#pragma once

#include <string>
#include <string_view>

namespace baton::sql {

// A list of types, with all escaped that could end a comment or start one.
std::string overload_key(std::string_view types);

// Each is empty for a call that has no mark.
std::string overload_mark(std::string_view key);
std::string_view key_of_mark_ending(std::string_view text);

}  // namespace baton::sql
