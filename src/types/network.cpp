#include "types/network.h"

#include <arpa/inet.h>

#include "types/codecs/codecs.h"

namespace baton::types {
namespace {

constexpr char kFamilyV4 = 2;
constexpr char kFamilyV6 = 3;

Value checked_network(const Network& network, Type type, Context& context) {
  if (type.id == TypeId::kCidr && network.network().address != network.address) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid cidr value: \"{}\"",
                   network.text())
        .with_detail("Value has bits set to right of mask.");
  }
  return to_value(network, context.arena);
}

// It may leave out octets beyond the length. A cidr without a length has that of its class.
bool read_octets(std::string_view text, bool is_cidr, Network& network) {
  for (const std::string_view part : split(text, '.')) {
    std::uint8_t octet = 0;
    if (!parse_whole(part, &octet) || network.address.size() == 4) {
      return false;
    }
    network.address += static_cast<char>(octet);
  }
  const int given = network.most_bits();
  if (network.bits < 0) {
    const auto first = static_cast<std::uint8_t>(network.address[0]);
    constexpr std::array kClassBits{8, 16, 24, 8, 32};
    network.bits = !is_cidr ? 32
                   : first == 224 && given == 8
                       ? 4
                       : std::max(given, kClassBits.at(std::min(std::countl_one(first), 4)));
  }
  network.address.resize(4);
  return is_cidr || network.bits / 8 <= given / 8;
}

Value read_network_text(std::string_view input, Type type, Context& context) {
  const std::vector<std::string_view> parts = split(input, '/');
  std::uint8_t bits = 0;
  bool is_valid = parts.size() == 1 || (parts.size() == 2 && parse_whole(parts[1], &bits));
  Network network{.bits = parts.size() == 2 ? bits : -1};
  if (input.find(':') == std::string_view::npos) {
    is_valid = is_valid && read_octets(parts[0], type.id == TypeId::kCidr, network);
  } else {
    network = {std::string(16, '\0'), network.bits < 0 ? 128 : network.bits};
    is_valid =
        is_valid && inet_pton(AF_INET6, std::string(parts[0]).c_str(), network.address.data()) == 1;
  }
  if (!is_valid || network.bits > network.most_bits()) {
    throw_invalid_text(type_info(type.id).name, input);
  }
  return checked_network(network, type, context);
}

Value read_network_binary(std::string_view bytes, Type type, Context& context) {
  BinaryInput in(bytes);
  const std::string_view head = in.bytes(4);
  const Network network{std::string(in.bytes(head[0] == kFamilyV4 ? 4 : 16)),
                        static_cast<std::uint8_t>(head[1])};
  in.finish();
  if ((head[0] != kFamilyV4 && head[0] != kFamilyV6) || head[3] * 8 != network.most_bits() ||
      network.bits > network.most_bits()) {
    throw_invalid_binary();
  }
  return checked_network(network, type, context);
}

template <bool kIsCidr>
constexpr Codec kNetworkCodec = {
    read_network_text,
    [](Value value, const Context&, std::string& out) {
      const Network network = Repr<Network>::from(value);
      out += kIsCidr || network.bits != network.most_bits() ? network.text() : network.host();
    },
    read_network_binary,
    [](Value value, const Context&, std::string& out) {
      const auto [address, bits] = Repr<Network>::from(value);
      out.append({address.size() == 4 ? kFamilyV4 : kFamilyV6, static_cast<char>(bits), kIsCidr,
                  static_cast<char>(address.size())})
          .append(address);
    }};

}  // namespace

const Codec codecs::kInet = kNetworkCodec<false>;
const Codec codecs::kCidr = kNetworkCodec<true>;

Network Network::with_host_bits(bool set) const {
  Network result = *this;
  for (int byte = bits / 8; byte < std::ssize(address); ++byte) {
    const int mask = 0xFF >> std::max(bits - 8 * byte, 0);
    result.address[byte] = static_cast<char>(set ? address[byte] | mask : address[byte] & ~mask);
  }
  return result;
}

bool Network::contains(const Network& other) const {
  return bits <= other.bits && Network{other.address, bits}.network().address == network().address;
}

std::string Network::host() const {
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  return inet_ntop(address.size() == 4 ? AF_INET : AF_INET6, address.data(), buffer.data(),
                   buffer.size());
}

std::string Network::text() const { return fmt::format("{}/{}", host(), bits); }

Network Repr<Network>::from(Value value) {
  const std::string_view tail = value.as_bytes().substr(value.as_bytes().size() / 2);
  return {std::string(tail.substr(1)), static_cast<std::uint8_t>(tail[0])};
}

Value Repr<Network>::to(const Network& network, Arena* arena) {
  return to_value(static_cast<char>(network.address.size()) + network.network().address +
                      static_cast<char>(network.bits) + network.address,
                  arena);
}

}  // namespace baton::types
