#include "cli/dump/resume_record.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <stdexcept>
#include <thread>

#include "base/error.h"
#include "base/parallel.h"
#include "cli/dump/folder_claim.h"
#include "cli/dump/json.h"
#include "cli/dump/progress.h"
#include "cli/dump/sealed_json.h"

namespace baton::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DumpPlan, manifest, snapshot, choices)

namespace {

constexpr const char* kPlanName = "plan.json";
constexpr const char* kRecordLockName = "lock";
constexpr const char* kFinishedSuffix = ".done";

bool is_dump_id(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isxdigit);
}

// In a bucket, the lock of a process that was killed takes some time to lapse.
std::unique_ptr<server::Depot::Lock> take_record_lock(const DumpOptions& options,
                                                      const std::string& name) {
  const Deadline give_up = after(std::chrono::seconds(options.patience_seconds));
  for (bool is_first = true;; is_first = false) {
    if (auto lock = options.folder.depot().lock(name, server::Depot::Waits::kNo)) {
      return lock;
    }
    if (!options.folder.is_bucket() || Clock::now() > give_up) {
      throw std::runtime_error(
          fmt::format("another dump is still writing to {}", options.folder.name()));
    }
    if (is_first) {
      fmt::print(stderr, "waiting for the lock of the interrupted dump to lapse\n");
    }
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace

std::optional<std::string> ResumeRecord::find(const DumpFolder& folder) {
  for (const std::string& name : folder.depot().list("")) {
    if (name.starts_with(kPrefix) && is_dump_id(name.substr(kPrefix.size()))) {
      return name.substr(kPrefix.size());
    }
  }
  return std::nullopt;
}

ResumeRecord::ResumeRecord(const DumpOptions& options, const std::string& id, const DumpPlan* plan)
    : options_(options), folder_(options.folder), subfolder_(std::string(kPrefix) + id) {
  if (!is_dump_id(id)) {  // It may be another machine's word.
    throw std::runtime_error("the dump has an invalid ID");
  }
  if (plan != nullptr) {
    const SealedFile file = seal(folder_, name_of(kPlanName), *plan);
    folder_.depot().put_with_folder(file.name, file.bytes);
  } else {
    folder_.depot().make_folder(subfolder_);
  }
  lock_ = take_record_lock(options, name_of(kRecordLockName));
}

DumpPlan ResumeRecord::read_plan() const {
  if (!has_sealed(folder_, name_of(kPlanName))) {
    throw std::runtime_error(
        fmt::format("{} had joined another machine's dump; resume it with --join", folder_.name()));
  }
  DumpPlan plan = read_sealed(folder_, name_of(kPlanName)).contents;
  for (const Part& part : plan.manifest.parts) {
    require_plain_name(part, folder_.depot().full_name(name_of(kPlanName)));
  }
  return plan;
}

std::vector<std::string> ResumeRecord::recorded_files() const {
  const std::string suffix =
      std::string(kFinishedSuffix) + (folder_.key().empty() ? "" : kEncryptedSuffix);
  std::vector<std::string> files;
  for (const std::string& name :
       folder_.depot().list(subfolder_, server::Depot::EmptyFiles::kLeftOut)) {
    if (name.ends_with(suffix)) {
      files.push_back(name.substr(0, name.size() - suffix.size()));
    }
  }
  return files;
}

FinishedParts ResumeRecord::read_finished() const {
  const std::vector<std::string> present = folder_.depot().list("");
  std::vector<std::string> files = recorded_files();
  std::erase_if(files,
                [&](const auto& file) { return !std::ranges::binary_search(present, file); });
  Progress progress("finding the finished parts", files.size(), Progress::Unit::kSteps);
  std::mutex mutex;
  FinishedParts finished;
  run_tasks(options_.jobs, files.size(), [&](std::size_t /*worker*/, std::size_t number) {
    const std::string& file = files[number];
    try {
      const nlohmann::json record = read_sealed(folder_, name_of(file + kFinishedSuffix)).contents;
      if (record.at("file") == file) {
        const std::scoped_lock lock(mutex);
        finished[file] = record.at("digest");
      }
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDataCorrupted) {
        throw;
      }
      progress.note(fmt::format("{} starts again: {}", file, error.message));
    } catch (const std::runtime_error& error) {
      progress.note(fmt::format("{} starts again: {}", file, error.what()));
    }
    progress.finish_part();
  });
  return finished;
}

void ResumeRecord::note_finished(const std::string& file, const Digest& digest) const {
  const SealedFile record =
      seal(folder_, name_of(file + kFinishedSuffix), {{"file", file}, {"digest", digest}});
  folder_.depot().put(record.name, record.bytes);
}

// A record is emptied, since its name will be used again.
void ResumeRecord::keep_only(const std::set<std::string>& files) const {
  for (const std::string& file : recorded_files()) {
    if (!files.contains(file)) {
      folder_.depot().put(seal(folder_, name_of(file + kFinishedSuffix), {}).name, "");
    }
  }
}

void ResumeRecord::settle(const Manifest& manifest, const std::string& place) {
  lock_->confirm();
  if (!options_.resume) {
    return;
  }
  const std::vector<std::string> present = folder_.depot().list("");
  std::vector<std::string> others;
  for (const Part& part : manifest.parts) {
    if (part.place != place && std::ranges::binary_search(present, part.file)) {
      others.push_back(part.file);
    }
  }
  folder_.depot().remove(others);
}

void ResumeRecord::remove() try {
  if (options_.resume) {
    FolderClaim::remove_abandoned(folder_);
  }
  lock_.reset();
  folder_.depot().remove_folder(subfolder_);
} catch (const SqlError& error) {
  fmt::print(stderr, "warning: {}\n", error.message);
}

}  // namespace baton::cli
