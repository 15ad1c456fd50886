// A shorter spelling, for the log, of an encoded WriteRecord. It loses nothing.
//
//   head    one byte: which of a few usual forms it has, a small statement number, and the form
//           of its key
//   fields  those that the head does not give, with each of the key's integers as a varint
//   rest    the version's end and the change, in most forms with their runs of zeros counted
#pragma once

#include <string>
#include <string_view>

namespace baton::tree {

// Returns false, and leaves it as it is, if it would be no shorter.
bool shorten_write(std::string& record);
// Overwrites `record`. Throws SqlError (XX001) if the bytes are malformed.
void restore_write(std::string_view shortened, std::string& record);

}  // namespace baton::tree
