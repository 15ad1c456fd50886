// Release 0.4.0 took `t.*` in VALUES for one value, the whole row, and stored it so in views and
// policies. Later releases store the columns that it stands for, so any that is left means the row.
#pragma once

#include <string>
#include <string_view>

namespace baton::sql {

// Stored or dumped text, with each such star written so that it is not expanded.
std::string keep_whole_rows(std::string_view stored);

}  // namespace baton::sql
