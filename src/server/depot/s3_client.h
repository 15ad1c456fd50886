// Signed requests to one bucket of an S3-compatible store, with retries. Thread-safe.
//
// A request may take effect after it has been given up, and more than once unless it forbids that.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "base/thread_mutex.h"
#include "server/depot/place.h"

namespace baton::server {

struct S3Request {
  const char* method = "GET";
  std::string key;  // Empty for the bucket itself.
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  std::string_view body;
  std::vector<std::string> expected_errors;  // Codes that the caller wants back, such as NoSuchKey.
  bool may_repeat = true;                    // Otherwise it is sent at most once.
  bool is_headway = true;
};

// What failed in a way that should have passed, but did not. Throttling never ends in this.
struct S3KeepsFailing : SqlError {
  explicit S3KeepsFailing(SqlError error) : SqlError(std::move(error)) {}
};

struct S3Response {
  long status = 0;
  std::string error;                           // Its code, or empty for a success.
  std::map<std::string, std::string> headers;  // By their names in lower case.
  std::string body;
};

class S3Client {
 public:
  // Throws SqlError (F0000) unless the place says all that is needed. Sends nothing.
  S3Client(const Place& place, std::stop_token stop);

  // The key of a name in the place, and that key's URL as the user would write it.
  std::string key_of(const std::string& name) const { return prefix_ + name; }
  std::string describe(const std::string& key) const;

  // Throws SqlError (58030) for any error that is not expected, once retries have not helped. A
  // read that has used up its tries gets only one from then on, until it works. Throttling uses up
  // no tries, and is waited out for minutes.
  S3Response send(const S3Request& request);
  std::uint64_t progress() const { return progress_; }
  std::uint64_t headway() const { return headway_; }

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;
  struct Attempt {
    S3Response response;
    std::string problem;  // Empty for a success.
    bool may_pass = false;
  };

  // What the attempts at one request have come to.
  struct Effort {
    std::int64_t furthest = 0;   // The most bytes that any has moved.
    bool was_throttled = false;  // Going as far again is then no progress.
  };

  Attempt attempt(const S3Request& request, Effort& effort);
  void pause_for(Duration longest) const;
  std::string url_of(const S3Request& request) const;
  Handle take_handle();
  int attempts_for(const S3Request& request);
  void note_outcome(const S3Request& request, bool keeps_failing);

  S3Access access_;
  std::string bucket_;
  std::string prefix_;  // Empty, or with a slash at its end.
  bool is_on_loopback_ = false;
  std::stop_token stop_;
  std::atomic<std::uint64_t> progress_ = 0;
  std::atomic<std::uint64_t> headway_ = 0;
  // Set when throttling has outlasted a request, so that those after it do not each wait as long.
  std::atomic<bool> is_out_of_patience_ = false;
  ThreadMutex mutex_;
  std::vector<Handle> idle_ GUARDED_BY_LOCK(mutex_);  // Each keeps its connection open.
  std::set<std::string> unreadable_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::server
