// Which of our labels and partitions stand for which of the publisher's. A migration changes the
// two sides at different moments, and the stream names neither by more than its text.
#pragma once

#include <set>

#include "base/error.h"
#include "sql/session/subscriptions/fingerprint.h"

namespace baton::sql::subscriptions {

// Going on could store a wrong row, and no change here could prevent that. It never leaves
// the SourceWatch, which has it stored (doubts.h).
struct Doubt : std::exception {
  explicit Doubt(std::string why) : reason(std::move(why)) {}

  std::string reason;
};

// In a value of that type, at any depth.
std::set<Oid> enums_in(const catalog::Catalog& catalog, types::TypeId type);

// Whether our partition has been detached or dropped.
bool has_left_here(const catalog::Catalog& catalog, Oid partition,
                   const Fingerprint::Partition& known);
// Null if it has gone with its type.
const std::string* text_here(const catalog::Catalog& catalog, Oid label,
                             const Fingerprint::Label& known);

// Call when the table may have changed here. What is new stands for its namesake.
void note_own_side(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                   const catalog::Table& table);

// The enum of that name in our table's columns. No OID unless there is just one.
Oid find_counterpart(const Fingerprint& fingerprint, const catalog::Catalog& catalog,
                     const std::string& type_name);
// Follows renames on the publisher, all at once. Throws Doubt if the type has no counterpart.
void note_renamed_labels(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                         const std::string& type_name,
                         const std::map<std::string, std::string>& new_texts);
// For a partition that has left the table there. Its namesake here must leave too, but may have
// other bounds.
void note_departure(Fingerprint& fingerprint, const std::string& schema, const std::string& name,
                    bool may_have_rows);
// The reason to compare the table if it, or a partition, has been rewritten or emptied here since
// it was last seen. Otherwise nothing.
std::string find_rewritten_here(const Fingerprint& fingerprint, const catalog::Catalog& catalog);
// For tables that the subscription itself has emptied, with their partitions.
void note_emptied(Fingerprint& fingerprint, const catalog::Catalog& catalog,
                  std::span<const Oid> tables);
// The reason to compare a table that one of our partitions has left.
std::string left_here(const Fingerprint::Partition& known);
// Whether the reason is a change on this side, which the publisher may be about to make too.
inline bool is_own_change(std::string_view reason) { return reason.ends_with(" here"); }

// 55000, if one of those is still to be done here.
std::optional<SqlError> find_owed(const Fingerprint& fingerprint, const catalog::Catalog& catalog,
                                  const catalog::Table& table);
// Call when none is, and the stream has passed them.
void forget_what_was_owed(Fingerprint& fingerprint);

}  // namespace baton::sql::subscriptions
