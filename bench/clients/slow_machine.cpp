// Preloaded into nodes, this makes one of them slow, as the file that SLOW_MACHINE names says.
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdlib>

namespace {

struct Settings {
  int pid;
  int sql_port;
  int disk_us;   // Added to each sync. While it is negative, none ends.
  int link_us;   // Added to each message that is not for a client.
  dev_t device;  // The only disk that is slow, or zero.
};

const auto* const settings = static_cast<const volatile Settings*>(
    mmap(nullptr, sizeof(Settings), PROT_READ, MAP_SHARED,
         open(std::getenv("SLOW_MACHINE"), O_RDONLY | O_CLOEXEC), 0));
const int own_pid = getpid();

void delay_sync(int file) {
  struct stat status{};
  if (settings->pid == own_pid && settings->disk_us != 0 &&
      (settings->device == 0 || (fstat(file, &status) == 0 && status.st_dev == settings->device))) {
    do {
      usleep(std::abs(settings->disk_us));
    } while (settings->disk_us < 0);
  }
}

bool is_for_client(int socket) {
  sockaddr_in own{};
  socklen_t size = sizeof own;
  getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size);
  return ntohs(own.sin_port) == settings->sql_port;
}

}  // namespace

extern "C" int fsync(int file) {
  delay_sync(file);
  return syscall(SYS_fsync, file);
}

extern "C" ssize_t pwritev2(int file, const iovec* parts, int count, off_t offset, int flags) {
  if ((flags & RWF_DSYNC) != 0) {
    delay_sync(file);
  }
  return syscall(SYS_pwritev2, file, parts, count, offset, 0L, flags);
}

extern "C" ssize_t send(int socket, const void* bytes, size_t length, int flags) {
  if (settings->pid == own_pid && settings->link_us != 0 && !is_for_client(socket)) {
    usleep(settings->link_us);
  }
  return sendto(socket, bytes, length, flags, nullptr, 0);
}
