// A delta turns one value into another, and holds only the bytes that differ.
//
// Between values of one length it is a list of XOR runs, which works in both directions, so an
// update is logged once for redo and undo alike. Otherwise it replaces the middle of the value.
#pragma once

#include <string>
#include <string_view>

namespace baton::tree {

void append_delta(std::string_view from, std::string_view to, std::string& out);

// A delta that gives `value` whatever it is applied to.
void append_whole_value(std::string_view value, std::string& out);

bool is_reversible(std::string_view delta);

void apply_delta(std::string_view delta, std::string& value);

// Changes the value in place. The delta must be reversible.
void apply_reversible_delta(std::string_view delta, char* value, std::size_t size);

}  // namespace baton::tree
