#include "cluster/peers/machine.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <array>
#include <set>

#include "base/crypto.h"

namespace baton::cluster {
namespace {

bool is_address(const std::string& host) {
  in6_addr parsed{};
  return ::inet_pton(AF_INET, host.c_str(), &parsed) == 1 ||
         ::inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

// Without those that have a scope, which come and go with every container's link.
std::set<std::string> own_addresses() {
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) != 0) {
    return {};
  }
  const absl::Cleanup frees = [list] { ::freeifaddrs(list); };
  std::set<std::string> addresses;
  for (const ifaddrs* each = list; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    const socklen_t size = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    std::array<char, NI_MAXHOST> text{};
    if ((family == AF_INET || family == AF_INET6) && (each->ifa_flags & IFF_LOOPBACK) == 0 &&
        ::getnameinfo(each->ifa_addr, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) ==
            0 &&
        is_address(text.data())) {
      addresses.emplace(text.data());
    }
  }
  return addresses;
}

}  // namespace

std::string machine_behind(const std::string& host) {
  return is_address(host)
             ? ""
             : absl::BytesToHexString(sha256(absl::StrJoin(own_addresses(), " ")).substr(0, 8));
}

}  // namespace baton::cluster
