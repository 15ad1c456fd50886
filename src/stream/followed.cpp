#include "stream/followed.h"

#include <algorithm>

#include "base/error.h"
#include "log/frame.h"

namespace baton::stream {
namespace {

SqlError no_such_publication(const catalog::Publication& publication) {
  return {sqlstate::kUndefinedObject, "publication \"{}\" does not exist", publication.name};
}

SqlError older_than(const catalog::Publication& publication, Lsn commit) {
  return no_such_publication(publication)
      .with_detail(fmt::format("It was made at {}, and the slot still has a commit at {}.",
                               log::format_position(publication.made_at),
                               log::format_position(commit)))
      .with_hint(
          "Read up to there with a publication that existed then, or give those commits up with "
          "pg_replication_slot_advance.");
}

}  // namespace

FollowedPublications::FollowedPublications(const catalog::Catalog& catalog,
                                           std::span<const std::string> names, Lsn now)
    : began_at_(now) {
  for (const std::string& name : names) {
    Followed& followed = all_.emplace_back(Followed{catalog.resolve_publication(name)});
    for (const catalog::TablePtr& table : catalog.tables()) {
      for (const catalog::Listing& listing : table->listings) {
        if (listing.publication.oid == followed.publication.oid) {
          followed.tables.insert(table->oid);
        }
      }
    }
  }
}

std::vector<const catalog::StreamShape::Publication*> FollowedPublications::among(
    const catalog::StreamShape& shape, Lsn commit) const {
  using Logged = catalog::StreamShape::Publication;
  std::vector<const Logged*> found;
  for (const Followed& followed : all_) {
    const catalog::Publication& wanted = followed.publication;
    auto logged = std::ranges::find_if(shape.publications, [&](const Logged& each) {
      return each.oid != catalog::kNoOid ? each.oid == wanted.oid : each.name == wanted.first_name;
    });
    if (logged == shape.publications.end() && commit <= began_at_) {
      logged = std::ranges::find(shape.publications, wanted.name, &Logged::name);
    }
    if (logged != shape.publications.end()) {
      found.push_back(&*logged);
    }
  }
  return found;
}

void FollowedPublications::require_not_missed(const catalog::StreamShape& shape,
                                              catalog::ChangeKind kind, Lsn commit) const {
  for (const auto& [publication, tables, dropped_at] : all_) {
    if (commit <= publication.made_at && (publication.kinds & kind) != 0 &&
        tables.contains(shape.oid) &&
        std::ranges::count(shape.publications, publication.name,
                           &catalog::StreamShape::Publication::name) == 0) {
      throw older_than(publication, commit);
    }
  }
}

void FollowedPublications::take_naming(ByteReader& in, Lsn commit) {
  const std::string_view name = in.sized();
  const auto oid = in.varint<catalog::Oid>();
  const bool is_dropped = in.varint<bool>();
  last_naming_ = commit;
  for (auto& [publication, tables, dropped_at] : all_) {
    const bool is_older = commit <= publication.made_at;
    if (is_dropped && (oid == publication.oid || (is_older && name == publication.name))) {
      dropped_at = commit;
    } else if (!is_dropped && dropped_at != Lsn{} &&
               (name == publication.name || oid == publication.oid)) {
      dropped_at = {};
      publication.oid = is_older ? publication.oid : oid;
    }
  }
}

// While nothing publishes a table, its changes are not logged. So any commit may have had some.
// One that makes or drops a publication is taken to have none.
void FollowedPublications::end(Lsn commit, bool is_sent) {
  for (const auto& [publication, tables, dropped_at] : all_) {
    if (dropped_at > publication.made_at) {
      throw no_such_publication(publication);
    }
    if (dropped_at != Lsn{} && (is_sent || commit != last_naming_)) {
      throw older_than(publication, commit);
    }
  }
}

Lsn FollowedPublications::dropped_at() const {
  Lsn found{};
  for (const Followed& followed : all_) {
    if (followed.dropped_at != Lsn{} && (found == Lsn{} || followed.dropped_at < found)) {
      found = followed.dropped_at;
    }
  }
  return found;
}

void FollowedPublications::require_in(const catalog::Catalog& newest) const {
  for (const Followed& followed : all_) {
    if (std::ranges::count(newest.publications(), followed.publication.oid,
                           &catalog::Publication::oid) == 0) {
      throw no_such_publication(followed.publication);
    }
  }
}

}  // namespace baton::stream
