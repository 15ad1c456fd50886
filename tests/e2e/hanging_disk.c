// For LD_PRELOAD: while the file HUNG exists, no queued read or write ends. io_uring is made to
// look absent, so that they all come through here.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/aio_abi.h>
#include <stdlib.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

static __thread int doorbell = -1;

static int or_error(long result) { return result < 0 ? -errno : (int)result; }

int io_uring_queue_init(unsigned depth, void* ring, unsigned flags) { return -ENOSYS; }

int io_submit(void* context, long count, struct iocb** requests) {
  if (requests[0]->aio_flags & IOCB_FLAG_RESFD) {
    doorbell = (int)requests[0]->aio_resfd;
  }
  return or_error(syscall(SYS_io_submit, context, count, requests));
}

int io_getevents(void* context, long least, long most, void* results, void* timeout) {
  while (access(getenv("HUNG"), F_OK) == 0) {
    usleep(1000);
    if (least == 0) {
      eventfd_write(doorbell, 1);  // The kernel will not ring again for what is held back.
      return 0;
    }
  }
  return or_error(syscall(SYS_io_getevents, context, least, most, results, timeout));
}
