#include "cluster/etcd/password.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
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
  ByteWriter(bytes).varint(password.number).sized(password.verifier).bytes(password.retired);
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
  return {.number = in.varint(),
          .verifier = std::string(in.sized()),
          .retired = std::string(in.rest())};
}

// With no key, since the list outlives a change of the cluster's secret.
std::string digest_of(const std::string& verifier) {
  return absl::BytesToHexString(sha256(verifier).substr(0, 8)) + ' ';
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
  const bool differs = std::exchange(changed_, false) && newest.verifier != configured_;
  // The folder has missed nothing, and the settings that it last had are the ones in force.
  const bool is_undoing = newest == current_ && newest.verifier == memory_.at_start().configured;
  if (differs && !is_undoing && absl::StrContains(newest.retired, digest_of(configured_))) {
    spdlog::warn("password_verifier is one that the cluster has replaced, so it is not used");
  } else if (differs || newest.number == 0) {
    newest = {.number = newest.number + 1,
              .verifier = configured_,
              .retired = newest.retired + digest_of(newest.verifier)};
  }
  if (newest.verifier != current_.verifier && newest.verifier != configured_) {
    spdlog::info("the first superuser's password is now the one that another node was given");
  }
  current_ = std::move(newest);
  memory_.keep(current_, configured_);
  return current_ == in_etcd ? std::nullopt : std::optional(seal_password(key_, current_));
}

std::string SharedPassword::sealed() const { return seal_password(key_, current_); }

}  // namespace baton::cluster
