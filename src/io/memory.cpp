#include "io/memory.h"

#include <sys/mman.h>

#include "base/error.h"

namespace baton::io {

Mapping::Mapping(std::size_t bytes, HugePages huge) : size_(bytes) {
  void* mapped = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) {
    throw SqlError(sqlstate::kOutOfMemory, "cannot map {} bytes of memory", bytes);
  }
  data_ = static_cast<char*>(mapped);
  // Only advice: a kernel without huge pages refuses it, and the memory works all the same.
  madvise(data_, size_, huge == HugePages::kYes ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

void Mapping::populate(std::size_t offset, std::size_t bytes) const {
  madvise(data_ + offset, bytes, MADV_POPULATE_WRITE);
}

Mapping::~Mapping() { munmap(data_, size_); }

}  // namespace baton::io
