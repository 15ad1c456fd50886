// For LD_PRELOAD: one block in the middle of each file whose path starts with BAD_FILE gives EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static const off_t kBadOffset = 8 << 20;

static int fails(int file, off_t from, size_t bytes) {
  char link[64];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const char* bad = getenv("BAD_FILE");
  if (from > kBadOffset || from + (off_t)bytes <= kBadOffset ||
      readlink(link, path, sizeof path - 1) < 0 || strncmp(path, bad, strlen(bad)) != 0) {
    return 0;
  }
  errno = EIO;
  return 1;
}

ssize_t pread(int file, void* into, size_t bytes, off_t from) {
  return fails(file, from, bytes) ? -1 : syscall(SYS_pread64, file, into, bytes, from);
}

ssize_t sendfile(int to, int file, off_t* from, size_t bytes) {
  return fails(file, from != NULL ? *from : 0, bytes)
             ? -1
             : syscall(SYS_sendfile, to, file, from, bytes);
}
