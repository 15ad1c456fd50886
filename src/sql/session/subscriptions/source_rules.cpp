#include "sql/session/subscriptions/source_rules.h"

#include <absl/strings/match.h>

namespace baton::sql::subscriptions {
namespace {

using stream::TableLook;
using Membership = TableLook::Membership;
using Numbers = std::map<std::string, std::uint16_t>;

constexpr const char* kWasUnpublished = "its publication has not sent all of its changes";
constexpr const char* kSelectsLess = "fewer of its rows or columns are published now";

std::string attached_with_rows(const std::string& partition) {
  return fmt::format(R"(partition "{}" may have been attached there with rows)", partition);
}

Doubt has_another_formula(const std::string& column) {
  return Doubt(fmt::format(R"(column "{}" has another expression there)", column));
}

bool is_within(const Membership& narrow, const std::set<Membership>& others) {
  catalog::ChangeKinds kinds = 0;
  for (const Membership& other : others) {
    kinds |= other.selection.empty() || other.selection == narrow.selection ? other.kinds : 0;
  }
  return (narrow.kinds & ~kinds) == 0;
}

// The rows and columns that are no longer sent would stay here.
bool selects_less(const std::set<Membership>& now, const std::set<Membership>& before) {
  return !now.empty() && std::ranges::any_of(before, [&](const Membership& was) {
    return std::ranges::none_of(now, [&](const Membership& is) {
      return is.selection.empty() || is.selection == was.selection;
    });
  });
}

// A new reason to be published proves nothing of the time before it, unless one has lasted.
void judge_memberships(Fingerprint& fingerprint, const TableLook& look) {
  const TableLook& before = fingerprint.look;
  std::set<Membership> lasting;
  std::ranges::set_intersection(before.memberships, look.memberships,
                                std::inserter(lasting, lasting.end()));
  for (const Membership& membership : look.memberships) {
    const auto followed = before.publications.find(membership.publication);
    if (is_within(membership,
                  followed != before.publications.end() ? lasting : before.memberships)) {
      continue;
    }
    const bool is_anew = followed != before.publications.end() &&
                         followed->second != look.publications.at(membership.publication);
    fingerprint.unprove(
        is_anew ? fmt::format(R"(publication "{}" has been made anew)", membership.publication)
                : "it has been put back in its publication, or that has been altered");
  }
  if (selects_less(look.memberships, before.memberships)) {
    fingerprint.unprove(kSelectsLess);
  }
}

// None of the partition's changes has been applied yet.
void count_partition(Fingerprint& fingerprint, const TableLook& look, Oid partition,
                     const std::string& doubt, stream::Lookout& lookout) {
  Oid root = partition;
  while (look.parts.at(root).parent != catalog::kNoOid) {
    root = look.parts.at(root).parent;
  }
  const bool may_filter = std::ranges::any_of(
      look.memberships, [](const Membership& each) { return !each.selection.empty(); });
  const auto count = stream::count_rows(lookout.connection(), look.parts.at(partition),
                                        may_filter ? lookout.filter_of(root) : "");
  if (!count) {
    return fingerprint.unprove(doubt);
  }
  fingerprint.window.counted[partition] = {
      doubt, stream::read_bounds(lookout.connection(), partition), *count};
}

void judge_attachment(Fingerprint& fingerprint, const TableLook& look, Oid partition,
                      stream::Lookout& lookout) {
  const std::string& name = look.parts.at(partition).name;
  const stream::Attachment attachment =
      stream::read_attachment(lookout.connection(), look, partition);
  if (attachment == stream::Attachment::kWithRows) {
    fingerprint.unprove(attached_with_rows(name));
  }
  if (attachment == stream::Attachment::kUnsure) {
    count_partition(fingerprint, look, partition, attached_with_rows(name), lookout);
  }
}

// PostgreSQL refuses that for a table that a publication names itself.
bool can_be_unlogged(const TableLook& look) {
  return look.is_partitioned || std::ranges::none_of(look.memberships, [](const Membership& each) {
           return absl::StrContains(each.terms, " table ") &&
                  !absl::StrContains(each.terms, " under ");
         });
}

void judge_parts(Fingerprint& fingerprint, const TableLook& look, stream::Lookout& lookout) {
  const TableLook& before = fingerprint.look;
  const bool is_baton = lookout.connection().is_baton();
  const auto has_stayed = [&](Oid oid) {
    const auto [was, is] = std::pair(before.parts.find(oid), look.parts.find(oid));
    return was != before.parts.end() && is != look.parts.end() &&
           was->second.parent == is->second.parent && was->second.attached == is->second.attached;
  };
  const auto has_stayed_above = [&](const TableLook::Part& part) {
    Oid above = part.parent;
    while (above != catalog::kNoOid && has_stayed(above)) {
      above = before.parts.at(above).parent;
    }
    return above == catalog::kNoOid;
  };
  for (const auto& [oid, part] : before.parts) {
    if (!has_stayed(oid) || !has_stayed_above(part)) {
      fingerprint.window.departed.insert(oid);
    }
    if (!has_stayed(oid) && has_stayed(part.parent) &&
        (look.kinds() & catalog::kDeleteChange) != 0) {
      note_departure(fingerprint, part.schema, part.name, true);
    }
  }
  // Baton tells of what ALTER TABLE does, so there a new file is a partition's TRUNCATE at worst.
  // On PostgreSQL it may also have been loaded while the table was unlogged.
  const bool minds_files =
      is_baton ? look.is_partitioned && (look.kinds() & catalog::kTruncateChange) != 0
               : (look.kinds() & catalog::kTruncateChange) != 0 ||
                     ((look.kinds() | before.kinds()) != 0 &&
                      (look.columns != before.columns || can_be_unlogged(look)));
  for (const auto& [oid, part] : look.parts) {
    const bool is_new = !has_stayed(oid);
    if (is_new && has_stayed(part.parent) && (look.kinds() & catalog::kInsertChange) != 0) {
      judge_attachment(fingerprint, look, oid, lookout);
    }
    if (is_new && !is_baton && part.file != 0 && (look.kinds() & catalog::kTruncateChange) != 0) {
      fingerprint.window.unwritten.insert(oid);
    }
    // PostgreSQL names a table's first file by its OID.
    const std::uint64_t file_before = !is_new    ? before.parts.at(oid).file
                                      : is_baton ? part.file
                                                 : oid;
    if (minds_files && part.file != 0 && part.file != file_before) {
      fingerprint.window.rewritten.insert(oid);
    }
  }
}

// On a Baton publisher that has no markers. Each partition that has come or gone explains one.
void judge_partition_changes(Fingerprint& fingerprint, const TableLook& look) {
  const TableLook& before = fingerprint.look;
  const auto only_in = [](const TableLook& one, const TableLook& other, Oid parent) {
    return std::ranges::count_if(one.parts, [&](const auto& each) {
      const auto same = other.parts.find(each.first);
      return each.second.parent == parent &&
             (same == other.parts.end() || same->second.parent != parent);
    });
  };
  for (const auto& [oid, part] : look.parts) {
    const auto was = before.parts.find(oid);
    if (was != before.parts.end() && !was->second.file_writers.empty() &&
        !part.file_writers.empty() &&
        *part.file_writers.begin() - *was->second.file_writers.begin() !=
            only_in(before, look, oid) + only_in(look, before, oid)) {
      fingerprint.unprove("a partition has come and gone there");
    }
  }
}

// A virtual column or its new expression changes every row, and rewrites no file. Nor does a new
// body for a function that a stored one calls, or anything on Baton.
void judge_formulas(Fingerprint& fingerprint, const TableLook& look) {
  const TableLook& before = fingerprint.look;
  for (const auto& [number, column] : look.columns) {
    const auto was = before.columns.find(number);
    if (was == before.columns.end() && column.is_generated && column.is_listed) {
      throw Doubt(fmt::format(R"(generated column "{}" has been added there)", column.name));
    }
    if (was != before.columns.end() && column.is_generated && !was->second.formula.empty() &&
        was->second.formula != column.formula) {
      throw has_another_formula(column.name);
    }
  }
}

// A Baton publisher that has no markers does not show what old rows have in a new column. On
// PostgreSQL, an attach or a detach writes the rows of all columns, and leaves no other trace.
void judge_columns(Fingerprint& fingerprint, const TableLook& look, bool goes_via_roots,
                   bool is_baton) {
  const TableLook& before = fingerprint.look;
  if (look.memberships.empty()) {
    return;
  }
  if (is_baton && look.last_column != before.last_column) {
    fingerprint.unprove("it has got a new column there");
  }
  const auto is_rewritten = [&](const auto& each) {
    const auto was = before.columns.find(each.first);
    return was == before.columns.end() || was->second.stamp != each.second.stamp;
  };
  if (!is_baton && goes_via_roots && std::ranges::all_of(look.columns, is_rewritten)) {
    fingerprint.unprove("it may have been a partition of another table there");
  }
}

// A text can have passed from one label to another only if both have been written since.
void judge_labels_of(Oid type, Fingerprint& fingerprint, const TableLook& look,
                     const catalog::Catalog& catalog, stream::Publisher& publisher) {
  const std::map<Oid, TableLook::Label>& before = fingerprint.look.labels;
  std::vector<const TableLook::Label*> written;
  std::map<std::string, std::string> new_texts;
  std::set<std::string> old_texts;
  for (const auto& [oid, label] : look.labels) {
    const TableLook::Label* was = before.contains(oid) ? &before.at(oid) : nullptr;
    if (label.type != type ||
        (was != nullptr && was->text == label.text && was->stamp == label.stamp)) {
      continue;
    }
    written.push_back(&label);
    if (was != nullptr) {
      old_texts.insert(was->text);
      if (was->text != label.text) {
        new_texts[was->text] = label.text;
      }
    }
  }
  if (written.empty()) {
    return;
  }
  const std::string& name = written.front()->type_name;
  if (!old_texts.empty()) {
    note_renamed_labels(fingerprint, catalog, name, new_texts);
  }
  const Oid own = find_counterpart(fingerprint, catalog, name);
  if (!new_texts.empty() && !publisher.is_baton()) {
    const stream::Stamp last{stream::last_transaction(publisher), true};
    for (const auto& [lost, unused] : new_texts) {
      fingerprint.lost_labels.push_back({own, lost, true, last});
    }
  }
  fingerprint.window.former_labels.insert(old_texts.begin(), old_texts.end());
  for (const TableLook::Label* label : written) {
    const bool is_reused = fingerprint.window.former_labels.contains(label->text);
    if (written.size() > 1 || is_reused) {
      fingerprint.window.unsure_labels.push_back({own, label->text, is_reused, label->stamp});
    }
  }
}

void judge_types(Fingerprint& fingerprint, const TableLook& look, const catalog::Catalog& catalog,
                 stream::Publisher& publisher) {
  std::set<Oid> enums;
  for (const auto& [oid, label] : fingerprint.look.labels) {
    enums.insert(label.type);
  }
  for (const Oid type : enums) {
    judge_labels_of(type, fingerprint, look, catalog, publisher);
  }
  for (const auto& [type, fields] : fingerprint.look.records) {
    if (look.records.contains(type) && look.records.at(type) != fields) {
      throw Doubt("the fields of a composite type in it have changed there");
    }
  }
}

// Whichever of these rows has not been written since still names the writer of the file. That one
// may also have converted the rows that it sent, which stamps a column, or leaves it to be stamped
// again.
bool was_only_truncated(const Fingerprint& fingerprint, const TableLook::Part& part) {
  const stream::Xid truncator = fingerprint.truncated_by;
  const TableLook::Columns& before = fingerprint.window.columns_before;
  const auto may_be_converted = [&](const auto& each) {
    const stream::Stamp& stamp = each.second.stamp;
    return stamp.writer == truncator ||
           (before.contains(each.first) && before.at(each.first).stamp != stamp &&
            stream::precedes(truncator, stamp.writer));
  };
  return truncator != 0 && (part.file_writers.empty() || part.file_writers.contains(truncator)) &&
         (!fingerprint.was_refilled ||
          std::ranges::none_of(fingerprint.look.columns, may_be_converted));
}

// A stream checks that nothing is written between a publication's drop and its successor.
void take_listing(Fingerprint& fingerprint, const stream::input::SourceMarker& marker, Lsn commit) {
  if ((marker.kinds & ~marker.kinds_before) != 0) {
    if (marker.awaits_successor_since == Lsn{} ||
        marker.awaits_successor_since != fingerprint.narrowed_at ||
        (marker.kinds & ~fingerprint.kinds_before) != 0) {
      return fingerprint.unprove(kWasUnpublished);
    }
    if (marker.kinds == fingerprint.kinds_before) {
      fingerprint.narrowed_at = {};
    }
  } else if (std::exchange(fingerprint.narrowed_at, commit) != commit) {
    fingerprint.kinds_before = marker.kinds_before;
  }
}

// Only of the names that those columns have.
Numbers numbers_among(const TableLook::Columns& columns, const stream::input::Relation& remote) {
  Numbers numbers;
  for (const auto& [number, column] : columns) {
    if (std::ranges::count(remote.columns, column.name, &stream::input::Relation::Column::name)) {
      numbers[column.name] = number;
    }
  }
  return numbers;
}

bool are_in_order(const Numbers& numbers, const stream::input::Relation& remote) {
  std::uint16_t last = 0;
  return std::ranges::all_of(remote.columns, [&](const auto& column) {
    const auto found = numbers.find(column.name);
    return found == numbers.end() || std::exchange(last, found->second) < found->second;
  });
}

// The relation fits the newest look. But a column that is new in the window may have got its name
// only later, from one that the relation does not show under another. Returns false if only the
// transaction's ID rules that out.
bool require_no_forerunner(const Fingerprint& fingerprint, const Numbers& numbers,
                           stream::Xid transaction) {
  const Fingerprint::Window& window = fingerprint.window;
  const TableLook::Columns& columns = fingerprint.look.columns;
  const auto is_hidden = [&](std::uint16_t number) {
    const auto found = columns.find(number);
    return found == columns.end() || (!numbers.contains(found->second.name) &&
                                      found->second.is_listed && !found->second.is_generated);
  };
  bool has_none = true;
  for (const auto& [name, number] : numbers) {
    if (number <= window.last_column_before) {
      continue;
    }
    const stream::Stamp& stamp = columns.at(number).stamp;
    const bool had_holder =
        std::ranges::any_of(window.columns_before, [&, wanted = name](const auto& each) {
          return each.second.name == wanted && is_hidden(each.first);
        });
    bool may_have_had = false;
    for (std::uint16_t earlier = window.last_column_before + 1; earlier < number; ++earlier) {
      may_have_had |= is_hidden(earlier);
    }
    has_none &= !had_holder && !may_have_had;
    if ((had_holder && !stamp.is_before(transaction)) ||
        (may_have_had && !stream::precedes(stamp.writer, transaction))) {
      throw Doubt(fmt::format(
          R"(another column has taken the name "{}" there, and a waiting change may be of either)",
          name));
    }
  }
  return has_none;
}

}  // namespace

void require_logged_parts(const TableLook& look) {
  for (const auto& [oid, part] : look.parts) {
    if (part.is_unlogged && part.parent != catalog::kNoOid && !look.memberships.empty()) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     R"(partition "{}.{}" is unlogged or foreign on the publisher)", part.schema,
                     part.name)
          .with_hint("Make it a logged table there, and then copy the table here again.");
    }
  }
}

void take_look(Fingerprint& fingerprint, TableLook look, bool goes_via_roots,
               const catalog::Catalog& catalog, stream::Lookout& lookout) {
  fingerprint.window.was_replayed |= look.life.empty() || look.life != fingerprint.look.life;
  if (fingerprint.window.was_replayed) {
    look.forget_commands();
  }
  judge_memberships(fingerprint, look);
  judge_parts(fingerprint, look, lookout);
  if (lookout.connection().is_baton()) {
    judge_partition_changes(fingerprint, look);
  }
  judge_formulas(fingerprint, look);
  judge_columns(fingerprint, look, goes_via_roots, lookout.connection().is_baton());
  judge_types(fingerprint, look, catalog, lookout.connection());
  fingerprint.look = std::move(look);
}

void take_other_list(Fingerprint& fingerprint, const TableLook& before, const TableLook& after) {
  if (!before.memberships.empty()) {  // Otherwise they may just have been dropped.
    if (!fingerprint.is_marked) {
      judge_memberships(fingerprint, before);
    }
    fingerprint.look.memberships = before.memberships;
  }
  const bool has_gap = fingerprint.narrowed_at != Lsn{} && before.memberships.empty();
  for (const Membership& membership : after.memberships) {
    if (has_gap || !is_within(membership, fingerprint.look.memberships)) {
      throw Doubt("the new publications send changes of it that the former ones did not");
    }
  }
  if (selects_less(after.memberships, fingerprint.look.memberships)) {
    throw Doubt(kSelectsLess);
  }
  fingerprint.look.publications = after.publications;
  fingerprint.look.memberships = after.memberships;
}

bool take_marker(Fingerprint& fingerprint, const stream::input::SourceMarker& marker, Lsn commit,
                 const catalog::Catalog& catalog) {
  using enum catalog::SourceChange::Kind;
  const catalog::SourceChange& change = marker.change;
  switch (change.kind) {
    case kListed:
      take_listing(fingerprint, marker, commit + 1);  // Where the commit ends.
      return false;
    case kNamed:
    case kColumnAdded:  // For ColumnSources.
      return false;
    case kFormulaChanged:
      throw has_another_formula(change.object);
    case kRowsAttached:
      if ((marker.kinds & catalog::kInsertChange) != 0) {
        fingerprint.unprove(attached_with_rows(change.object));
      }
      return false;
    case kRowsTruncated:
      if ((marker.kinds & catalog::kTruncateChange) != 0) {
        fingerprint.unprove(
            fmt::format(R"(partition "{}" has been truncated there)", change.object));
      }
      return false;
    case kRowsDetached:
    case kNoRowsDetached:
      if ((marker.kinds & catalog::kDeleteChange) != 0) {
        note_departure(fingerprint, change.object_schema, change.object,
                       change.kind == kRowsDetached);
      }
      return true;
    case kLabelRenamed:
      note_renamed_labels(fingerprint, catalog, change.object,
                          {{change.old_label, change.new_label}});
      return true;
  }
  fingerprint.unprove("it has changed there in a way that this release does not know");
  return false;
}

// The catalog does not show what else that transaction did to the new files: it may have truncated
// a partition again, or loaded the table while it was unlogged. But all the rows there must now
// have come by the stream.
bool take_truncation(Fingerprint& fingerprint, Oid remote, std::int64_t added, bool gets_all_rows,
                     stream::Lookout& lookout) {
  const TableLook& look = fingerprint.look;
  const stream::Xid truncator = fingerprint.truncated_by;
  fingerprint.window.unsent.reset();
  const bool is_the_last = std::ranges::any_of(
      look.parts, [&](const auto& part) { return part.second.file_writers.contains(truncator); });
  const bool is_seen = lookout.has_seen(truncator);  // Unseen, it still has the table locked.
  if (is_seen && !is_the_last) {
    return false;
  }
  constexpr catalog::ChangeKinds kCounted = catalog::kInsertChange | catalog::kDeleteChange;
  if (is_seen && gets_all_rows && is_within({.kinds = kCounted}, look.memberships)) {
    fingerprint.window.unsent = stream::count_rows(lookout.connection(), look.parts.at(remote));
  }
  if (fingerprint.window.unsent) {
    fingerprint.window.unsent->rows -= added;
  } else {
    fingerprint.unprove("a transaction there has emptied it, and its rows cannot be counted");
  }
  return fingerprint.window.unsent.has_value();
}

// The transaction that makes a table truncates it in place, with no trace in the catalog. Its ID is
// that of the attacher, or an earlier one if that was a savepoint.
bool take_first_change(Fingerprint& fingerprint, Oid partition, stream::Xid transaction,
                       stream::Lookout& lookout) {
  Fingerprint::Window& window = fingerprint.window;
  const auto part = fingerprint.look.parts.find(partition);
  const bool counts = window.unwritten.erase(partition) != 0 &&
                      part != fingerprint.look.parts.end() &&
                      !stream::precedes(part->second.attached.writer, transaction) &&
                      !window.counted.contains(partition);
  if (counts) {
    count_partition(fingerprint, fingerprint.look, partition,
                    fmt::format(R"(partition "{}" may have been truncated there by the )"
                                "transaction that made it",
                                part->second.name),
                    lookout);
  }
  if (const auto counted = window.counted.find(partition); counted != window.counted.end()) {
    counted->second.is_described = true;
  }
  return counts;
}

void judge_window(Fingerprint& fingerprint) {
  if (fingerprint.window.unsent && fingerprint.window.unsent->rows != 0) {
    fingerprint.unprove("since its TRUNCATE there, it has other rows than were sent");
  }
  for (const auto& [oid, partition] : fingerprint.window.counted) {
    if (partition.sent != partition.there.rows) {
      fingerprint.unprove(partition.doubt);
    }
  }
  for (const auto& [oid, part] : fingerprint.look.parts) {
    if (fingerprint.window.rewritten.contains(oid) && !was_only_truncated(fingerprint, part)) {
      fingerprint.unprove(fmt::format(R"("{}" has been rewritten or emptied there)", part.name));
    }
  }
  if (!fingerprint.window.rewritten.empty()) {
    fingerprint.truncated_by = 0;
  }
}

void judge_sent_columns(Fingerprint& fingerprint, const stream::input::Relation& remote) {
  const TableLook::Columns& before = fingerprint.window.columns_before;
  for (const auto& [number, column] : fingerprint.look.columns) {
    const auto was = before.find(number);
    if (was != before.end() && was->second.name == column.name && was->second.is_listed &&
        column.is_listed && !was->second.is_generated &&
        std::ranges::count(remote.columns, column.name, &stream::input::Relation::Column::name) ==
            0) {
      fingerprint.unprove(fmt::format(R"(a change has come without column "{}")", column.name));
    }
  }
}

NumberedColumns number_columns(const Fingerprint& fingerprint,
                               const stream::input::Relation& remote, stream::Xid transaction) {
  Numbers now = numbers_among(fingerprint.look.columns, remote);
  const bool has_all_names = now.size() == remote.columns.size();
  if (has_all_names && are_in_order(now, remote)) {
    return {now, !fingerprint.is_pending() || require_no_forerunner(fingerprint, now, transaction)};
  }
  Numbers before = numbers_among(
      fingerprint.is_pending() ? fingerprint.window.columns_before : fingerprint.look.columns,
      remote);
  if (!are_in_order(before, remote)) {
    throw Doubt("its columns have had each other's names there");
  }
  return {before};
}

}  // namespace baton::sql::subscriptions
