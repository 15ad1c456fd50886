#include "blank_log.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"

namespace baton::probe {
namespace {

constexpr std::uint64_t kBlockBytes = 4096;
constexpr std::uint64_t kFileBytes = 256 << 20;

// Not zeros, which a virtual disk may skip.
const auto& filler() {
  alignas(kBlockBytes) static std::array<char, 1 << 20> bytes;
  static std::once_flag once;
  std::call_once(once, [] { bytes.fill('x'); });
  return bytes;
}

// As the threads that commits wait for do in Baton, where that is allowed.
void go_first() { setpriority(PRIO_PROCESS, 0, PRIO_MIN); }

}  // namespace

LogFile::LogFile(const std::string& folder)
    : fd_(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_DSYNC, 0600)) {
  CHECK(fd_ >= 0, "cannot make a file in {}", folder);
  sync_to(kFileBytes);
  end_ = 0;
}

void LogFile::sync_to(std::uint64_t end) {
  const std::uint64_t last = (end + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
  for (std::uint64_t at = std::exchange(end_, end) / kBlockBytes * kBlockBytes; at < last;) {
    const std::uint64_t offset = at % kFileBytes;
    const ssize_t written = pwrite(
        fd_, filler().data(), std::min({last - at, filler().size(), kFileBytes - offset}), offset);
    CHECK(written > 0, "cannot write the log");
    at += written;
  }
}

void vote(Link& primary, LogFile& file) {
  std::uint64_t end = 0;
  for (std::string bytes; primary.await_and_receive(bytes); bytes.clear()) {
    // One sync serves everything that has arrived.
    while (primary.is_readable() && primary.receive(bytes)) {
    }
    file.sync_to(end += bytes.size());
    std::array<char, sizeof end> position;
    store(position.data(), end);
    primary.send({position.data(), position.size()});
  }
}

BlankLog::BlankLog(LogFile& file, std::list<Link>& voters, std::chrono::microseconds spacing,
                   std::function<void()> saved_moved)
    : saved_moved_(std::move(saved_moved)) {
  std::thread([&, spacing] { write_batches(file, voters, spacing); }).detach();
  for (Link& voter : voters) {
    std::thread([&] { read_votes(voter); }).detach();
  }
}

std::uint64_t BlankLog::append(std::uint64_t bytes) {
  const std::uint64_t end = appended_ += bytes;
  appended_.notify_one();
  return end;
}

void BlankLog::write_batches(LogFile& file, std::list<Link>& voters,
                             std::chrono::microseconds spacing) {
  go_first();
  for (std::uint64_t end = 0;;) {
    appended_.wait(end);
    const auto began = std::chrono::steady_clock::now();
    const std::uint64_t bytes = std::min(appended_ - end, filler().size());
    for (Link& voter : voters) {
      voter.send({filler().data(), bytes});
    }
    file.sync_to(end += bytes);
    advance(synced_, end);
    std::this_thread::sleep_until(began + spacing);
  }
}

void BlankLog::read_votes(Link& voter) {
  go_first();
  for (std::string bytes; voter.await_and_receive(bytes);) {
    for (; bytes.size() >= sizeof voted_; bytes.erase(0, sizeof voted_)) {
      advance(voted_, load<std::uint64_t>(bytes.data()));
    }
  }
}

void BlankLog::advance(std::uint64_t& position, std::uint64_t to) {
  std::unique_lock lock(mutex_);
  position = std::max(position, to);
  if (const std::uint64_t saved = std::min(synced_, voted_); saved_.exchange(saved) != saved) {
    lock.unlock();
    saved_moved_();
  }
}

}  // namespace baton::probe
