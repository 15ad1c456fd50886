#include "base/compression.h"

#include <lz4.h>

#include <memory>

namespace baton {

void compress_block(std::string_view bytes, std::string& out) {
  const auto table = std::make_unique_for_overwrite<LZ4_stream_t>();
  out.resize(LZ4_compressBound(bytes.size()));
  out.resize(LZ4_compress_fast_extState(table.get(), bytes.data(), out.data(), bytes.size(),
                                        out.size(), /*acceleration=*/1));
}

}  // namespace baton
