// LZ4's block format.
#pragma once

#include <string>
#include <string_view>

namespace baton {

// Replaces `out`. LZ4's table is kept off the stack, which a session would have to grow and trim.
void compress_block(std::string_view bytes, std::string& out);

}  // namespace baton
