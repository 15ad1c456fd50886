#pragma once

#include "types/registry.h"

namespace baton::sql::check {

// baton_check() and baton_check_pages(). Each returns an array of findings, empty if all is well.
void add_functions(types::Registry& registry);

}  // namespace baton::sql::check
