#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "catalog/catalog.h"

namespace baton::sql::system {

// A row of pg_description.
struct Comment {
  catalog::Oid system_table;
  catalog::Oid object;
  int column;  // Its number, or zero for the object itself.
  std::string_view text;
};

void for_each_comment(const catalog::Catalog& catalog,
                      absl::FunctionRef<void(const Comment&)> visit);

// Empty if there is none.
std::string_view find_comment(const catalog::Catalog& catalog, catalog::Oid object, int column);

}  // namespace baton::sql::system
