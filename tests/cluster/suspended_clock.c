// For LD_PRELOAD: the monotonic clock lags by the nanoseconds in the file MISSED, as it does after
// a suspend. With HIDDEN, so does the clock that should count the time asleep.
#include <fcntl.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* missed;

__attribute__((constructor)) static void map_file(void) {
  missed = mmap(NULL, sizeof *missed, PROT_READ, MAP_SHARED, open(MISSED, O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int64_t second = 1000000000;
  const int result = syscall(SYS_clock_gettime, clock, time);
  const int lags = clock == CLOCK_MONOTONIC || (HIDDEN && clock == CLOCK_BOOTTIME);
  if (result == 0 && lags && missed != NULL) {
    const int64_t now = time->tv_sec * second + time->tv_nsec - *missed;
    *time = (struct timespec){now / second, now % second};
  }
  return result;
}
