#include "stream/followed.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/change_recorder.h"
#include "catalog/shape_rows.h"
#include "log/frame.h"

namespace baton::stream {
namespace {

SqlError no_such_publication(const catalog::Publication& publication) {
  return {sqlstate::kUndefinedObject, "publication \"{}\" does not exist", publication.name};
}

SqlError older_than(const catalog::Publication& publication, Lsn commit) {
  return no_such_publication(publication)
      .with_detail(fmt::format("It is newer than a commit that the slot still has, at {}.",
                               log::format_position(commit)))
      .with_hint(
          "Read up to there with a publication that existed then, or give those commits up with "
          "pg_replication_slot_advance.");
}

}  // namespace

FollowedPublications::FollowedPublications(catalog::Session& session,
                                           std::span<const std::string> names) {
  const catalog::CatalogPtr catalog = session.newest_catalog();
  began_at_ = catalog::end_of_log(session.transaction());
  for (const std::string& name : names) {
    Followed& followed = all_.emplace_back(Followed{catalog->resolve_publication(name)});
    followed.writer =
        catalog::last_writer_of(session.transaction().store(), followed.publication.oid);
    for (const catalog::TablePtr& table : catalog->tables()) {
      for (const catalog::Listing& listing : table->listings) {
        if (listing.publication.oid == followed.publication.oid) {
          followed.tables.insert(table->oid);
        }
      }
    }
  }
}

std::vector<catalog::StreamShape::Publication> FollowedPublications::among(
    const catalog::StreamShape& shape, const Commit& commit) const {
  std::vector<Logged> found;
  for (const Followed& followed : all_) {
    if (const Logged* logged = find_logged(followed, shape, commit)) {
      found.push_back(*logged);
      found.back().kinds &= ~followed.disowned_kinds(*logged);
    }
  }
  return found;
}

const FollowedPublications::Logged* FollowedPublications::find_logged(
    const Followed& followed, const catalog::StreamShape& shape, const Commit& commit) const {
  const catalog::Publication& wanted = followed.publication;
  auto logged = std::ranges::find_if(shape.publications, [&](const Logged& each) {
    return each.oid != catalog::kNoOid ? each.oid == wanted.oid : each.name == wanted.first_name;
  });
  if (logged == shape.publications.end() && commit.position <= began_at_) {
    logged = std::ranges::find(shape.publications, wanted.name, &Logged::name);
  }
  return logged != shape.publications.end() ? &*logged : nullptr;
}

catalog::ChangeKinds FollowedPublications::Followed::disowned_kinds(const Logged& logged) const {
  const bool is_another = logged.oid != catalog::kNoOid && logged.oid != publication.oid;
  return is_another ? logged.kinds & ~publication.kinds : 0;
}

bool FollowedPublications::follows(catalog::Oid publication, std::string_view name) const {
  return std::ranges::any_of(all_, [&](const Followed& followed) {
    return followed.publication.oid == publication || followed.publication.name == name;
  });
}

void FollowedPublications::require_not_missed(const catalog::StreamShape& shape,
                                              catalog::ChangeKind kind,
                                              const Commit& commit) const {
  for (const Followed& followed : all_) {
    const catalog::Publication& publication = followed.publication;
    const Logged* logged = find_logged(followed, shape, commit);
    if (logged != nullptr && (followed.disowned_kinds(*logged) & kind) != 0) {
      throw older_than(publication, commit.position)
          .with_detail(fmt::format(
              R"(Another of that name published a change to "{}.{}" at {}, of a kind that it does not.)",
              shape.schema, shape.name, log::format_position(commit.position)));
    }
    if (followed.is_newer_than(commit) && (publication.kinds & kind) != 0 &&
        followed.tables.contains(shape.oid) &&
        std::ranges::count(shape.publications, publication.name, &Logged::name) == 0) {
      throw older_than(publication, commit.position);
    }
  }
}

// One commit may hold a drop and the making of its successor, so each goes by its own position.
void FollowedPublications::take_naming(ByteReader& in, Lsn commit) {
  const std::string_view name = in.sized();
  const auto oid = in.varint<catalog::Oid>();
  const bool is_dropped = in.varint<bool>();
  const auto position = in.varint<Lsn>();
  if (std::exchange(last_naming_, commit) != commit && in.varint<bool>()) {
    take_write(commit);
  }
  for (auto& [publication, tables, writer, dropped_at] : all_) {
    const bool has_its_name = name == publication.name;
    const bool is_older = position < publication.whole_from;
    if (is_dropped) {
      if (oid == publication.oid || (has_its_name && position <= publication.whole_from)) {
        dropped_at = commit;
      }
    } else if (dropped_at != Lsn{} && (has_its_name || (oid == publication.oid && !is_older))) {
      dropped_at = {};
      publication.oid = is_older ? publication.oid : oid;
    }
  }
}

void FollowedPublications::take_write(Lsn commit) const {
  for (const Followed& followed : all_) {
    if (followed.dropped_at != Lsn{}) {
      throw older_than(followed.publication, commit);
    }
  }
}

// While nothing publishes a table, its changes are not logged. So any commit may have had some,
// unless it changed a publication: then it has told of its writes.
void FollowedPublications::end(Lsn commit, bool is_sent) {
  for (const Followed& followed : all_) {
    if (followed.dropped_at > followed.publication.whole_from) {
      throw no_such_publication(followed.publication);
    }
  }
  if (is_sent || commit != last_naming_) {
    take_write(commit);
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

}  // namespace baton::stream
