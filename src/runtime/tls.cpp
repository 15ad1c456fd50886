#include "runtime/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/crypto.h"
#include "base/error.h"
#include "runtime/socket.h"

namespace baton::runtime {
namespace {

using SslContext = std::shared_ptr<SSL_CTX>;

constexpr std::string_view kSharedKeyName = "baton peer key";
constexpr std::size_t kRecordOverheadBytes = 32;
// libpq may have room for no more. The rest of a longer record would stay in its TLS library, while
// a program that polls the socket waited for it.
constexpr std::size_t kClientRecordBytes = 8 << 10;

const unsigned char* as_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Empties this thread's queue of errors, so that they are not blamed on another connection.
std::string take_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  const char* reason =
      ERR_SYSTEM_ERROR(code) ? std::strerror(ERR_GET_REASON(code)) : ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

NetworkError tls_failure() { return NetworkError("TLS failed: " + take_error(), EPROTO); }

// An idle connection keeps no record buffers. Sessions are never resumed.
SslContext new_context(int oldest_version) {
  SslContext context(SSL_CTX_new(TLS_method()), &SSL_CTX_free);
  CHECK(context != nullptr, "cannot set up TLS");
  SSL_CTX_set_min_proto_version(context.get(), oldest_version);
  SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context.get(),
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

void require(bool worked, const std::filesystem::path& file) {
  if (!worked) {
    throw SqlError(sqlstate::kConfigFileError, "cannot use {} for TLS: {}", file.string(),
                   take_error());
  }
}

SslContext load_identity(const TlsFiles& files) {
  SslContext context = new_context(TLS1_2_VERSION);
  SSL_CTX_set_max_send_fragment(context.get(), kClientRecordBytes);
  // Without this, a key with a passphrase would make the node ask at the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  require(SSL_CTX_use_certificate_chain_file(context.get(), files.certificate.c_str()) == 1,
          files.certificate);
  require(SSL_CTX_use_PrivateKey_file(context.get(), files.key.c_str(), SSL_FILETYPE_PEM) == 1 &&
              SSL_CTX_check_private_key(context.get()) == 1,
          files.key);
  return context;
}

// The files are renewed one at a time, and do not fit each other in between.
SslContext load_for_calls(const TlsFiles& files) {
  static std::mutex mutex;
  static auto& last_usable = *new std::map<std::array<std::filesystem::path, 3>, SslContext>;
  const std::array names{files.certificate, files.key, files.authority};
  try {
    const SslContext context = load_identity(files);
    require(SSL_CTX_load_verify_file(context.get(), files.authority.c_str()) == 1, files.authority);
    const std::scoped_lock lock(mutex);
    return last_usable[names] = context;
  } catch (const SqlError&) {
    const std::scoped_lock lock(mutex);
    if (!last_usable.contains(names)) {
      throw;
    }
    return last_usable.at(names);
  }
}

}  // namespace

// OpenSSL calls these with the session's mutex held.
struct TlsSession::Callbacks {
  static TlsSession& owner(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* into, std::size_t size, std::size_t* count) {
    TlsSession& session = owner(bio);
    *count = session.input_.copy(into, size, session.consumed_);
    session.consumed_ += *count;
    if (session.consumed_ == session.input_.size()) {
      std::string().swap(session.input_);
      session.consumed_ = 0;
    }
    BIO_clear_retry_flags(bio);
    if (*count == 0) {
      BIO_set_retry_read(bio);
    }
    return *count == 0 ? 0 : 1;
  }

  static int write(BIO* bio, const char* bytes, std::size_t size, std::size_t* count) {
    owner(bio).output_.append(bytes, size);
    *count = size;
    return 1;
  }

  static BIO* new_bio(TlsSession& session) {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "baton");
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(
          made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
      return made;
    }();
    BIO* bio = BIO_new(method);
    CHECK(bio != nullptr, "cannot set up TLS");
    BIO_set_data(bio, &session);
    BIO_set_init(bio, 1);
    return bio;
  }

  static SSL_SESSION* shared_key(SSL* ssl) {
    constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
    const std::string& key = owner(SSL_get_rbio(ssl)).shared_key_;
    SSL_SESSION* session = SSL_SESSION_new();
    CHECK(session != nullptr && SSL_SESSION_set1_master_key(session, as_bytes(key), key.size()) &&
              SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) &&
              SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION),
          "cannot set up TLS");
    return session;
  }

  static SslContext shared_key_context() {
    SslContext context = new_context(TLS1_3_VERSION);
    SSL_CTX_set_psk_use_session_callback(
        context.get(), [](SSL* ssl, const EVP_MD*, const unsigned char** name, std::size_t* size,
                          SSL_SESSION** session) {
          *name = as_bytes(kSharedKeyName);
          *size = kSharedKeyName.size();
          *session = shared_key(ssl);
          return 1;
        });
    SSL_CTX_set_psk_find_session_callback(
        context.get(), [](SSL* ssl, const unsigned char*, std::size_t, SSL_SESSION** session) {
          *session = shared_key(ssl);
          return 1;
        });
    return context;
  }
};

TlsSession::TlsSession(SSL_CTX& context, Role role) : ssl_(SSL_new(&context), &SSL_free) {
  CHECK(ssl_ != nullptr, "cannot set up TLS");
  BIO* bio = Callbacks::new_bio(*this);
  SSL_set_bio(ssl_.get(), bio, bio);
  role == Role::kServer ? SSL_set_accept_state(ssl_.get()) : SSL_set_connect_state(ssl_.get());
}

TlsSession::~TlsSession() = default;

std::unique_ptr<TlsSession> TlsSession::with_shared_secret(Role role, std::string_view secret) {
  static const SslContext context = Callbacks::shared_key_context();
  auto session = std::make_unique<TlsSession>(*context, role);
  session->shared_key_ = hmac_sha256(secret, kSharedKeyName);
  // A server may ignore the key and show a certificate instead. We trust no authority, so it fails.
  if (role == Role::kClient) {
    SSL_set_verify(session->ssl_.get(), SSL_VERIFY_PEER, nullptr);
  }
  return session;
}

std::unique_ptr<TlsSession> TlsSession::with_server(const std::string& host,
                                                    const TlsFiles& files) {
  const SslContext context = load_for_calls(files);
  auto session = std::make_unique<TlsSession>(*context, Role::kClient);
  SSL* ssl = session->ssl_.get();
  SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
  const bool is_number = X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) == 1;
  if (!is_number &&
      (SSL_set1_host(ssl, host.c_str()) != 1 || SSL_set_tlsext_host_name(ssl, host.c_str()) != 1)) {
    throw tls_failure();
  }
  return session;
}

void TlsSession::put_input(std::string_view encrypted) {
  const std::scoped_lock lock(mutex_);
  input_.append(encrypted);
}

std::string TlsSession::take_output() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(output_, {});
}

bool TlsSession::advance_handshake() {
  const std::scoped_lock lock(mutex_);
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    throw tls_failure();
  }
  return result == 1;
}

// Takes as many records as fit, so that a caller's batches are as large as without TLS.
std::optional<std::size_t> TlsSession::decrypt(std::span<char> into) {
  const std::scoped_lock lock(mutex_);
  std::size_t total = 0;
  while (total < into.size() && (!input_.empty() || SSL_pending(ssl_.get()) > 0)) {
    std::size_t count = 0;
    if (SSL_read_ex(ssl_.get(), &into[total], into.size() - total, &count) != 1) {
      const int why = SSL_get_error(ssl_.get(), 0);
      if (why != SSL_ERROR_WANT_READ && why != SSL_ERROR_ZERO_RETURN) {
        throw tls_failure();
      }
      break;
    }
    total += count;
  }
  const bool ended = (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
  return total != 0 || ended ? std::optional(total) : std::nullopt;
}

std::string TlsSession::encrypt(std::string_view plain) {
  const std::scoped_lock lock(mutex_);
  output_.reserve(plain.size() + kRecordOverheadBytes * (plain.size() / kClientRecordBytes + 1));
  std::size_t count = 0;
  if (SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &count) != 1) {
    throw tls_failure();
  }
  return std::exchange(output_, {});
}

// After a failure the output is the alert that says why.
std::string TlsSession::close() {
  const std::scoped_lock lock(mutex_);
  if (SSL_is_init_finished(ssl_.get()) == 1) {
    SSL_shutdown(ssl_.get());
    ERR_clear_error();
  }
  return std::exchange(output_, {});
}

std::string TlsSession::certificate_hash() const {
  const std::scoped_lock lock(mutex_);
  X509* certificate = SSL_get_certificate(ssl_.get());
  int kind = NID_undef;
  X509_get_signature_info(certificate, &kind, nullptr, nullptr, nullptr);
  const EVP_MD* digest =
      kind == NID_md5 || kind == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(kind);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned length = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash.data(), &length) != 1) {
    ERR_clear_error();
    return "";
  }
  return {hash.begin(), hash.begin() + length};
}

TlsIdentity::TlsIdentity(TlsFiles files)
    : files_(std::move(files)), context_(load_identity(files_)) {}

void TlsIdentity::reload() {
  SslContext fresh = load_identity(files_);
  const std::scoped_lock lock(mutex_);
  context_.swap(fresh);
}

SslContext TlsIdentity::context() const {
  const std::scoped_lock lock(mutex_);
  return context_;
}

std::unique_ptr<TlsSession> TlsIdentity::new_session() const {
  return std::make_unique<TlsSession>(*context(), TlsSession::Role::kServer);
}

std::time_t TlsIdentity::expiry() const {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context().get())), &end);
  return timegm(&end);
}

}  // namespace baton::runtime
