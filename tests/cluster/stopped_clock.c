// For LD_PRELOAD: once the file STOPPED has a count of nanoseconds, the leases' clock stays there.
#include <fcntl.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int file = -1;

__attribute__((constructor)) static void open_file(void) { file = open(STOPPED, O_RDONLY); }

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int64_t second = 1000000000;
  int64_t at = 0;
  if (clock != CLOCK_BOOTTIME || pread(file, &at, sizeof at, 0) != sizeof at) {
    return syscall(SYS_clock_gettime, clock, time);
  }
  *time = (struct timespec){at / second, at % second};
  return 0;
}
