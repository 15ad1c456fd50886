#include "server/depot/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <re2/re2.h>
#include <spdlog/spdlog.h>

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
constexpr Duration kFirstS3Pause = std::chrono::milliseconds(100);
constexpr Duration kLongestS3Pause = 64 * kFirstS3Pause;
constexpr Duration kThrottlingLimit = std::chrono::minutes(5);
constexpr long kConnectSeconds = 10;
constexpr Duration kS3SilenceLimit = std::chrono::seconds(30);
constexpr std::size_t kMostUnreadableKeys = 100;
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

// libcurl's own limit is a rate, but a store that is at work may send one byte in many seconds.
struct TransferWatch {
  bool is_silent() const { return Clock::now() > silent_at; }

  const std::stop_token& stop;
  absl::FunctionRef<void(std::int64_t)> note_moved;
  curl_off_t moved = 0;
  Deadline silent_at = after(kS3SilenceLimit);
};

int watch_transfer(void* state, curl_off_t /*to_receive*/, curl_off_t received,
                   curl_off_t /*to_send*/, curl_off_t sent) {
  TransferWatch& watch = *static_cast<TransferWatch*>(state);
  if (std::exchange(watch.moved, received + sent) != received + sent) {
    watch.silent_at = after(kS3SilenceLimit);
    watch.note_moved(watch.moved);
  }
  return watch.stop.stop_requested() || watch.is_silent() ? 1 : 0;
}

// Otherwise megabytes wait in the kernel, and a slow link seems silent while they drain.
int keep_little_unsent(void* /*unused*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  const int bytes = 128 << 10;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
  return CURL_SOCKOPT_OK;
}

// The end of an upload in parts, or one key of a bulk delete, can fail under a status of 200.
pugi::xml_node error_in(const pugi::xml_document& answer) {
  const pugi::xml_node of_a_key = answer.child("DeleteResult").find_child([](pugi::xml_node each) {
    return std::string_view(each.name()) == "Error" &&
           std::string_view(each.child_value("Code")) != "NoSuchKey";
  });
  return of_a_key.empty() ? answer.child("Error") : of_a_key;
}

bool may_pass(CURLcode code) {
  return code != CURLE_ABORTED_BY_CALLBACK && code != CURLE_PEER_FAILED_VERIFICATION &&
         code != CURLE_SSL_CACERT_BADFILE && code != CURLE_URL_MALFORMAT;
}

// That says nothing of the file. One key of a bulk delete has this code under a status of 200.
bool is_throttling(const S3Response& response) {
  return response.status == 503 || response.status == 429 || response.error == "SlowDown";
}

bool may_pass(const S3Response& response) {
  return (response.status >= 500 && response.status != 501) || response.status == 429 ||
         response.status == 408 || (response.status == 200 && response.error != "AccessDenied") ||
         response.error == "RequestTimeout" || response.error == "OperationAborted" ||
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
  is_on_loopback_ = runtime::Address{host}.is_loopback();
  require_s3(scheme == "https" || !place.key.empty() || is_on_loopback_, place,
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

S3Client::Attempt S3Client::attempt(const S3Request& request, Effort& effort) {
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
  if (is_on_loopback_) {
    set(CURLOPT_PROXY, "");  // Whatever the environment says, since a proxy is another machine.
  }
  set(CURLOPT_NOSIGNAL, 1L);
  // libcurl itself sends a request again if a connection that it has used before dies unanswered.
  set(CURLOPT_FRESH_CONNECT, request.may_repeat ? 0L : 1L);
  // With HTTP/2, libcurl keeps a connection that went silent, and every retry would use it.
  set(CURLOPT_HTTP_VERSION, std::int64_t{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
  set(CURLOPT_SOCKOPTFUNCTION, keep_little_unsent);
  const auto note_moved = [&](std::int64_t bytes) {
    const bool is_further = bytes > effort.furthest;
    effort.furthest = std::max(effort.furthest, bytes);
    progress_ += is_further || !effort.was_throttled ? 1 : 0;
    headway_ += is_further && request.is_headway ? 1 : 0;
  };
  TransferWatch watch{stop_, note_moved};
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, watch_transfer);
  set(CURLOPT_XFERINFODATA, &watch);
  set(CURLOPT_WRITEFUNCTION, take_body);
  set(CURLOPT_WRITEDATA, &response);
  set(CURLOPT_HEADERFUNCTION, take_header);
  set(CURLOPT_HEADERDATA, &response);
  set(CURLOPT_ERRORBUFFER, reason.data());
  if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
    result.problem = reason.front() != 0 ? reason.data() : curl_easy_strerror(code);
    result.problem = watch.is_silent() ? "the store went silent" : result.problem;
    result.may_pass = watch.is_silent() || may_pass(code);
    return result;
  }
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
  if (response.status / 100 != 2 || method == "POST") {
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    const pugi::xml_node error = error_in(document);
    if (response.status / 100 != 2 || !error.empty()) {
      response.error = error.child("Code").text().as_string("an error");
      result.problem = fmt::format("the store answered {} ({}). {}", response.error,
                                   response.status, error.child_value("Message"));
      result.may_pass = may_pass(response);
      if (const pugi::xml_node key = error.child("Key"); !key.empty() && request.key.empty()) {
        result.problem += fmt::format(" ({})", describe(key.child_value()));
      }
    }
  }
  progress_ += is_throttling(response) ? 0 : 1;
  return result;
}

int S3Client::attempts_for(const S3Request& request) {
  const std::scoped_lock lock(mutex_);
  const bool is_hopeless =
      std::string_view(request.method) == "GET" && unreadable_.contains(request.key);
  return request.may_repeat && !is_hopeless ? kS3Attempts : 1;
}

void S3Client::note_outcome(const S3Request& request, bool keeps_failing) {
  if (std::string_view(request.method) != "GET" || request.key.empty()) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (!keeps_failing) {
    unreadable_.erase(request.key);
  } else if (unreadable_.size() < kMostUnreadableKeys) {
    unreadable_.insert(request.key);
  }
}

void S3Client::pause_for(Duration longest) const {
  thread_local std::minstd_rand jitter(std::random_device{}());
  std::mutex unused;
  std::unique_lock lock(unused);
  std::condition_variable_any().wait_for(lock, stop_,
                                         longest * std::uniform_real_distribution(0.5, 1.0)(jitter),
                                         [] { return false; });
}

S3Response S3Client::send(const S3Request& request) {
  const Deadline patient_until = after(kThrottlingLimit);
  Effort effort;
  int left = attempts_for(request);
  for (Duration pause = kFirstS3Pause;; pause = std::min(2 * pause, kLongestS3Pause)) {
    Attempt done = attempt(request, effort);
    if (done.problem.empty() || std::ranges::count(request.expected_errors, done.response.error)) {
      note_outcome(request, false);
      is_out_of_patience_ = false;
      return std::move(done.response);
    }
    const SqlError error(sqlstate::kIoError, "cannot {} {}: {}", request.method,
                         describe(request.key.empty() ? prefix_ : request.key), done.problem);
    if (!done.may_pass || stop_.stop_requested()) {
      throw SqlError(error);
    }
    if (is_throttling(done.response)) {
      effort.was_throttled = true;
      if (Clock::now() > patient_until) {
        is_out_of_patience_ = true;
      }
      if (!request.may_repeat || (is_out_of_patience_ && pause == kLongestS3Pause)) {
        throw SqlError(error);
      }
      if (pause == kLongestS3Pause) {
        spdlog::warn("{}; waiting for the store", error.message);
      }
    } else if (--left == 0) {
      note_outcome(request, true);
      throw S3KeepsFailing(error);
    }
    pause_for(pause);
  }
}

}  // namespace baton::server
