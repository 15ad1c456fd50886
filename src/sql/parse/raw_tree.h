// PostgreSQL's raw parse nodes, and small helpers to read them. Only this folder may include it,
// and last, because PostgreSQL's macros take over common names such as ERROR and snprintf.
#pragma once

#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/error.h"

extern "C" {
// clang-format off
#include <pg_query.h>
#include <pg_query/pg_query_internal.h>
// clang-format on

#include <nodes/parsenodes.h>
}

namespace baton::sql::raw_tree {

// The caller knows the node's type from its tag or from the grammar.
template <typename T>
const T& as(const void* node) {
  return *static_cast<const T*>(node);
}

inline NodeTag tag(const void* node) { return as<Node>(node).type; }

// A null list is an empty one.
template <typename T = Node>
const T* nth(const List* list, int index) {
  return static_cast<const T*>(list->elements[index].ptr_value);
}

template <typename T = Node, typename Function>
void for_each(const List* list, const Function& function) {
  for (int i = 0; i < list_length(list); ++i) {
    function(*nth<T>(list, i));
  }
}

template <typename T = Node, typename Function>
auto map(const List* list, const Function& function) {
  std::vector<std::invoke_result_t<Function, const T&>> result;
  result.reserve(list_length(list));
  for_each<T>(list, [&](const T& item) { result.push_back(function(item)); });
  return result;
}

inline std::string text(const char* maybe_null) { return maybe_null ? maybe_null : ""; }

inline std::vector<std::string> names(const List* list) {
  return map<String>(list, [](const String& name) { return text(name.sval); });
}

template <typename Clause>
void refuse_if(const Clause& present, std::string_view feature, int offset = -1) {
  if (present) {
    throw unsupported(feature).at(offset);
  }
}

// Everything that libpg_query allocates on this thread while one of these lives is freed with it.
// That state is thread-local, so a fiber must not yield in between.
class MemoryScope {
 public:
  MemoryScope() : context_(pg_query_enter_memory_context()) {}
  MemoryScope(const MemoryScope&) = delete;
  MemoryScope& operator=(const MemoryScope&) = delete;
  ~MemoryScope() { pg_query_exit_memory_context(context_); }

 private:
  MemoryContext context_;
};

}  // namespace baton::sql::raw_tree
