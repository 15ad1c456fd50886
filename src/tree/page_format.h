#pragma once

#include "pages/page_format.h"

namespace baton::tree {

// How the page store packs nodes, and applies the changes that wait beside them.
const pages::PageFormat& page_format();

}  // namespace baton::tree
