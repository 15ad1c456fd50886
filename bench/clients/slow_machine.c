/* Preloaded into nodes, this makes one of them slow. The file that SLOW_MACHINE names has four
 * ints: a process ID, its SQL port, and the microseconds to add to each sync and to each message
 * that is not for a client. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static const volatile struct { int pid, sql_port, disk_us, link_us; } *slow;
static int own_pid;

__attribute__((constructor)) static void map_settings(void) {
  const int file = open(getenv("SLOW_MACHINE"), O_RDONLY);
  slow = mmap(NULL, sizeof *slow, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  own_pid = getpid();
}

static void delay_sync(void) {
  if (slow->pid == own_pid && slow->disk_us != 0) {
    usleep(slow->disk_us);
  }
}

int fsync(int file) {
  delay_sync();
  return syscall(SYS_fsync, file);
}

ssize_t pwritev2(int file, const struct iovec* parts, int count, off_t offset, int flags) {
  if (flags & RWF_DSYNC) {
    delay_sync();
  }
  return syscall(SYS_pwritev2, file, parts, count, offset, 0L, flags);
}

ssize_t send(int socket, const void* bytes, size_t length, int flags) {
  struct sockaddr_in own;
  socklen_t size = sizeof own;
  if (slow->pid == own_pid && slow->link_us != 0 && getsockname(socket, &own, &size) == 0 &&
      ntohs(own.sin_port) != slow->sql_port) {
    usleep(slow->link_us);
  }
  return sendto(socket, bytes, length, flags, NULL, 0);
}
