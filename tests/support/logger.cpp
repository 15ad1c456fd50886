// spdlog sets itself up on first use, under a lock that ThreadSanitizer cannot see. So every test
// program does that before it has a second thread.
#include <spdlog/spdlog.h>

namespace {

[[maybe_unused]] const spdlog::logger* const kLogger = spdlog::default_logger_raw();

}  // namespace
