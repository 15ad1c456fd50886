// Lets a request begin only when its worker can get on with it, so that overload becomes a cheap
// and fair wait before any lock or memory is taken. admission_queue.h has the rules.
#pragma once

namespace baton::runtime {

// Call at the start of a request, holding nothing that others could wait for. If it returns false,
// await_admission() must follow. Both return at once on a plain thread.
bool try_admission();
// Throws an interrupt or a timeout, and has then given up its place.
void await_admission();

}  // namespace baton::runtime
