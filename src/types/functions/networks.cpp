#include "base/error.h"
#include "types/functions/builtins.h"
#include "types/network.h"

namespace baton::types {

void add_network_functions(Registry& registry) {
  using enum TypeId;
  using Net = const Network&;
  registry.op(">>=", {kInet, kInet}, kBool, [](Net a, Net b) { return a.contains(b); });
  registry.op("<<=", {kInet, kInet}, kBool, [](Net a, Net b) { return b.contains(a); });
  registry.op(">>", {kInet, kInet}, kBool,
              [](Net a, Net b) { return a.bits != b.bits && a.contains(b); });
  registry.op("<<", {kInet, kInet}, kBool,
              [](Net a, Net b) { return a.bits != b.bits && b.contains(a); });
  registry.op("&&", {kInet, kInet}, kBool,
              [](Net a, Net b) { return a.contains(b) || b.contains(a); });
  registry.function("host", {kInet}, kText, [](Net a) { return a.host(); });
  registry.function("masklen", {kInet}, kInt4, [](Net a) { return a.bits; });
  registry.function("family", {kInet}, kInt4, [](Net a) { return a.most_bits() == 32 ? 4 : 6; });
  registry.function("network", {kInet}, kCidr, [](Net a) { return a.network(); });
  registry.function("broadcast", {kInet}, kInet, [](Net a) { return a.with_host_bits(true); });
  registry.function("netmask", {kInet}, kInet, [](Net a) {
    return Network{Network{std::string(a.address.size(), '\xFF'), a.bits}.network().address,
                   a.most_bits()};
  });
  for (const TypeId type : {kInet, kCidr}) {
    registry.function(
        "set_masklen", {type, kInt4}, type, [](const Call& call, Network a, int bits) {
          a.bits = bits == -1 ? a.most_bits() : bits;
          if (a.bits < 0 || a.bits > a.most_bits()) {
            throw SqlError(sqlstate::kInvalidParameterValue, "invalid mask length: {}", bits);
          }
          return call.result_type.id == kCidr ? a.network() : a;
        });
  }
}

}  // namespace baton::types
