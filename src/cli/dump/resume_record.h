// What an unfinished dump keeps in its folder so that it can be resumed: the plan, and a file for
// each finished part. They lie in a subfolder that is named for the dump, so that no removal that a
// bucket repeats can hit another dump's. Each machine of a dump has its own, and only the leader's
// has the plan.
//
// Invariant: a part is recorded only once it is durable, and is not written again while it is
// recorded. Only the holder of the lock writes to the folder.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cli/dump/dump.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

struct DumpPlan {
  Manifest manifest;     // Without the parts' digests and places.
  std::string snapshot;  // Its token, and never a name, which may pass to another snapshot.
  std::string choices;   // The options that decided what it holds.
};

using FinishedParts = std::map<std::string, Digest>;  // By file.

class ResumeRecord {
 public:
  static constexpr std::string_view kPrefix = "resume-";  // Of the subfolder, before the ID.

  // The ID of the unfinished dump in the folder.
  static std::optional<std::string> find(const DumpFolder& folder);

  // Makes the record if it is missing, with the `plan` if that is given. Throws if another process
  // is working on it. The options must outlive this.
  ResumeRecord(const DumpOptions& options, const std::string& id, const DumpPlan* plan = nullptr);

  // Throws if this is a joiner's folder.
  DumpPlan read_plan() const;
  // Leaves out a part whose file is missing, or whose record is damaged.
  FinishedParts read_finished() const;
  // Thread-safe.
  void note_finished(const std::string& file, const Digest& digest) const;
  // For the parts that are not taken as finished, and so may be written again.
  void keep_only(const std::set<std::string>& files) const;

  // Call before the manifest is written. Removes the files of parts that other places have in the
  // end. Throws if another process has taken over.
  void settle(const Manifest& manifest, const std::string& place);
  // Call once the manifest is written. A failure is only a warning.
  void remove();

 private:
  std::string name_of(const std::string& file) const { return subfolder_ + "/" + file; }
  // Those that have a record, whole or not.
  std::vector<std::string> recorded_files() const;

  const DumpOptions& options_;
  const DumpFolder& folder_;
  const std::string subfolder_;
  std::unique_ptr<server::Depot::Lock> lock_;
};

}  // namespace baton::cli
