#include "cli/dump/crew.h"
#include "base/crypto.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <stdexcept>
#include <thread>

#include "cli/dump/folder_claim.h"
#include "cli/dump/json.h"

namespace baton::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, host, port, ip)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Reading, snapshot, sources, exporter, server)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Assignment, number, part)

namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using replication::Channel;

constexpr const char* kSecretVariable = "BATON_DUMP_SECRET";
constexpr std::size_t kLeastSecretLength = 16;
constexpr std::size_t kManifestPieceBytes = 1 << 20;
constexpr Duration kPollInterval = 100ms;

replication::Secret read_secret() {
  const char* text = ::secure_getenv(kSecretVariable);
  if (text == nullptr || std::string_view(text).size() < kLeastSecretLength) {
    throw std::runtime_error(fmt::format(
        "set {} to the same secret, of at least {} characters, on every machine of the dump",
        kSecretVariable, kLeastSecretLength));
  }
  return {.text = text, .encrypts = true};
}

runtime::Address parse_address(const std::string& text) {
  if (const auto address = runtime::Address::parse(text)) {
    return *address;
  }
  throw std::runtime_error(fmt::format("\"{}\" is not an address such as backup1:5600", text));
}

Deadline patience(const DumpOptions& options) {
  return after(std::chrono::seconds(options.patience_seconds));
}

// The machines may start in any order.
runtime::Socket reach_leader(const DumpOptions& options) {
  const runtime::Address leader = parse_address(options.join);
  for (const Deadline give_up = patience(options);; std::this_thread::sleep_for(kPollInterval)) {
    try {
      return runtime::Socket::connect(leader, give_up);
    } catch (const runtime::NetworkError&) {
      if (Clock::now() >= give_up) {
        throw;
      }
    }
  }
}

// A joiner's end.
class Leader final : public PartSupply {
 public:
  Leader(const DumpOptions& options, const replication::Secret& secret, Progress& progress)
      : options_(options), progress_(progress), channel_(reach_leader(options)) {
    channel_.authenticate(Channel::Side::kDialer, secret, patience(options));
  }

  std::string call(const json& request) {
    const std::scoped_lock lock(mutex_);
    channel_.send(request.dump(), patience(options_));
    return std::string(channel_.receive(patience(options_)));
  }

  std::optional<Assignment> take(const std::stop_token& stop) override {
    for (; !stop.stop_requested() && !finished_; std::this_thread::sleep_for(kPollInterval)) {
      const json answer = json::parse(call({{"say", "take"}}));
      if (answer.contains("assignment")) {
        return checked(answer["assignment"]);
      }
      finished_ = finished_ || answer.at("finished");
    }
    return std::nullopt;
  }
  void finish(std::size_t number, const Digest& digest) override {
    call({{"say", "finish"}, {"number", number}, {"digest", digest}});
    progress_.finish_part();
  }
  void give_back(std::size_t number) override { call({{"say", "give_back"}, {"number", number}}); }

  bool finished() const { return finished_; }

 private:
  static Assignment checked(Assignment assignment) {
    require_plain_name(assignment.part, "the dump's leader");
    return assignment;
  }

  const DumpOptions& options_;
  Progress& progress_;
  std::mutex mutex_;
  Channel channel_;
  std::atomic<bool> finished_ = false;
};

// A part can take longer than the leader's patience.
std::jthread keep_alive(Leader& leader) {
  return std::jthread([&leader](const std::stop_token& stop) {
    try {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(2 * kPollInterval)) {
        leader.call({{"say", "alive"}});
      }
    } catch (const runtime::NetworkError&) {
      return;  // The workers find out with their next call.
    }
  });
}

// The parts of all machines must be read with one key.
std::string fingerprint_of_key(const DumpOptions& options) {
  return absl::BytesToHexString(hmac_sha256(options.folder.key().bytes, "crew"));
}

void work_for(Leader& leader, const DumpOptions& options, Progress& progress) {
  const std::string place = place_of(options.folder);
  const json welcome = json::parse(
      leader.call({{"say", "hello"}, {"place", place}, {"key", fingerprint_of_key(options)}}));
  if (welcome.contains("refusal")) {
    throw std::runtime_error(welcome["refusal"].get<std::string>());
  }
  const FolderClaim claim(options.folder);
  {
    const std::jthread heart = keep_alive(leader);
    copy_parts(options, welcome.at("reading"), leader, progress);
  }
  if (!leader.finished()) {
    throw std::runtime_error("no node can serve the snapshot to this machine any more");
  }
  std::string text;
  for (std::string piece; !(piece = leader.call({{"say", "manifest"}})).empty();) {
    text += piece;
  }
  const Manifest manifest = json::parse(text);
  write_place(options.folder, place);
  write_manifest(options.folder, manifest);
  leader.call({{"say", "stored"}});
  const Manifest share = manifest.share_of(place);
  fmt::print("dumped {} rows, {} bytes in {} of {} parts\n", share.rows(), share.bytes(),
             share.parts.size(), manifest.parts.size());
}

}  // namespace

std::string place_of(const DumpFolder& folder) {
  if (folder.is_bucket()) {
    return folder.name();
  }
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), HOST_NAME_MAX);
  return fmt::format("{}:{}", name.data(), std::filesystem::absolute(folder.name()).string());
}

void join_dump(const DumpOptions& options) {
  const replication::Secret secret = read_secret();
  Progress progress("dumping", 0);
  try {
    Leader leader(options, secret, progress);
    work_for(leader, options, progress);
  } catch (const runtime::NetworkError& error) {
    throw std::runtime_error(
        fmt::format("no word from the dump at {}: {}", options.join, error.what()));
  }
}

Crew::Crew(const DumpOptions& options, Reading reading, const Manifest& manifest, PartQueue& queue,
           Progress& progress)
    : options_(options),
      reading_(std::move(reading)),
      manifest_(manifest),
      queue_(queue),
      progress_(progress),
      places_{place_of(options.folder)},
      stored_(places_),
      acceptor_(runtime::Listener(parse_address(options.listen)), read_secret(),
                [this](Channel& channel) { serve(channel); }) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_until(lock, patience(options),
                           [&] { return places_.size() >= options.machines; })) {
    throw std::runtime_error(fmt::format("only {} of the {} other machines have joined",
                                         places_.size() - 1, options.machines - 1));
  }
}

bool Crew::wait_for_joiners() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return present_ == 0; });
  if (queue_.unfinished() > 0) {
    return true;
  }
  for (const std::string& place : places_) {
    if (!stored_.contains(place)) {
      queue_.take_back(place);
    }
  }
  return queue_.unfinished() == 0;
}

void Crew::serve(Channel& channel) {
  const json hello = json::parse(channel.receive(patience(options_)));
  const std::string place = hello.at("place");
  if (hello.value("key", "") != fingerprint_of_key(options_)) {
    return channel.send(json{{"refusal", "every machine needs the same --key-file"}}.dump(),
                        patience(options_));
  }
  std::unique_lock lock(mutex_);
  if (!places_.insert(place).second) {
    lock.unlock();
    return channel.send(json{{"refusal", place + " has joined this dump before"}}.dump(),
                        patience(options_));
  }
  const std::size_t order = places_.size() - 1;
  ++present_;
  changed_.notify_all();
  lock.unlock();
  try {
    converse(channel, place, order);
    lock.lock();
    stored_.insert(place);
  } catch (const std::exception& error) {
    progress_.note(fmt::format("{} has left, so its parts start again: {}", place, error.what()));
    queue_.drop(place);
    lock.lock();
  }
  --present_;
  changed_.notify_all();
}

// Returns once the joiner has stored the manifest.
void Crew::converse(Channel& channel, const std::string& place, std::size_t order) {
  Reading reading = reading_;  // Each machine's workers start on other sources.
  std::ranges::rotate(reading.sources,
                      reading.sources.begin() + order * options_.jobs % reading.sources.size());
  channel.send(json{{"reading", reading}}.dump(), patience(options_));
  std::optional<std::string> manifest;
  while (true) {
    const json request = json::parse(channel.receive(patience(options_)));
    if (request.at("say") != "manifest") {
      channel.send(answer(request, place).dump(), patience(options_));
      if (request["say"] == "stored") {
        return;
      }
      continue;
    }
    if (!manifest) {
      Manifest whole = manifest_;
      whole.parts = queue_.parts();
      manifest = json(whole).dump();
    }
    channel.send(std::string_view(*manifest).substr(0, kManifestPieceBytes), patience(options_));
    manifest->erase(0, kManifestPieceBytes);
  }
}

json Crew::answer(const json& request, const std::string& place) {
  if (request["say"] == "take") {
    std::unique_lock lock(mutex_);
    const bool started = places_.size() >= options_.machines;
    lock.unlock();
    const auto next = started ? queue_.take(place, {}, Clock::now()) : std::nullopt;
    return next ? json{{"assignment", *next}} : json{{"finished", queue_.unfinished() == 0}};
  }
  if (request["say"] == "finish") {
    const Digest digest = request.at("digest");
    progress_.add_bytes(digest.bytes);
    queue_.finish(request.at("number"), digest);
  } else if (request["say"] == "give_back") {
    queue_.give_back(request.at("number"));
  }
  return {};
}

}  // namespace baton::cli
