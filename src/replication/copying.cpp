#include "replication/copying.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "io/disk_budget.h"
#include "io/repair_pace.h"
#include "tree/page_format.h"

namespace baton::replication {

std::unique_ptr<pages::FolderSource> send_copy(txn::Store& store, Channel& channel, CopyFor taker) {
  const auto hear = [&channel] { return channel.receive(after(kPatience)); };
  const auto capture = [&store] { return store.capture_state(); };
  auto source = taker == CopyFor::kBorrower
                    ? std::make_unique<pages::FolderSource>(store.storage(), hear, capture)
                    : std::make_unique<pages::FolderSource>(store.storage(), hear);
  constexpr double kLeastBytesInSecond = 16 << 20;
  io::RepairPace pace(kLeastBytesInSecond, 8 * kLeastBytesInSecond, Clock::now());
  for (std::string chunk; source->next(chunk);) {
    channel.send(chunk, after(kPatience));
    const Deadline now = Clock::now();
    std::this_thread::sleep_until(
        pace.next_turn(chunk.size(), io::DiskBudget::of_this_node().strains_commits(now), now));
  }
  return source;
}

void receive_copy(Channel& channel, const pages::StorageOptions& folder, const WatchCopy& watch) {
  constexpr Duration kBetweenLines = std::chrono::minutes(1);
  const Deadline began = Clock::now();
  pages::StorageOptions options = folder;
  options.format = &tree::page_format();
  pages::FolderSink sink(
      options, [&](std::string_view message) { channel.send(message, after(kPatience)); });
  const pages::CopyProgress& progress = sink.progress();
  for (Deadline line_due = began + kBetweenLines;
       !sink.accept(channel.receive(after(kPatience)));) {
    if (watch) {
      watch(progress);
    }
    if (Clock::now() >= line_due) {
      spdlog::info("{}", describe(progress));
      line_due = after(kBetweenLines);
    }
  }
  spdlog::info("the copy took {:.2f} s, and {} of its {} MB of pages were sent in that time",
               std::chrono::duration<double>(Clock::now() - began).count(),
               progress.bytes_sent >> 20, progress.total_bytes >> 20);
}

std::string describe(const pages::CopyProgress& progress) {
  std::string text =
      fmt::format("it has copied {} of {} MB", (progress.total_bytes - progress.bytes_left) >> 20,
                  progress.total_bytes >> 20);
  if (progress.time_left) {
    const auto seconds = std::chrono::ceil<std::chrono::seconds>(*progress.time_left);
    text += fmt::format(", with about {} left", absl::FormatDuration(absl::FromChrono(seconds)));
  }
  return text;
}

Answer request_copy(Channel& channel, bool guest) {
  return ask(channel, {.has_folder = false, .guest = guest});
}

// That checksum keeps it from being taken for an unfinished copy, and sent what it missed.
Answer request_copy_in_place_of(Channel& channel, const log::History& history) {
  return ask(channel,
             {.has_folder = false, .history = history, .checksum = log::Checksum::kOfNoLog});
}

Answer request_rest_of_copy(Channel& channel, const pages::StorageOptions& folder) {
  if (pages::inspect_folder(folder) != pages::FolderState::kPartialCopy) {
    return request_copy(channel);
  }
  pages::UnfinishedCopy copy(folder);
  const auto so_far = copy.describe();
  if (!so_far) {
    return request_copy(channel);
  }
  Answer answer =
      ask(channel,
          {.has_folder = false, .history = so_far->log.history, .checksum = so_far->log.checksum});
  if (answer.sends_missed_log) {
    for (std::string_view records; !(records = channel.receive(after(kPatience))).empty();) {
      copy.log().append_bytes(copy.log().appended(), records);
    }
    copy.note(so_far->next, so_far->redo);
  }
  return answer;
}

void answer_with_missed_log(Channel& channel, log::Log& log, const Request& request,
                            Answer answer) {
  Lsn from = request.history.end;
  std::optional<log::Hold> hold =
      answer.copy && !request.has_folder && from != log::kLogStart ? log.hold(from) : std::nullopt;
  answer.sends_missed_log =
      hold && pages::CopiedLogEnd{request.history, request.checksum}.is_prefix_of(log);
  send(channel, answer);
  if (!answer.sends_missed_log) {
    return;
  }
  for (const Lsn end = log.saved(); from < end; hold->advance(from)) {
    from = from + log.read_bytes(from, end, pages::kUsualCopyChunkBytes, channel.draft());
    channel.send_draft(after(kPatience));
  }
  channel.send({}, after(kPatience));
}

}  // namespace baton::replication
