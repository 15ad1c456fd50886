#include "stream/trickle.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <utility>

namespace baton::stream {
namespace {

// Nothing for a Unix socket.
std::optional<tcp_info> link_of(const Publisher& publisher) {
  tcp_info link{};
  socklen_t length = sizeof link;
  const int result = getsockopt(publisher.socket(), IPPROTO_TCP, TCP_INFO, &link, &length);
  return result == 0 ? std::optional(link) : std::nullopt;
}

bool narrow_window(const Publisher& publisher) {
  constexpr int kBufferBytes = 96 << 10;            // The kernel doubles it.
  constexpr std::uint32_t kNearMicroseconds = 500;  // That still allows 300 MB a second.
  const std::optional<tcp_info> link = link_of(publisher);
  return link && link->tcpi_min_rtt < kNearMicroseconds &&
         setsockopt(publisher.socket(), SOL_SOCKET, SO_RCVBUF, &kBufferBytes,
                    sizeof kBufferBytes) == 0;
}

}  // namespace

TrickleWatch::TrickleWatch(const Publisher& publisher)
    : publisher_(publisher), is_narrowed_(!publisher.is_baton() && narrow_window(publisher)) {}

bool TrickleWatch::has_trickled() {
  constexpr std::uint64_t kSmallPacketBytes = 512;
  const std::optional<tcp_info> link = is_narrowed_ ? link_of(publisher_) : std::nullopt;
  if (!link) {
    return false;
  }
  const std::uint64_t bytes =
      link->tcpi_bytes_received - std::exchange(bytes_, link->tcpi_bytes_received);
  const std::uint32_t packets =
      link->tcpi_data_segs_in - std::exchange(packets_, link->tcpi_data_segs_in);
  return bytes < packets * kSmallPacketBytes;
}

}  // namespace baton::stream
