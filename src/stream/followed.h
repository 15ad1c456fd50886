// Which publications a stream follows, at each point of the log that it reads. Not thread-safe.
// Positions are as clients number them.
//
// A name means the publication that had it when the stream began, whatever that is called before or
// after. It means another only where that one cannot answer: in an earlier change that it did not
// have, or once it has been dropped. If that other sent a kind of change that it does not, nothing
// tells which the consumer wants, and the stream stops.
//
// Invariant: a stream never passes a commit that it would have sent, had the publication existed.
// It stops there with 42704.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "catalog/change_format.h"
#include "catalog/session.h"
#include "stream/commit_reader.h"

namespace baton::stream {

class FollowedPublications {
 public:
  FollowedPublications() = default;
  // Throws 42704 if the newest catalog lacks one.
  FollowedPublications(catalog::Session& session, std::span<const std::string> names);

  // Those of the shape's that are followed.
  std::vector<catalog::StreamShape::Publication> among(const catalog::StreamShape& shape,
                                                       const Commit& commit) const;
  // Whether it is one of them, or has the name of one.
  bool follows(catalog::Oid publication, std::string_view name) const;
  // For a change that none of them sends.
  void require_not_missed(const catalog::StreamShape& shape, catalog::ChangeKind kind,
                          const Commit& commit) const;

  // Takes a catalog::kNamingChange, after its kind.
  void take_naming(ByteReader& in, Lsn commit);
  // Takes a catalog::kWriteMark.
  void take_write(Lsn commit) const;
  // Call at the end of every commit. `is_sent` says whether the consumer gets any of it.
  void end(Lsn commit, bool is_sent);
  // A commit that dropped one, whose successor is still to come. It must not be confirmed, or the
  // next stream would not know. Zero if there is none.
  Lsn dropped_at() const;

 private:
  using Logged = catalog::StreamShape::Publication;

  struct Followed {
    catalog::Publication publication;
    absl::flat_hash_set<catalog::Oid> tables;  // When the stream began.
    // Of its row. It stands in for Publication::whole_from, where that is not stored.
    TxnId writer{};
    Lsn dropped_at{};

    bool is_newer_than(const Commit& commit) const {
      return publication.whole_from != Lsn{} ? commit.position <= publication.whole_from
                                             : commit.id < writer;
    }
    // Those that an earlier publication of its name sent, and it does not.
    catalog::ChangeKinds disowned_kinds(const Logged& logged) const;
  };

  // The one of the shape's that answers for it, or null.
  const Logged* find_logged(const Followed& followed, const catalog::StreamShape& shape,
                            const Commit& commit) const;

  std::vector<Followed> all_;
  Lsn began_at_{};
  Lsn last_naming_{};
};

}  // namespace baton::stream
