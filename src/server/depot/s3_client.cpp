#include "server/depot/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <pugixml.hpp>
#include <random>

#include "base/check.h"
#include "base/crypto.h"
#include "runtime/socket.h"

namespace baton::server {
namespace {

// The pauses between them double, and come to between 6 and 13 s.
constexpr int kS3Attempts = 8;
constexpr std::chrono::milliseconds kFirstS3Pause{100};
constexpr long kConnectSeconds = 10;
constexpr long kSilentSeconds = 30;
constexpr std::size_t kLongestPrefix = 900;  // A key has at most 1,024 bytes.

void require_s3(bool holds, const Place& place, std::string_view need) {
  if (!holds) {
    throw SqlError(sqlstate::kConfigFileError, "the URL {} needs {}", place.location, need);
  }
}

std::string percent_encode(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  CHECK(encoded != nullptr, "libcurl failed");
  return encoded.get();
}

std::size_t take_body(char* bytes, std::size_t /*one*/, std::size_t count, void* response) {
  static_cast<S3Response*>(response)->body.append(bytes, count);
  return count;
}

std::size_t take_header(char* bytes, std::size_t /*one*/, std::size_t count, void* response) {
  const std::pair<std::string, std::string> header =
      absl::StrSplit(std::string(bytes, count), absl::MaxSplits(':', 1));
  static_cast<S3Response*>(response)->headers[absl::AsciiStrToLower(header.first)] =
      std::string(absl::StripAsciiWhitespace(header.second));
  return count;
}

int abort_if_stopped(void* stop, curl_off_t /*unused*/, curl_off_t /*unused*/,
                     curl_off_t /*unused*/, curl_off_t /*unused*/) {
  return static_cast<std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

bool may_pass(CURLcode code) {
  return code != CURLE_ABORTED_BY_CALLBACK && code != CURLE_PEER_FAILED_VERIFICATION &&
         code != CURLE_SSL_CACERT_BADFILE && code != CURLE_URL_MALFORMAT;
}

bool may_pass(const S3Response& response) {
  return (response.status >= 500 && response.status != 501) || response.status == 429 ||
         response.status == 200 || response.error == "RequestTimeout" ||
         response.error == "ConditionalRequestConflict";
}

}  // namespace

S3Client::S3Client(const Place& place, std::stop_token stop)
    : access_(place.s3), stop_(std::move(stop)) {
  std::string path;
  require_s3(RE2::FullMatch(place.location, R"(s3://([A-Za-z0-9][\w.-]*)(/.*)?)", &bucket_, &path),
             place, "the name of a bucket");
  const std::vector<std::string> steps = absl::StrSplit(path, '/', absl::SkipEmpty());
  for (const std::string& step : steps) {
    require_s3(step != "." && step != "..", place, "a prefix without . or ..");
    prefix_ += step + "/";
  }
  require_s3(prefix_.size() <= kLongestPrefix, place, "a prefix of at most 900 bytes");
  std::string scheme;
  std::string host;
  require_s3(
      RE2::FullMatch(access_.endpoint, R"((https?)://\[?([\w.-]+|[\da-fA-F:]+)\]?(?::\d+)?/?)",
                     &scheme, &host),
      place,
      "the store's address, such as https://HOST:PORT, in AWS_ENDPOINT_URL or in a node's "
      "s3.endpoint");
  access_.endpoint = std::string(absl::StripSuffix(access_.endpoint, "/"));
  require_s3(!access_.access_key.empty() && !access_.secret_key.empty(), place,
             "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a node's s3.access_key and "
             "s3.secret_key");
  require_s3(RE2::FullMatch(access_.region, R"([\w-]+)"), place, "a region such as us-east-1");
  require_s3(
      RE2::FullMatch(access_.access_key + access_.secret_key + access_.session_token, "[!-~]+"),
      place, "credentials without spaces or line ends");
  require_s3(scheme == "https" || !place.key.empty() || runtime::Address{host}.is_loopback(), place,
             "an https endpoint or a key, since nothing leaves the machine unencrypted");
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  CHECK(started == CURLE_OK, "libcurl failed");
}

std::string S3Client::describe(const std::string& key) const {
  return std::string(absl::StripSuffix(fmt::format("s3://{}/{}", bucket_, key), "/"));
}

// libcurl signs it as it is, so it must be in the canonical form: encoded, and sorted.
std::string S3Client::url_of(const S3Request& request) const {
  std::string url = fmt::format("{}/{}", access_.endpoint, bucket_);
  const std::vector<std::string> steps = absl::StrSplit(request.key, '/', absl::SkipEmpty());
  for (const std::string& step : steps) {
    url += "/" + percent_encode(step);
  }
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, percent_encode(value));
  }
  return url;
}

S3Client::Handle S3Client::take_handle() {
  const std::scoped_lock lock(mutex_);
  if (idle_.empty()) {
    idle_.emplace_back(curl_easy_init(), curl_easy_cleanup);
    CHECK(idle_.back() != nullptr, "libcurl failed");
  }
  Handle handle = std::move(idle_.back());
  idle_.pop_back();
  return handle;
}

S3Client::Attempt S3Client::attempt(const S3Request& request) {
  std::vector<std::string> lines = request.headers;
  // The store refuses a body that does not match this.
  lines.push_back("x-amz-content-sha256: " + absl::BytesToHexString(sha256(request.body)));
  if (!access_.session_token.empty()) {
    lines.push_back("x-amz-security-token: " + access_.session_token);
  }
  const std::string_view method = request.method;
  const bool has_body = method == "PUT" || method == "POST";
  if (has_body) {
    lines.emplace_back("Content-Type: application/octet-stream");
  }
  curl_slist* headers = nullptr;
  for (const std::string& line : lines) {
    headers = curl_slist_append(headers, line.c_str());
  }
  Handle handle = take_handle();
  const absl::Cleanup gives_back = [&] {
    curl_easy_reset(handle.get());
    curl_slist_free_all(headers);
    const std::scoped_lock lock(mutex_);
    idle_.push_back(std::move(handle));
  };
  const auto set = [&](CURLoption option, auto value) {
    CHECK(curl_easy_setopt(handle.get(), option, value) == CURLE_OK, "libcurl lacks an option");
  };
  Attempt result;
  S3Response& response = result.response;
  std::array<char, CURL_ERROR_SIZE> reason{};
  set(CURLOPT_URL, url_of(request).c_str());
  set(CURLOPT_CUSTOMREQUEST, request.method);
  set(CURLOPT_HTTPHEADER, headers);
  if (has_body) {
    set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  }
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", access_.region).c_str());
  set(CURLOPT_USERNAME, access_.access_key.c_str());
  set(CURLOPT_PASSWORD, access_.secret_key.c_str());
  if (!access_.authority.empty()) {
    set(CURLOPT_CAINFO, access_.authority.c_str());
  }
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set(CURLOPT_LOW_SPEED_TIME, kSilentSeconds);
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, abort_if_stopped);
  set(CURLOPT_XFERINFODATA, &stop_);
  set(CURLOPT_WRITEFUNCTION, take_body);
  set(CURLOPT_WRITEDATA, &response);
  set(CURLOPT_HEADERFUNCTION, take_header);
  set(CURLOPT_HEADERDATA, &response);
  set(CURLOPT_ERRORBUFFER, reason.data());
  if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
    result.problem = reason.front() != 0 ? reason.data() : curl_easy_strerror(code);
    result.may_pass = may_pass(code);
    return result;
  }
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
  // The end of an upload in parts can fail after its status has said 200.
  if (response.status / 100 != 2 || method == "POST") {
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    const pugi::xml_node error = document.child("Error");
    if (response.status / 100 != 2 || !error.empty()) {
      response.error = error.child("Code").text().as_string("an error");
      result.problem = fmt::format("the store answered {} ({}). {}", response.error,
                                   response.status, error.child_value("Message"));
      result.may_pass = may_pass(response);
    }
  }
  return result;
}

S3Response S3Client::send(const S3Request& request) {
  thread_local std::minstd_rand jitter(std::random_device{}());
  auto pause = kFirstS3Pause;
  for (int attempts = 1;; ++attempts, pause *= 2) {
    Attempt done = attempt(request);
    if (done.problem.empty() || std::ranges::count(request.expected_errors, done.response.error)) {
      ++answers_;
      return std::move(done.response);
    }
    if (!done.may_pass || attempts == kS3Attempts || stop_.stop_requested()) {
      throw SqlError(sqlstate::kIoError, "cannot {} {}: {}", request.method,
                     describe(request.key.empty() ? prefix_ : request.key), done.problem);
    }
    std::mutex unused;
    std::unique_lock lock(unused);
    std::condition_variable_any().wait_for(lock, stop_,
                                           pause * std::uniform_real_distribution(0.5, 1.0)(jitter),
                                           [] { return false; });
  }
}

}  // namespace baton::server
