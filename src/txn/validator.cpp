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
      under_locks_(core.lock_budget),
      lost_(core.lock_budget) {}

void Validator::begin() { schema_version_ = core_.order.newest_schema_version(); }

void Validator::note(const KeySpan& span, ReadUse use) {
  const std::scoped_lock guard(noting_);
  (use == ReadUse::kUnderLock ? under_locks_ : statement_)
      .add(span,
           use == ReadUse::kSkipping ? ReadSet::Erases::kAreHarmless : ReadSet::Erases::kConflict);
}

void Validator::note_schema(Lsn version, ReadUse use) {
  (use == ReadUse::kUnderLock ? schemas_under_locks_ : schemas_).add({version, version});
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

void Validator::note_locks_lost(WriteSet& written) {
  schemas_.add(schemas_under_locks_);
  lost_.take(under_locks_);
  written.take_news([this](const KeySpan& span) { lost_.add(span); });
  if (!lost_.empty()) {
    lost_at_ = core_.order.last_ending();
  }
}

// Such reads were of the newest rows. This is put off, since a loop can roll back very often.
void Validator::judge_lost_reads() {
  const Lsn through = *std::exchange(lost_at_, std::nullopt);
  const auto was_read = [this](std::string_view written) { return any_overlaps(written, lost_); };
  is_ahead_ = is_ahead_ || watch_.look(was_read, through) != Found::kNothing;
}

void Validator::begin_statement() {
  if (!lost_.empty()) [[unlikely]] {
    is_ahead();
    earlier_.take(lost_);
  }
  earlier_.take(statement_);
}

// Its savepoints go with it, and none of those could free an earlier statement's lock.
void Validator::forget_statement() {
  statement_.clear();
  under_locks_.take(lost_);
  lost_at_.reset();
}

bool Validator::conflicts(std::string_view written) const {
  return reads_everything_ || any_overlaps(written, earlier_, statement_, lost_);
}

bool Validator::is_statement_behind() const {
  const auto finds = [this](const auto&... reads) {
    return !(reads.empty() && ...) && watch_.look([&](std::string_view written) {
      return any_overlaps(written, reads...);
    }) != Found::kNothing;
  };
  return !finds(earlier_) && finds(statement_, under_locks_, lost_);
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
  note_schema(imported.schema_version, ReadUse::kResult);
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
  note_schema(appended.schema_version, ReadUse::kResult);
  is_ahead_ = false;
  lost_at_.reset();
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

void Validator::require_current() {
  if (is_ahead() && schema_version_ != core_.order.newest_schema_version() && check_schema_) {
    check_schema_();
  }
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
  is_ahead_ = reads_everything_ = false;
  lost_at_.reset();
  schemas_ = schemas_under_locks_ = {};
  lost_.clear();
  earlier_.clear();
  statement_.clear();
  under_locks_.clear();
}

}  // namespace baton::txn
