#include "cli/init/authority.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <stdexcept>
#include <utility>
#include <vector>

#include "base/crypto.h"
#include "cli/private_folder.h"
#include "io/private_file.h"
#include "runtime/socket.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRoot = "ca";
constexpr const char* kForNodes = "nodes";
constexpr int kAuthorityDays = 20 * 365;
constexpr int kNodeDays = 2 * 365;
constexpr long kClockSkewSeconds = 24 * 60 * 60;
constexpr int kSerialBits = 127;

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

struct Holder {
  Key key;
  Certificate certificate;
};

void require(bool worked, std::string_view action) {
  if (!worked) {
    throw std::runtime_error(fmt::format("cannot {}", action));
  }
}

// With no issuer, it signs itself.
Holder make_holder(const std::string& name, int days, const Extensions& extensions,
                   const Holder* issuer) {
  Holder made{{EVP_EC_gen("P-256"), &EVP_PKEY_free}, {X509_new(), &X509_free}};
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> serial(BN_new(), &BN_free);
  require(made.key && made.certificate && serial, "make a key");
  const Holder& signer = issuer != nullptr ? *issuer : made;
  X509* certificate = made.certificate.get();
  require(X509_set_version(certificate, X509_VERSION_3) &&
              BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
              BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
              X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewSeconds) &&
              X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) &&
              X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                         reinterpret_cast<const unsigned char*>(name.c_str()),
                                         std::min<int>(name.size(), ub_common_name), -1, 0) &&
              X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) &&
              X509_set_pubkey(certificate, made.key.get()),
          "make a certificate for " + name);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), &X509_EXTENSION_free);
    require(extension && X509_add_ext(certificate, extension.get(), -1),
            fmt::format("put \"{}\" in a certificate", value));
  }
  require(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0, "sign a certificate");
  return made;
}

template <typename Write>
void write_pem(const fs::path& file, Write write) {
  const Bio bio(BIO_new(BIO_s_mem()), &BIO_free);
  require(bio && write(bio.get()), "write " + file.string());
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(bio.get(), &text);
  io::write_private_file(file, {text, size});
}

// Leaves out any that is null.
void write_certificates(const std::vector<const Holder*>& chain, const fs::path& file) {
  write_pem(file, [&](BIO* to) {
    return std::ranges::all_of(chain, [&](const Holder* holder) {
      return holder == nullptr || PEM_write_bio_X509(to, holder->certificate.get()) != 0;
    });
  });
}

void write_key(const Holder& holder, const fs::path& file) {
  write_pem(file, [&](BIO* to) {
    return PEM_write_bio_PrivateKey(to, holder.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Holder make_authority(const fs::path& folder, const std::string& stem, const Holder* above) {
  Holder made = make_holder(
      fmt::format("Baton {} {}", above != nullptr ? "nodes" : "authority", random_hex(4)),
      kAuthorityDays,
      {{NID_basic_constraints,
        fmt::format("critical,CA:TRUE,pathlen:{}", above != nullptr ? 0 : 1)},
       {NID_key_usage, "critical,keyCertSign,cRLSign"},
       {NID_subject_key_identifier, "hash"},
       {NID_authority_key_identifier, "keyid"}},
      above);
  write_key(made, folder / (stem + ".key"));
  write_certificates({&made}, folder / (stem + ".crt"));
  return made;
}

Holder read_authority(const fs::path& folder, const std::string& stem) {
  const fs::path key_file = folder / (stem + ".key");
  const fs::path certificate_file = folder / (stem + ".crt");
  for (const fs::path& file : {certificate_file, key_file}) {
    if (!fs::exists(file)) {
      throw std::runtime_error(fmt::format(
          "{} is missing. Put it back: the nodes trust only that authority", file.string()));
    }
  }
  const Bio key(BIO_new_file(key_file.c_str(), "r"), &BIO_free);
  const Bio certificate(BIO_new_file(certificate_file.c_str(), "r"), &BIO_free);
  const std::string action =
      fmt::format("read {0}.crt and its {0}.key in {1}", stem, folder.string());
  require(key && certificate, action);
  Holder found{{PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, nullptr), &EVP_PKEY_free},
               {PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr), &X509_free}};
  require(found.key && found.certificate &&
              X509_check_private_key(found.certificate.get(), found.key.get()),
          action);
  return found;
}

struct Authority {
  Holder root;
  std::optional<Holder> for_nodes;
};

Authority read_authorities(const fs::path& folder) {
  Authority found{read_authority(folder, kRoot), std::nullopt};
  if (X509_get_pathlen(found.root.certificate.get()) == 1) {
    found.for_nodes = read_authority(folder, kForNodes);
  }
  return found;
}

// etcd checks a caller's address too, and a call to any loopback address comes from 127.0.0.1.
std::string names_of(const std::string& host) {
  return (is_ip_address(host) ? "IP:" : "DNS:") + host +
         (runtime::Address{host}.is_loopback() ? ",IP:127.0.0.1,DNS:localhost" : "");
}

}  // namespace

bool is_ip_address(const std::string& host) {
  in6_addr number{};
  return inet_pton(AF_INET, host.c_str(), &number) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &number) == 1;
}

void copy_authority(const fs::path& from, const fs::path& to) {
  require_authority(from);
  make_private_folder(to);
  for (const std::string stem : {kRoot, kForNodes}) {
    for (const std::string& file : {stem + ".crt", stem + ".key"}) {
      if (fs::exists(from / file)) {
        fs::copy_file(from / file, to / file, fs::copy_options::overwrite_existing);
      }
    }
  }
}

void require_authority(const fs::path& folder) { read_authorities(folder); }

void issue_certificate(const fs::path& authority_folder, const std::string& host,
                       const fs::path& folder, Trusts trusts) {
  if (!fs::exists(authority_folder / kIssuedFiles.authority) &&
      !fs::exists(authority_folder / fs::path(kRoot).concat(".key"))) {
    const Holder root = make_authority(authority_folder, kRoot, nullptr);
    const Holder below = make_authority(authority_folder, kForNodes, &root);
    // With both, the one file verifies a node's certificate even where no chain is sent.
    write_certificates({&root, &below}, authority_folder / kIssuedFiles.authority);
  }
  const auto [root, for_nodes] = read_authorities(authority_folder);
  const Holder& signer = for_nodes ? *for_nodes : root;
  const Holder node = make_holder(host, kNodeDays,
                                  {{NID_basic_constraints, "critical,CA:FALSE"},
                                   {NID_key_usage, "critical,digitalSignature"},
                                   {NID_ext_key_usage, "serverAuth,clientAuth"},
                                   {NID_subject_key_identifier, "hash"},
                                   {NID_authority_key_identifier, "keyid"},
                                   {NID_subject_alt_name, names_of(host)}},
                                  &signer);
  write_key(node, folder / kIssuedFiles.key);
  write_certificates({&node, for_nodes ? &signer : nullptr}, folder / kIssuedFiles.certificate);
  write_certificates({trusts == Trusts::kOnlyNodes ? &signer : &root},
                     folder / kIssuedFiles.authority);
}

}  // namespace baton::cli
