// The kernel's work for a read goes by the request, and by each page of memory that it fills. So a
// worker that has scanned for a while reads long runs into a huge page, which it then keeps.
#pragma once

#include <cstddef>

namespace baton::io {

// How much memory all workers together may take for that. At first it is none.
void allow_long_reads(std::size_t memory_bytes);

}  // namespace baton::io
