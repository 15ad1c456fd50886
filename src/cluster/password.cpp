#include "cluster/password.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/sealed.h"

namespace baton::cluster {
namespace {

std::string seal_password(const std::string& key, const Password& password) {
  std::string bytes;
  ByteWriter(bytes).varint(password.number).bytes(password.verifier);
  return absl::Base64Escape(seal(key, bytes));
}

// Whatever was not sealed with this key counts as nothing.
Password unseal_password(const std::string& key, const std::string& text) {
  std::string sealed;
  absl::Base64Unescape(text, &sealed);
  const std::optional<std::string> bytes = unseal(key, sealed);
  if (!bytes) {
    return {};
  }
  ByteReader in(*bytes);
  return {.number = in.varint(), .verifier = std::string(in.rest())};
}

}  // namespace

SharedPassword::SharedPassword(std::string configured, const replication::Secret& secret,
                               Memory& memory)
    : configured_(std::move(configured)),
      key_(hmac_sha256(secret.text, "the first superuser's password")),
      memory_(memory),
      current_(memory.at_start().password),
      changed_(current_.number != 0 && memory.at_start().configured != configured_) {}

std::optional<std::string> SharedPassword::reconcile(const std::string& sealed) {
  const Password in_etcd = unseal_password(key_, sealed);
  Password newest = std::max(current_, in_etcd);
  if (std::exchange(changed_, false) || newest.number == 0) {
    newest = {.number = newest.number + 1, .verifier = configured_};
  }
  if (newest.verifier != current_.verifier && newest.verifier != configured_) {
    spdlog::info("the first superuser's password is now the one that another node was given");
  }
  current_ = std::move(newest);
  memory_.keep(current_, configured_);
  return current_ == in_etcd ? std::nullopt : std::optional(seal_password(key_, current_));
}

}  // namespace baton::cluster
