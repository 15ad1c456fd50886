#include "txn/validator.h"

#include <mutex>

#include "base/schedule_point.h"
#include "txn/core.h"

namespace baton::txn {
namespace {

bool any_overlaps(std::string_view written, const auto&... reads) {
  for (PackedSpans each(written); each.advance();) {
    if ((reads.overlaps(each) || ...)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Validator::Validator(Core& core, Dependencies& dependencies,
                     const std::function<Lsn()>& check_schema)
    : core_(core),
      dependencies_(dependencies),
      check_schema_(check_schema),
      earlier_(core.lock_budget),
      statement_(core.lock_budget),
      under_locks_(core.lock_budget) {}

void Validator::begin() { schema_version_ = core_.order.newest_schema_version(); }

void Validator::note(const KeySpan& span, ReadUse use) {
  const std::scoped_lock guard(noting_);
  (use == ReadUse::kUnderLock ? under_locks_ : statement_)
      .add(span,
           use == ReadUse::kSkipping ? ReadSet::Erases::kAreHarmless : ReadSet::Erases::kConflict);
}

bool Validator::replace_read(TreeId tree, std::string_view key) {
  if (!statement_.has_only_once(tree, key)) {
    return false;
  }
  statement_.forget(tree, key);
  under_locks_.add(KeySpan::of_key(tree, key));
  is_ahead_ = true;
  return true;
}

// None of it goes with the running statement, since it is given only once.
void Validator::note_locks_lost(WriteSet& written) {
  is_ahead_ = is_ahead_ || !under_locks_.empty();
  earlier_.take(under_locks_);
  written.take_news([this](const KeySpan& span) { earlier_.add(span); });
}

bool Validator::conflicts(std::string_view written) const {
  return any_overlaps(written, earlier_, statement_);
}

bool Validator::is_statement_behind() const {
  const auto finds = [this](const auto&... reads) {
    return !(reads.empty() && ...) && watch_.look([&](std::string_view written) {
      return any_overlaps(written, reads...);
    }) != Found::kNothing;
  };
  return !finds(earlier_) && finds(statement_, under_locks_);
}

void Validator::start() {
  if (!watch_.is_on()) {
    Snapshot unused;
    core_.order.watch_from_end(watch_, unused);
  }
}

void Validator::start_at(const Snapshot& imported) {
  core_.order.watch_from(watch_, imported.position);
  schema_version_ = std::min(schema_version_, imported.schema_version);
}

bool Validator::move_to_end(Snapshot& appended, std::optional<Lsn> schema_version) {
  if (!has_reads()) {
    if (!core_.order.watch_from_end(watch_, appended, schema_version)) {
      return false;
    }
  } else {
    core_.order.copy_appended(appended);
    schedule_point("validator.before_move");
    if (appended.schema_version != schema_version.value_or(appended.schema_version) ||
        watch_.pass([this](std::string_view written) { return conflicts(written); },
                    appended.position) != Found::kNothing) {
      return false;
    }
  }
  is_ahead_ = false;
  return true;
}

// The error tells of a commit, which may not be saved yet.
void Validator::require_nothing(Found found) const {
  if (found == Found::kNothing) {
    return;
  }
  dependencies_.add(Reveals::kContents, core_.order.last_ending());
  throw SqlError(sqlstate::kSerializationFailure,
                 "could not serialize access due to read/write dependencies among transactions")
      .with_detail(found == Found::kConflict
                       ? "Another transaction has changed what this one read, and committed."
                       : "More has been committed since this transaction's snapshot than the "
                         "node remembers.")
      .with_hint("The transaction might succeed if retried.");
}

void Validator::require_current() const {
  if (has_reads()) {
    require_nothing(watch_.look([this](std::string_view written) { return conflicts(written); }));
  }
}

void Validator::prepare_commit() {
  if (const Lsn newest = core_.order.newest_schema_version(); schema_version_ != newest) {
    schema_version_ = check_schema_ ? check_schema_() : newest;
  }
  if (has_reads()) {
    require_nothing(watch_.pass([this](std::string_view written) { return conflicts(written); }));
  }
  schedule_point("validator.prepared");
}

bool Validator::allows_commit(Lsn schema_version) {
  return schema_version_ == schema_version &&
         (!has_reads() || watch_.pass([this](std::string_view written) {
           return conflicts(written);
         }) == Found::kNothing);
}

void Validator::end() {
  watch_.end();
  is_ahead_ = false;
  earlier_.clear();
  statement_.clear();
  under_locks_.clear();
}

}  // namespace baton::txn
