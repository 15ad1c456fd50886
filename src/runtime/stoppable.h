// Long computations that cannot yield, such as a C library's, but can be told to give up.
#pragma once

#include <functional>

namespace baton::runtime {

// As run_blocking, but interruptible, and on threads that no system call has to wait for. After an
// interrupt it waits only for `call` to give up, and throws the interrupt whatever `call` did.
void run_stoppable(const std::function<void()>& call);

// For that call to ask often. False anywhere else.
bool is_told_to_stop();

}  // namespace baton::runtime
