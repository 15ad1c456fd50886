#include "txn/participants.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "base/schedule_point.h"

namespace baton::txn {
namespace {

LockName name_of(const std::uint64_t& table) {
  return {TreeId{}, {reinterpret_cast<const char*>(&table), sizeof table}};
}

}  // namespace

void Participants::add(Participant& participant) {
  const std::scoped_lock lock(all_mutex_);
  all_.insert(&participant);
}

void Participants::remove(Participant& participant) {
  const std::scoped_lock lock(all_mutex_);
  all_.erase(&participant);
}

void Participants::add_writer(Participant& writer) {
  Shard& shard = shard_of(writer.id);
  const std::scoped_lock lock(shard.lock);
  shard.writers.emplace(writer.id, &writer);
  if (count_undoing(writer) != 0) [[unlikely]] {
    ++shard.undoing;
  }
}

void Participants::release_rows(Participant& writer, runtime::WakeBatch& wakes) {
  for (const Grant& grant : writer.entered_rows) {
    locks_.release(writer.locker, grant, wakes);
  }
  writer.entered_rows.clear();
}

void Participants::remove_writer(Participant& writer, runtime::WakeBatch& wakes) {
  Shard& shard = shard_of(writer.id);
  const std::scoped_lock lock(shard.lock);
  shard.writers.erase(writer.id);
  if (count_undoing(writer) != 0) [[unlikely]] {
    --shard.undoing;
    writer.undone_from = Participant::kNothingUndone;
  }
  release_rows(writer, wakes);
}

void Participants::set_undone_from(Participant& writer, std::uint64_t statement,
                                   runtime::WakeBatch& wakes) {
  Shard& shard = shard_of(writer.id);
  const std::scoped_lock lock(shard.lock);
  const int before = count_undoing(writer);
  writer.undone_from = statement;
  shard.undoing += count_undoing(writer) - before;
  release_rows(writer, wakes);
}

bool Participants::is_being_undone(const tree::Stamp& stamp) {
  Shard& shard = shard_of(stamp.writer);
  if (shard.undoing == 0) [[likely]] {
    return false;
  }
  const std::scoped_lock lock(shard.lock);
  const auto found = shard.writers.find(stamp.writer);
  return found != shard.writers.end() && stamp.statement >= found->second->undone_from;
}

void Participants::hand_over(Participant& writer, Participant& heir, runtime::WakeBatch& wakes) {
  Shard& shard = shard_of(writer.id);
  const std::scoped_lock lock(shard.lock);
  shard.writers[writer.id] = &heir;
  shard.undoing += count_undoing(heir) - count_undoing(writer);
  writer.undone_from = Participant::kNothingUndone;
  release_rows(writer, wakes);
}

bool Participants::is_writing(TxnId id) {
  Shard& shard = shard_of(id);
  const std::scoped_lock lock(shard.lock);
  return shard.writers.contains(id);
}

bool Participants::is_writing_but_asleep(TxnId id) {
  Shard& shard = shard_of(id);
  const std::scoped_lock lock(shard.lock);
  const auto found = shard.writers.find(id);
  return found != shard.writers.end() && (!found->second->task || found->second->task->is_parked());
}

TxnId Participants::oldest_writer() {
  TxnId oldest{UINT64_MAX};
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.lock);
    for (const auto& [id, writer] : shard.writers) {
      oldest = writer->is_stranded ? oldest : std::min(oldest, id);
    }
  }
  return oldest;
}

bool Participants::enter_row_lock(TxnId id, const LockName& row, LockMode mode,
                                  std::optional<std::uint32_t> statement) {
  Shard& shard = shard_of(id);
  const std::scoped_lock lock(shard.lock);
  const auto found = shard.writers.find(id);
  if (found == shard.writers.end()) {
    return false;
  }
  Participant& writer = *found->second;
  if (writer.is_stranded) {
    throw left_by_stranded(id);
  }
  if (statement && *statement >= writer.undone_from) {
    return true;
  }
  if (const std::optional<Grant> grant = locks_.enter_holder(writer.locker, row, mode)) {
    writer.entered_rows.push_back(*grant);
  }
  return true;
}

void Participants::interrupt_writer(TxnId id, const SqlError& error) {
  Shard& shard = shard_of(id);
  const std::scoped_lock lock(shard.lock);
  const auto found = shard.writers.find(id);
  if (found != shard.writers.end() && found->second->task) {
    found->second->task->interrupt(error);
  }
}

void Participants::list_writers(tree::VersionPageNumber last_page,
                                std::map<TxnId, VersionSpan>& writers) {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.lock);
    for (const auto& [id, writer] : shard.writers) {
      if (const auto first = writer->first_version_page.load(); first != Participant::kNoVersions) {
        writers[id] = {first, std::max(first, last_page), writer->undo_log_bytes};
      }
    }
  }
}

void Participants::list_holders(std::vector<PinRegistry::Holder>& holders) {
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.lock);
    for (const auto& [id, writer] : shard.writers) {
      if (!writer->is_stranded) {
        holders.push_back({writer->owner, id, writer->writing_since});
      }
    }
  }
}

void Participants::enter_table_locks(std::uint64_t table) {
  const std::scoped_lock lock(all_mutex_);
  for (Participant* participant : all_) {
    const std::scoped_lock guard(participant->tables_lock);
    for (Participant::Table& held : participant->tables) {
      if (held.table == table && !held.grant) {
        held.grant = locks_.enter_holder(participant->locker, name_of(table), mode_of(held.mode));
      }
    }
  }
}

void Participants::count_request(std::uint64_t table, TableLock mode, int change) {
  if (bars_writers(mode)) {
    exclusives_of(table).requests += change;
  }
  if (mode == TableLock::kAccessExclusive) {
    readers_barred_ += change;
  }
}

bool Participants::begin_chore(std::uint64_t table) {
  Exclusives& exclusives = exclusives_of(table);
  ++exclusives.chores;
  const bool may_begin = exclusives.requests == 0;
  exclusives.chores -= may_begin ? 0 : 1;
  return may_begin;
}

bool Participants::lock_table(Participant& participant, std::uint64_t table, TableLock mode,
                              bool may_wait, Deadline deadline) {
  const bool exclusive = bars_writers(mode);
  Exclusives& exclusives = exclusives_of(table);
  {
    const std::scoped_lock guard(participant.tables_lock);
    if (std::ranges::any_of(participant.tables, [&](const Participant::Table& held) {
          return held.table == table &&
                 barred_by(mode_of(held.mode)).includes(barred_by(mode_of(mode)));
        })) {
      return true;
    }
    if (mode == TableLock::kWrite && exclusives.requests == 0) {
      exclusives.left.pass_to(participant.locker.dependencies);
      participant.tables.push_back({table, mode});
      return true;
    }
  }
  absl::Cleanup on_failure = [&] { count_request(table, mode, -1); };
  count_request(table, mode, 1);
  if (exclusive) {
    // The chore may be waiting for the caller, which only the lock table would find out.
    for (const Deadline end = after(std::chrono::seconds(1));
         exclusives.chores != 0 && Clock::now() < end;) {
      runtime::sleep_for(std::chrono::microseconds(200), runtime::Interruptible::kYes);
    }
    enter_table_locks(table);
  }
  Grant grant;
  const LockTable::Result result = locks_.request(participant.locker,
                                                  {.name = name_of(table),
                                                   .mode = mode_of(mode),
                                                   .may_wait = may_wait,
                                                   .outlasts_others = true},
                                                  grant);
  if (result == LockTable::Result::kBusy) {
    return false;
  }
  if (result == LockTable::Result::kQueued) {
    schedule_point("table.before_wait");
    locks_.wait(participant.locker, grant, {deadline, exclusive});
  }
  std::move(on_failure).Cancel();
  const std::scoped_lock guard(participant.tables_lock);
  participant.tables.push_back({table, mode, grant});
  return true;
}

void Participants::release_tables(Participant& participant, std::size_t kept,
                                  runtime::WakeBatch& wakes) {
  const std::scoped_lock guard(participant.tables_lock);
  for (; participant.tables.size() > kept; participant.tables.pop_back()) {
    const Participant::Table& held = participant.tables.back();
    if (held.grant) {
      locks_.release(participant.locker, *held.grant, wakes);
    }
    if (bars_writers(held.mode)) {
      exclusives_of(held.table).left.leave(participant.locker.dependencies);
    }
    count_request(held.table, held.mode, -1);
  }
}

}  // namespace baton::txn
