#include "server/depot/bucket_lock.h"

#include <curl/curl.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <thread>

#include "base/crypto.h"

namespace baton::server {
namespace {

constexpr std::chrono::seconds kLockRenewal{5};
constexpr std::time_t kLockLapseSeconds = 30;
constexpr std::string_view kFreeLock = "free\n";

class BucketLock final : public Depot::Lock {
 public:
  BucketLock(S3Client& client, std::string key) : client_(client), key_(std::move(key)) {}

  ~BucketLock() override {
    if (!renewer_.joinable()) {
      return;
    }
    renewer_ = {};
    try {
      release();
    } catch (const SqlError& error) {
      spdlog::debug("a lock is left to lapse: {}", error.message);
    }
  }

  bool take() {
    S3Response found = fetch();
    const auto time_in = [&](const char* header) {
      return curl_getdate(found.headers[header].c_str(), nullptr);
    };
    if (found.error.empty() && found.body != kFreeLock &&
        time_in("date") - time_in("last-modified") <= kLockLapseSeconds) {
      return false;
    }
    if (!replace(found)) {
      return false;
    }
    renewer_ = std::jthread([this](const std::stop_token& stop) { keep_renewing(stop); });
    return true;
  }

  void confirm() override {
    if (!renew()) {
      throw SqlError(sqlstate::kObjectInUse, "{} has lapsed, and another has taken it",
                     client_.describe(key_));
    }
  }

 private:
  S3Response fetch() {
    return client_.send({.key = key_, .expected_errors = {"NoSuchKey"}, .is_headway = false});
  }
  bool is_ours(const S3Response& found) const {
    return found.error.empty() && found.body.starts_with(holder_);
  }

  // A refusal may be the answer to a repeat of our own request.
  bool replace(S3Response& found) {
    const std::string body = fmt::format("{} {}\n", holder_, ++writes_);
    return overwrite(found, body) || is_ours(fetch());
  }

  bool overwrite(S3Response& found, std::string_view body) {
    return client_
        .send({.method = "PUT",
               .key = key_,
               .headers = {unless_changed(found)},
               .body = body,
               .expected_errors = {"PreconditionFailed", "NoSuchKey"},
               .is_headway = false})
        .error.empty();
  }

  static std::string unless_changed(S3Response& found) {
    return found.error.empty() ? "If-Match: " + found.headers["etag"] : "If-None-Match: *";
  }

  // Not every store honours the condition of a DELETE, so a repeat could remove the next holder's
  // lock. A write can be repeated safely.
  void release() {
    if (!renew()) {  // So that it is still ours a moment later.
      return;
    }
    S3Response found = fetch();
    if (!is_ours(found)) {
      return;
    }
    try {
      client_.send({.method = "DELETE",
                    .key = key_,
                    .headers = {unless_changed(found)},
                    .may_repeat = false});
    } catch (const SqlError&) {
      overwrite(found, kFreeLock);
    }
  }

  bool renew() {
    const std::scoped_lock lock(renewing_);
    S3Response found = fetch();
    return is_ours(found) && replace(found);
  }

  void keep_renewing(const std::stop_token& stop) {
    std::mutex unused;
    std::unique_lock lock(unused);
    std::condition_variable_any timer;
    while (!timer.wait_for(lock, stop, kLockRenewal, [&] { return stop.stop_requested(); })) {
      try {
        renew();
      } catch (const SqlError& error) {
        spdlog::debug("a lock was not renewed: {}", error.message);
      }
    }
  }

  S3Client& client_;
  const std::string key_;
  const std::string holder_ = random_hex(16);
  std::mutex renewing_;
  std::uint64_t writes_ = 0;  // Makes each version differ.
  std::jthread renewer_;
};

}  // namespace

std::unique_ptr<Depot::Lock> try_bucket_lock(S3Client& client, const std::string& key) {
  auto lock = std::make_unique<BucketLock>(client, key);
  return lock->take() ? std::move(lock) : nullptr;
}

}  // namespace baton::server
