// For LD_PRELOAD: while the file ARMED exists, the next large temporary file loses 4 kB, which then
// read as zeros. With FAILS set, the wait for its write-back also fails, as on a thin volume.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int sync_file_range(int file, off64_t from, off64_t bytes, unsigned how) {
  if ((how & SYNC_FILE_RANGE_WAIT_BEFORE) && bytes > (2 << 20) && unlink(getenv("ARMED")) == 0) {
    fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, bytes - (1 << 20), 4096);
    if (getenv("FAILS") != NULL) {
      errno = ENOSPC;
      return -1;
    }
  }
  return (int)syscall(SYS_sync_file_range, file, from, bytes, how);
}
