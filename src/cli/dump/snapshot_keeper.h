// Has the cluster keep a dump's snapshot under a name, so that it outlasts every session and node.
//
// It is kept for a short time, which is renewed for as long as the dump runs. So a dump that nobody
// resumes does not hold back cleanup for long. Each request imports the token in a session of its
// own, and so can touch no other snapshot that has got the name.
#pragma once

#include <thread>

#include "cli/dump/part_copier.h"

namespace baton::cli {

class SnapshotKeeper {
 public:
  // The options must outlive this.
  SnapshotKeeper(const DumpOptions& options, Reading reading, const std::string& dump_id);

  // Keeps it, and goes on renewing it. Throws ClientError if it cannot be kept.
  void hold();

  // Lets the snapshot go. A failure is only a warning, since it expires by itself.
  void release();

 private:
  // On the first node that can. Then runs `also` in the same session.
  void keep(const std::string& also = "") const;
  void keep_in(Connection& session, const std::string& also) const;
  void keep_renewing(const std::stop_token& stop) const;

  const DumpOptions& options_;
  const Reading reading_;
  const std::string name_;  // As a literal.
  std::jthread renewer_;
};

}  // namespace baton::cli
