// Cuts SQL text into words, constants and the like, whether or not it parses.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

namespace baton::sql {

// A comment or a semicolon is kSpace.
enum class PieceKind { kSpace, kConstant, kParameter, kQuotedName, kOther };

void for_each_piece(std::string_view text,
                    absl::FunctionRef<void(PieceKind, std::string_view)> visit);

}  // namespace baton::sql
