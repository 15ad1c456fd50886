#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"

namespace baton::pages {

inline constexpr std::size_t kPageBytes = 16 << 10;

// The first bytes of every page belong to this layer: its log position, then its number.
inline constexpr std::size_t kPageHeaderBytes = 16;

inline Lsn page_lsn(const char* page) { return load<Lsn>(page); }

// Page numbers come in two spaces. Tree pages count from zero and are reused. Version pages count
// from kFirstVersionPage, are never reused, and are dropped from the low end.
inline constexpr PageId kFirstVersionPage{std::uint64_t{1} << 56};
// From here on, numbers name memory that is borrowed from the pool, and is never stored.
inline constexpr PageId kFirstScratchPage{std::uint64_t{1} << 62};

constexpr bool is_version_page(PageId page) { return page >= kFirstVersionPage; }

}  // namespace baton::pages
