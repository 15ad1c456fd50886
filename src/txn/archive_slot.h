// The slot that keeps the log which is not yet archived. Only an archiver moves it, so it also says
// how far the archive must reach.
#pragma once

namespace baton::txn {

inline constexpr const char* kArchiveSlot = "baton_archive";

}  // namespace baton::txn
