// Starts the process afresh under its own ID, so whoever supervises it sees no failure.
#pragma once

namespace baton::runtime {

// Call it on the main thread, before changing any priority.
void prepare_for_restart();

// From any thread. As in a crash, the others end wherever they are, and all files are closed. It
// runs the same program with the same arguments, even if the file has since been replaced.
[[noreturn]] void restart_process();

}  // namespace baton::runtime
