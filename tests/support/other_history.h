// What a follower would hold if its primary had written something else, and had then been put back
// with its memory.
#pragma once

#include <absl/strings/str_replace.h>

#include <string>
#include <vector>

#include "log/frame.h"
#include "log/log.h"

namespace baton::test {

// Gives `to` the saved log that it lacks of `from`, with one text in place of another as long.
inline void take_other_history(log::Log& from, log::Log& to, const std::string& text,
                               const std::string& other) {
  const Lsn saved = from.saved();
  log::Reader reader(from, to.appended());
  while (to.appended() < saved) {
    for (const log::Record& record : reader.next(saved)) {
      const std::string payload = absl::StrReplaceAll(std::string(record.payload), {{text, other}});
      std::string bytes;
      ByteWriter(bytes).fixed(log::Frame::of(record.type, payload, to.appended())).bytes(payload);
      to.append_bytes(to.appended(), bytes);
    }
  }
  to.follow_saved(saved);
}

}  // namespace baton::test
