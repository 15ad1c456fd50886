#include "sql/session/routines/event_triggers.h"

#include <absl/cleanup/cleanup.h>

#include <map>
#include <set>

#include "sql/bind/routine_names.h"
#include "sql/ddl/event_triggers.h"
#include "sql/session/routines/activation.h"
#include "types/io.h"
#include "types/row_list.h"
#include "types/scan.h"

namespace baton::sql::routines {
namespace {

// What the command has made, and the first other object that it has changed.
class ChangedObjects {
 public:
  ChangedObjects(const SchemaEvent& event, const catalog::Catalog& now, types::RowList& rows)
      : event_(event), now_(now), rows_(rows) {}

  void add(catalog::Oid oid) {
    if (const catalog::Table* table = now_.find_table(oid)) {
      add_relation({table}, catalog::kind_name(*table));
      for (const catalog::Index& index : table->indexes) {
        add_relation({table, &index}, "index");
      }
    } else if (const catalog::Routine* routine = now_.find_routine(oid)) {
      add_row(kRoutines, oid, event_.before->find_routine(oid) == nullptr, routine->kind_name(),
              routine_signature(*routine, now_, {}), routine->schema);
    } else if (const catalog::Schema* schema = now_.find_schema(oid)) {
      add_row(kSchemas, oid, event_.before->find_schema(oid) == nullptr, "schema",
              types::quote_identifier(schema->name), catalog::kNoOid);
    }
  }

  void add_subscriptions() {
    for (const catalog::Subscription& each : now_.subscriptions()) {
      const catalog::Subscription* was = event_.before->find_subscription(each.oid);
      if ((was != nullptr ? was : &each)->name == event_.subscription) {
        add_row(kSubscriptions, each.oid, was == nullptr, "subscription",
                types::quote_identifier(each.name), catalog::kNoOid);
      }
    }
  }

  bool has_any() const { return !listed_.empty(); }

 private:
  static constexpr catalog::Oid kRelations = 1259;
  static constexpr catalog::Oid kRoutines = 1255;
  static constexpr catalog::Oid kSchemas = 2615;
  static constexpr catalog::Oid kSubscriptions = 6100;

  void add_relation(catalog::Relation relation, std::string_view kind) {
    add_row(kRelations, relation.oid(), !event_.before->find_relation(relation.oid()), kind,
            regclass_name(relation, now_, {}), relation.table->schema);
  }

  void add_row(catalog::Oid list, catalog::Oid oid, bool is_new, std::string_view kind,
               const std::string& identity, catalog::Oid schema) {
    const std::string tag = (is_new ? "CREATE " : "ALTER ") + types::to_upper(kind);
    const bool is_named =
        !has_named_ && kind != "index" &&
        (event_.tag.ends_with(types::to_upper(kind)) || event_.tag == "SELECT INTO");
    if (!(is_new || is_named) || !listed_.insert(oid).second) {
      return;
    }
    has_named_ |= is_named;
    for (const Value value :
         {Value::of_int(list), Value::of_int(oid), Value::of_int(0),
          Value::of_bytes(is_named ? event_.tag : tag), Value::of_bytes(kind),
          schema != catalog::kNoOid ? Value::of_bytes(now_.schema_name(schema)) : Value(),
          Value::of_bytes(identity), Value::of_bool(false)}) {
      rows_.add(value);
    }
  }

  const SchemaEvent& event_;
  const catalog::Catalog& now_;
  types::RowList& rows_;
  std::set<catalog::Oid> listed_;
  bool has_named_ = false;
};

std::unique_ptr<types::RowSource> list_changed_objects(const types::Call& call) {
  Environment& env = env_of(call);
  const SchemaEvent* event = env.schema_event;
  if (event == nullptr) {
    throw SqlError(
        SqlState{"39P03"},
        "pg_event_trigger_ddl_commands() can only be called in an event trigger function");
  }
  auto rows = std::make_unique<types::RowList>();
  if (event->tag.starts_with("DROP") || !event->has_ended) {
    return rows;
  }
  if (!event->granted_on.empty()) {
    for (const Value value :
         {Value(), Value(), Value(), Value::of_bytes(event->tag),
          Value::of_bytes(event->granted_on), Value(), Value(), Value::of_bool(false)}) {
      rows->add(value);
    }
    return rows;
  }
  const catalog::CatalogPtr now = env.catalogs.newest_catalog();
  ChangedObjects objects(*event, *now, *rows);
  std::ranges::for_each(event->saved, [&](catalog::Oid oid) { objects.add(oid); });
  objects.add_subscriptions();
  constexpr std::array kListedKinds{"TABLE", "VIEW", "SEQUENCE", "CREATE INDEX", "SCHEMA"};
  if (!objects.has_any() && std::ranges::none_of(kListedKinds, [&](const char* kind) {
        return event->tag.ends_with(kind);
      })) {
    throw unsupported(fmt::format("listing the objects of {}", event->tag));
  }
  return rows;
}

}  // namespace

void fire_event_triggers(Environment& env, const SchemaEvent& event) {
  if (!ddl::fires_event_triggers(event.tag) || env.block.began_on_replica() || env.is_restoring()) {
    return;
  }
  const catalog::CatalogPtr catalog = env.catalogs.newest_catalog();
  std::map<std::string_view, std::pair<const catalog::Routine*, const catalog::EventTrigger*>> due;
  for (const catalog::Routine& function : catalog->routines_for_events()) {
    for (const catalog::EventTrigger& trigger : function.event_triggers) {
      if (trigger.at_start != event.has_ended && (trigger.state == 'O' || trigger.state == 'A') &&
          (trigger.tags.empty() || std::ranges::count(trigger.tags, event.tag) != 0)) {
        due[trigger.name] = {&function, &trigger};
      }
    }
  }
  for (const auto& [name, each] : due) {
    const absl::Cleanup leave = [&env, outer = std::exchange(env.schema_event, &event)] {
      env.schema_event = outer;
      env.use_newest_catalog();
    };
    env.use_catalog(catalog);
    Activation call(env, *each.first, {});
    call.variables[0].borrow(Value::of_bytes(each.second->event()), call.context());
    call.variables[1].borrow(Value::of_bytes(event.tag), call.context());
    call.run();
  }
}

void run_between_event_triggers(Environment& env, SchemaEvent event,
                                absl::FunctionRef<void()> command) {
  event.before = env.catalogs.newest_catalog();
  fire_event_triggers(env, event);
  command();
  event.has_ended = true;
  fire_event_triggers(env, event);
}

void add_event_functions(types::Registry& registry) {
  using enum types::TypeId;
  registry.set_function("pg_event_trigger_ddl_commands", {}, kRecord, list_changed_objects)
      .stable()
      .with_columns({{"classid", kOid},
                     {"objid", kOid},
                     {"objsubid", kInt4},
                     {"command_tag", kText},
                     {"object_type", kText},
                     {"schema_name", kText},
                     {"object_identity", kText},
                     {"in_extension", kBool}});
}

}  // namespace baton::sql::routines
