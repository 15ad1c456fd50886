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

// The dump that the folder has a share of. One that had stored the manifest has no record any more,
// though the leader may not have finished.
std::string reopen_share(const DumpOptions& options, std::optional<ResumeRecord>& record) {
  if (const std::optional<std::string> id = ResumeRecord::find(options.folder)) {
    record.emplace(options, *id);
    return *id;
  }
  const Manifest stored = has_manifest(options.folder) ? read_manifest(options.folder) : Manifest();
  if (stored.id.empty()) {
    FolderClaim::remove_if_alone(options.folder);
    FolderClaim::require_empty(options.folder);
    return {};
  }
  const Manifest share = stored.share_of(read_place(options.folder));
  record.emplace(options, stored.id);
  for (const Part& part : share.parts) {
    record->note_finished(part.file, part.digest);
  }
  return stored.id;
}

// Returns the files that the leader has taken.
std::set<std::string> offer_parts(Leader& leader, FinishedParts finished) {
  constexpr std::size_t kPartsInAnOffer = 10'000;
  std::set<std::string> taken;
  while (!finished.empty()) {
    FinishedParts some;
    while (!finished.empty() && some.size() < kPartsInAnOffer) {
      some.insert(finished.extract(finished.begin()));
    }
    const json answer = json::parse(leader.call({{"say", "offer"}, {"parts", some}}));
    taken.merge(answer.get<std::set<std::string>>());
  }
  return taken;
}

// What a joiner brings from before an interruption.
struct EarlierShare {
  std::optional<ResumeRecord> record;
  std::string id;  // Empty if it brings nothing.
  FinishedParts finished;
};

void work_for(Leader& leader, const DumpOptions& options, EarlierShare& earlier,
              Progress& progress) {
  const std::string place = place_of(options.folder);
  const json welcome = json::parse(leader.call({{"say", "hello"},
                                                {"place", place},
                                                {"key", fingerprint_of_key(options)},
                                                {"resumes", earlier.id}}));
  if (welcome.contains("refusal")) {
    throw std::runtime_error(welcome["refusal"].get<std::string>());
  }
  std::optional<ResumeRecord>& record = earlier.record;
  std::optional<FolderClaim> claim;
  {
    const std::jthread heart = keep_alive(leader);
    if (record) {
      const std::set<std::string> taken = offer_parts(leader, std::move(earlier.finished));
      leader.call({{"say", "ready"}});
      record->keep_only(taken);
    } else {
      claim.emplace(options.folder);
      if (const std::string id = welcome.value("id", ""); id.empty()) {
        claim->confirm_without_record();
      } else if (record.emplace(options, id); !claim->is_confirmed()) {
        record->remove();
        throw claim->taken_over();
      }
    }
    copy_parts(options, welcome.at("reading"), leader, record ? &*record : nullptr, progress);
  }
  if (!leader.finished()) {
    throw std::runtime_error("no node can serve the snapshot to this machine any more");
  }
  std::string text;
  for (std::string piece; !(piece = leader.call({{"say", "manifest"}})).empty();) {
    text += piece;
  }
  const Manifest manifest = json::parse(text);
  if (record) {
    record->settle(manifest, place);
  }
  write_place(options.folder, place);
  write_manifest(options.folder, manifest);
  leader.call({{"say", "stored"}});
  if (record) {
    record->remove();
  }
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
  EarlierShare earlier;
  if (options.resume) {
    earlier.id = reopen_share(options, earlier.record);
    earlier.finished = earlier.record ? earlier.record->read_finished() : FinishedParts();
  } else {
    FolderClaim::require_empty(options.folder);
  }
  Progress progress("dumping", 0);
  try {
    Leader leader(options, secret, progress);
    work_for(leader, options, earlier, progress);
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
  if (!changed_.wait_until(lock, patience(options), [&] { return has_started(); })) {
    throw std::runtime_error(fmt::format("only {} of the {} other machines have joined",
                                         places_.size() - offering_.size() - 1,
                                         options.machines - 1));
  }
}

bool Crew::has_started() const { return places_.size() - offering_.size() >= options_.machines; }

std::string Crew::refusal_of(const json& hello) const {
  if (hello.value("key", "") != fingerprint_of_key(options_)) {
    return "every machine needs the same --key-file";
  }
  const std::string resumed = hello.value("resumes", "");
  return resumed.empty() || resumed == manifest_.id ? "" : "the folder has parts of another dump";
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
  if (const std::string refusal = refusal_of(hello); !refusal.empty()) {
    return channel.send(json{{"refusal", refusal}}.dump(), patience(options_));
  }
  std::unique_lock lock(mutex_);
  if (!places_.insert(place).second) {
    lock.unlock();
    return channel.send(json{{"refusal", place + " has joined this dump before"}}.dump(),
                        patience(options_));
  }
  const std::size_t order = places_.size() - 1;
  if (!hello.value("resumes", "").empty()) {
    offering_.insert(place);
  }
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
  offering_.erase(place);
  --present_;
  changed_.notify_all();
}

// Returns once the joiner has stored the manifest.
void Crew::converse(Channel& channel, const std::string& place, std::size_t order) {
  Reading reading = reading_;  // Each machine's workers start on other sources.
  std::ranges::rotate(reading.sources,
                      reading.sources.begin() + order * options_.jobs % reading.sources.size());
  channel.send(json{{"reading", reading}, {"id", manifest_.id}}.dump(), patience(options_));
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
    const bool started = has_started();
    lock.unlock();
    const auto next = started ? queue_.take(place, {}, Clock::now()) : std::nullopt;
    return next ? json{{"assignment", *next}} : json{{"finished", queue_.unfinished() == 0}};
  }
  if (request["say"] == "offer") {
    return queue_.adopt(place, request.at("parts").get<FinishedParts>());
  }
  if (request["say"] == "ready") {
    const std::scoped_lock lock(mutex_);
    offering_.erase(place);
    changed_.notify_all();
  } else if (request["say"] == "finish") {
    const Digest digest = request.at("digest");
    progress_.add_bytes(digest.bytes);
    queue_.finish(request.at("number"), digest);
  } else if (request["say"] == "give_back") {
    queue_.give_back(request.at("number"));
  }
  return {};
}

}  // namespace baton::cli
