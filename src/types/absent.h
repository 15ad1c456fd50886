// What PostgreSQL 15 has and Baton lacks, so that a call gets 0A000 and not "does not exist".
// tests/differential/test_builtins.py checks the functions against PostgreSQL's catalog.
#pragma once

#include <span>
#include <string_view>

#include "types/function.h"

namespace baton::types {

// In such a list of words, a star ends a prefix.
bool is_listed(std::string_view list, std::string_view name);

// For a function or operator that Baton has in no form.
bool is_absent_name(std::string_view name);

// For a name that Baton does not know.
bool is_absent_system_table(std::string_view name);
bool is_absent_column(std::string_view system_table, std::string_view name);
// Whether a call that finds no function for this type may be one that only Baton lacks.
bool lacks_some_functions(TypeId type);
bool is_absent_setting(std::string_view name);

// The forms that are missing of those that it has. They have no kernels.
std::span<const Function> absent_overloads();

// Whether PostgreSQL could not choose for two untyped operands, among types that Baton lacks.
bool is_ambiguous_without_types(std::string_view binary_operator);

}  // namespace baton::types
