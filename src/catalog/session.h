// One SQL session's way into the catalog and its sequences. Not thread-safe.
//
// A statement goes:
//
//   for (;;) {
//     View view = transaction.begin_statement(intent);
//     const CatalogPtr& catalog = session.catalog(view);
//     ...find or make the plan for exactly that catalog object...
//     if (session.lock_for_write(*catalog, the tables that it writes)) break;
//   }
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/error.h"
#include "catalog/catalog.h"
#include "catalog/deferred_checks.h"
#include "catalog/manager.h"
#include "catalog/schema_reads.h"
#include "catalog/temporary_shapes.h"
#include "txn/transaction.h"

namespace baton::catalog {

class TriggerHost;
struct Lookups;

class Session {
 public:
  // While it lives, expressions run as the table's owner. A role's OID stands for that role.
  class [[nodiscard]] AsOwner {
   public:
    AsOwner(Session& session, Oid object) : session_(session), before_(session.acting_for_) {
      session.act_for(object);
    }
    AsOwner(Session& session, const Table& table) : AsOwner(session, table.oid) {}
    AsOwner(const AsOwner&) = delete;
    AsOwner& operator=(const AsOwner&) = delete;
    ~AsOwner() { session_.act_for(before_); }

   private:
    Session& session_;
    const Oid before_;
  };

  Session(Manager& manager, txn::Transaction& transaction);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() { transaction_.set_schema_check(nullptr); }

  Manager& manager() const { return manager_; }
  txn::Transaction& transaction() const { return transaction_; }
  DeferredChecks& deferred() { return deferred_; }
  TemporaryShapes& temporary() { return temporary_; }
  // The same, for a change to its shapes.
  TemporaryShapes& change_temporary() {
    forget_catalogs();
    return temporary_;
  }
  Counter& counter(CounterId id) {
    return is_temporary(raw(id)) ? temporary_.counter(id) : manager_.counters().find(id);
  }
  // Where a transaction that is serializable on a primary notes what it reads of the catalog. Null
  // for any other.
  SchemaReads* schema_reads() { return is_serializable_ ? &schema_reads_ : nullptr; }
  void set_serializable(bool is_serializable) { is_serializable_ = is_serializable; }
  // Call as a schema change ends. Such a transaction comes to depend on what it has not locked.
  void depend_on(const Lookups& lookups);
  Lsn newest_catalogs_version() const { return newest_version_; }  // As of the last call for that.
  // Needed only once a table has a trigger.
  void set_triggers(TriggerHost& host) { triggers_ = &host; }
  bool has_triggers() const { return triggers_ != nullptr; }
  TriggerHost& triggers() const { return *triggers_; }
  // By this a dump shows that it knows of policies, functions and triggers.
  void note_policies_read() { has_read_policies_ = true; }
  bool has_read_policies() const { return has_read_policies_; }
  Oid acting_for() const { return acting_for_; }  // The object of an AsOwner, or kNoOid.
  void on_new_actor(std::function<void()> follow) { follow_actor_ = std::move(follow); }
  // Set while a deleted row's entries in it are worked out, which takes no right to its functions.
  const Index* erasing_from = nullptr;

  // Lets it write to that subscription's Subscription::filling, which lock_for_write() refuses.
  void copy_for(Oid subscription) { copies_for_ = subscription; }
  void refuse_tables_being_filled(const Catalog& newest, std::span<const Oid> tables) const;

  // While it lives, a view of that snapshot, which is not this transaction's, has that catalog and
  // none of the transaction's own DDL. The arguments must outlive it.
  struct [[nodiscard]] InPast {
    InPast(Session& owner, const txn::View& view, const CatalogPtr& of_view)
        : session(owner),
          snapshot(&view.snapshot()),
          catalog(of_view),
          outer(std::exchange(owner.past_, this)) {}
    InPast(const InPast&) = delete;
    InPast& operator=(const InPast&) = delete;
    ~InPast() { session.past_ = outer; }

    Session& session;
    const txn::Snapshot* const snapshot;
    const CatalogPtr& catalog;
    const InPast* const outer;
  };

  // The view's catalog, with this transaction's own DDL. While nothing changes this is two
  // comparisons and touches no shared memory. The reference is valid until the next call.
  const CatalogPtr& catalog(const txn::View& view) {
    if (past_ != nullptr && &view.snapshot() == past_->snapshot) [[unlikely]] {
      return past_->catalog;
    }
    if (view.schema_version() != version_ || !catalog_) [[unlikely]] {
      refresh(view);
    }
    return catalog_;
  }

  // The same for a new view.
  const CatalogPtr& snapshot_catalog() {
    return catalog(transaction_.begin_statement(txn::Transaction::Intent::kRead));
  }
  // Whether a new view would surely have that catalog. It is much cheaper than making one.
  bool is_current(const Catalog* catalog) const {
    return catalog == catalog_.get() && (transaction_.isolation() == txn::Isolation::kRepeatableRead
                                             ? transaction_.has_snapshot()
                                             : version_ == transaction_.newest_schema_version());
  }

  // Takes the writers' lock on tables: those that a statement writes or locks rows of, and those
  // that it can reach (key_reach.h). `catalog` is what catalog() last gave. Returns false if one of
  // them has a newer shape, and the statement must start again with a new view. Under REPEATABLE
  // READ the transaction's catalog then takes in that shape, or this throws 40001 (newer_shape.h).
  // It also throws that if a function that one of them runs has changed since the snapshot.
  [[nodiscard]] bool lock_for_write(const Catalog& catalog, std::span<const Oid> tables,
                                    SearchPath path = {});
  // A table in no publication logs no changes. So a transaction that has changed a publication logs
  // that it writes at all, for streams whose own is missing just then. lock_for_write() calls this.
  void note_write();
  // Starts that, and returns whether the transaction had written before it started.
  bool log_writes() {
    logs_writes_ = true;
    return has_unlogged_writes_;
  }
  bool logs_writes() const { return logs_writes_; }
  // For a relation that is about to be changed. Under REPEATABLE READ, throws 40001 if its name has
  // passed to another.
  void require_name(const Catalog& catalog, const Table& table, SearchPath path);

  // Under REPEATABLE READ a writer goes on when a partition that it does not touch comes or goes.
  // So it calls this for each that it does, or with the table that had none for a key. Throws
  // 40001.
  void require_same_partition(const Catalog& catalog, const Table& table);
  // Whether a temporary table's new rows must keep rules that the snapshot lacks (newer_rules.h).
  // On a replica they need not, since none of them can reach another table.
  bool may_have_newer_rules() const;

  // Whether that has given the transaction a shape that its snapshot lacks.
  bool has_newer_shapes() const { return !adopted_.empty(); }

  // The newest committed shapes, with this transaction's own DDL.
  const CatalogPtr& newest_catalog();

  // Call after every commit or rollback, and after every rollback to a savepoint.
  void end_transaction();
  void rolled_back_to_savepoint();
  // For shape_rows.h, before it writes the row with this key.
  void will_write(std::uint64_t key);

  // nextval, currval, lastval and setval. The caller refuses the first and last in a read-only
  // transaction. They throw 42809 if the table is not a sequence.
  std::int64_t next_value(const Table& sequence);
  std::int64_t current_value(const Table& sequence) const;
  std::int64_t last_value() const;
  Oid last_sequence() const { return last_sequence_; }
  void set_value(const Table& sequence, std::int64_t value, bool called);
  CounterState read_sequence(const Table& sequence);
  void discard_sequences();

  // What currval and lastval give. No rollback changes that, so whoever runs a statement again
  // without the client's knowledge restores it. The values that were drawn stay used.
  class DrawnValues {
   public:
    explicit DrawnValues(Session& session)
        : session_(session), last_sequence_(session.last_sequence_) {
      session.drawn_marks_.push_back(this);
    }
    DrawnValues(const DrawnValues&) = delete;
    DrawnValues& operator=(const DrawnValues&) = delete;
    ~DrawnValues() { std::erase(session_.drawn_marks_, this); }

    // To what they were when this was made.
    void restore() const;

   private:
    friend class Session;

    Session& session_;
    const Oid last_sequence_;
    absl::flat_hash_map<Oid, std::optional<std::int64_t>> replaced_;
  };

 private:
  struct SequenceUse {
    CounterId id{};
    Counter* counter = nullptr;
    std::optional<std::int64_t> current;
  };

  struct Adopted {
    TablePtr shape;
    std::uint64_t revision;  // Of the newest shape that it was made from.
  };

  // A catalog with this transaction's own DDL, but for the rows that it has written since.
  struct Own {
    CatalogPtr catalog;
    Lsn version{};
    std::vector<std::uint64_t> written_since;
  };

  void act_for(Oid object) {
    if (std::exchange(acting_for_, object) != object && follow_actor_) {
      follow_actor_();
    }
  }
  void refresh(const txn::View& view);
  Lsn check_schema_reads();
  const CatalogPtr& with_own_changes(const txn::View& view, Own& own);
  bool is_newest(const Table& table, const Catalog& newest) const;
  bool is_newest_in_tree(const Catalog& catalog, const Table& table, const Catalog& newest) const;
  bool adopt(const Catalog& catalog, const Table& table, const Catalog& newest);
  void require_same_routines(const Catalog& catalog, const Table& table);
  void forget_catalogs();
  const Table& lock_sequence(const Table* sequence);
  SequenceUse& use_of(const Table& sequence);
  void set_current(Oid sequence, SequenceUse& use, std::optional<std::int64_t> value);
  void forget_dropped_sequences();

  Manager& manager_;
  txn::Transaction& transaction_;
  DeferredChecks deferred_;
  SchemaReads schema_reads_;
  TemporaryShapes temporary_{transaction_};
  TriggerHost* triggers_ = nullptr;
  const InPast* past_ = nullptr;
  Oid acting_for_ = kNoOid;
  bool has_read_policies_ = false;
  std::function<void()> follow_actor_;
  Oid copies_for_ = kNoOid;
  bool is_serializable_ = false;
  bool wrote_catalog_ = false;
  bool logs_writes_ = false;
  bool has_unlogged_writes_ = false;
  Lsn version_{};
  CatalogPtr catalog_;
  Lsn newest_version_{};
  CatalogPtr newest_;
  Own own_;
  Own own_newest_;
  absl::flat_hash_map<Oid, Adopted> adopted_;
  absl::flat_hash_map<Oid, Lsn> routines_checked_;  // For each table, against which schema version.
  absl::flat_hash_map<Oid, SequenceUse> sequences_;
  std::size_t sequences_kept_ = 0;  // When the dropped ones were last forgotten.
  Oid last_sequence_ = kNoOid;
  std::vector<DrawnValues*> drawn_marks_;
};

// The 40001 for a transaction whose snapshot has an outdated shape of the named relation.
SqlError outdated_shape(std::string_view relation);

}  // namespace baton::catalog
