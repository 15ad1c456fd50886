// For LD_PRELOAD: a thread's connection takes 450 ms to be made, as over a long way.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kRoundTripMicroseconds = 450000 };

static __thread int connecting = -1;

int connect(int socket, const void* address, unsigned size) {
  const int result = (int)syscall(SYS_connect, socket, address, size);
  connecting = result != 0 && errno == EINPROGRESS ? socket : -1;
  return result;
}

int ppoll(struct pollfd* files, nfds_t count, const struct timespec* limit, const sigset_t* mask) {
  if (count == 1 && files->fd == connecting) {
    connecting = -1;
    if (limit != NULL && limit->tv_sec == 0 && limit->tv_nsec / 1000 < kRoundTripMicroseconds) {
      nanosleep(limit, NULL);
      return 0;
    }
    usleep(kRoundTripMicroseconds);
  }
  return ((__typeof__(ppoll)*)dlsym(RTLD_NEXT, "ppoll"))(files, count, limit, mask);
}
