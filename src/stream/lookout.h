// Looks at a publisher's catalog beside a stream, as often as the stream needs. Not thread-safe.
//
// Most looks are one short query, which shows that nothing has changed. They are spaced so that
// they keep the publisher busy for at most a fifth of the time.
#pragma once

#include "stream/source_look.h"

namespace baton::stream {

// In a snapshot that was exported at `position`.
SourceLook look_in_snapshot(Publisher& publisher, std::span<const std::string> publications,
                            const std::set<catalog::Oid>& tables, const std::string& snapshot,
                            Lsn position);

class Lookout {
 public:
  // It uses `publisher` itself until leave_to_stream(), and then a connection of its own.
  Lookout(Publisher& publisher, std::vector<std::string> publications,
          std::set<catalog::Oid> tables)
      : first_(publisher), publications_(std::move(publications)), tables_(std::move(tables)) {}

  void leave_to_stream() { is_streaming_ = true; }
  Publisher& connection();
  // The table's RemoteTable::filter, as it is now.
  std::string filter_of(catalog::Oid table);

  // Looks at least as far as `position`, which the stream has given. Returns nothing if all is as
  // it was at the last look.
  std::optional<SourceLook> look(Lsn position = {});
  // The last look began after every commit up to here was logged.
  Lsn covered() const { return covered_; }
  // It showed no commit that ends later than this.
  Lsn end_of_visible_commits();
  // PostgreSQL streams a commit a moment before other sessions can see it.
  bool has_seen(Xid transaction) const;
  // So there is another look now and then, even if the stream stays where it is.
  bool is_due() const { return Clock::now() > due_at_; }

 private:
  Lsn position_now(std::string_view of_primary = "flush");
  bool has_changed();

  Publisher& first_;
  const std::vector<std::string> publications_;
  const std::set<catalog::Oid> tables_;
  bool is_streaming_ = false;
  std::optional<Publisher> second_;
  bool is_marked_ = false;
  std::set<catalog::Oid> relations_;
  Publisher::Row digest_;
  Sight sight_;
  Lsn covered_{};
  Deadline rested_at_{};
  Deadline due_at_{};
};

}  // namespace baton::stream
