// These block their thread, so a fiber may hold one only while it waits for nothing else.
#pragma once

#include "base/checked_lock.h"

namespace baton {

using ThreadMutex = Checked<std::mutex>;
using SharedThreadMutex = Checked<std::shared_mutex>;
using ThreadLock = std::unique_lock<ThreadMutex>;

}  // namespace baton
