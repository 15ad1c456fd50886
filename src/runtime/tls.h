// TLS as a translation between plain and encrypted bytes, with no I/O of its own. Socket moves the
// encrypted bytes. Failures throw NetworkError.
#pragma once

#include <cstddef>
#include <ctime>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>

struct ssl_st;
struct ssl_ctx_st;

namespace baton::runtime {

// All in PEM form.
struct TlsFiles {
  std::filesystem::path certificate;  // This node's, followed by any intermediate ones.
  std::filesystem::path key;
  std::filesystem::path authority;  // What a server that this node calls must be signed by.
};

// One end of one connection. Thread-safe, and never waits.
class TlsSession {
 public:
  enum class Role : bool { kClient, kServer };

  // TLS 1.3 between two ends that have no certificates, and instead both know `secret`. The keys
  // are fresh, so a secret that leaks later does not open recorded traffic.
  static std::unique_ptr<TlsSession> with_shared_secret(Role role, std::string_view secret);
  // A client that shows its own certificate, and wants one for `host` by the authority. It reads
  // the files each time, or else keeps the last that worked. With none it throws SqlError (F0000).
  static std::unique_ptr<TlsSession> with_server(const std::string& host, const TlsFiles& files);

  TlsSession(ssl_ctx_st& context, Role role);
  ~TlsSession();

  // What has come from the network, and what is to go to it.
  void put_input(std::string_view encrypted);
  std::string take_output();

  // Returns false if it needs more input.
  bool advance_handshake();
  // Returns nothing if it needs more input, and zero if the peer has ended the stream.
  std::optional<std::size_t> decrypt(std::span<char> into);
  // These two return the output.
  std::string encrypt(std::string_view plain);
  std::string close();

  // The hash of our certificate that RFC 5929 calls tls-server-end-point, or empty if its kind of
  // signature defines none.
  std::string certificate_hash() const;

 private:
  struct Callbacks;

  mutable std::mutex mutex_;
  std::string input_;
  std::size_t consumed_ = 0;
  std::string output_;
  std::string shared_key_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

// A server's certificate and key, for TLS 1.2 and 1.3. Thread-safe.
class TlsIdentity {
 public:
  // Throws SqlError (F0000), naming the file, if the two cannot be used.
  explicit TlsIdentity(TlsFiles files);

  // Reads the files again, for connections to come. If it throws, the old ones stay in use.
  void reload();

  std::unique_ptr<TlsSession> new_session() const;
  std::time_t expiry() const;

 private:
  std::shared_ptr<ssl_ctx_st> context() const;

  const TlsFiles files_;
  mutable std::mutex mutex_;
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace baton::runtime
