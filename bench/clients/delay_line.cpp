// Hands every packet of a TUN device back to it some microseconds later, as a kernel's netem would.
// bench/with_round_trip.sh runs it.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <deque>
#include <string>

namespace {

using Clock = std::chrono::steady_clock;

struct Packet {
  Clock::time_point due;
  std::string bytes;
};

// So that a stream of arrivals does not hold up those that are due.
constexpr int kMostReadAtOnce = 32;

[[noreturn]] void delay_packets(int device, Clock::duration delay) {
  std::deque<Packet> line;  // TCP's windows bound it.
  std::array<char, 1 << 16> buffer{};
  while (true) {
    const std::chrono::nanoseconds left =
        line.empty() ? delay : std::max(line.front().due - Clock::now(), Clock::duration::zero());
    const timespec limit{left.count() / 1'000'000'000, left.count() % 1'000'000'000};
    pollfd arrivals{device, POLLIN, 0};
    ppoll(&arrivals, 1, line.empty() ? nullptr : &limit, nullptr);
    for (ssize_t bytes = 0, count = 0;
         count < kMostReadAtOnce && (bytes = read(device, buffer.data(), buffer.size())) > 0;
         ++count) {
      line.push_back({Clock::now() + delay, std::string(buffer.data(), bytes)});
    }
    for (const auto now = Clock::now(); !line.empty() && line.front().due <= now;
         line.pop_front()) {
      if (write(device, line.front().bytes.data(), line.front().bytes.size()) < 0) {
        std::perror("a packet is lost");
      }
    }
  }
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) {
    std::fputs("usage: delay_line DEVICE MICROSECONDS\n", stderr);
    return 2;
  }
  ifreq request{};
  std::string(words[1]).copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0) {
    std::perror(words[1]);
    return 1;
  }
  prctl(PR_SET_TIMERSLACK, 1000);
  delay_packets(device, std::chrono::microseconds(std::stoi(words[2])));
}
