#include "sql/ddl/event_triggers.h"

#include "sql/bind/routine_names.h"
#include "sql/ddl/routines.h"
#include "types/scan.h"

namespace baton::sql::ddl {
namespace {

catalog::Routine lock_function(Edit& edit, const catalog::Routine& seen) {
  std::optional<catalog::Routine> locked = lock_routine(edit, seen.oid);
  return locked ? *std::move(locked) : throw Outdated(seen.name);
}

void create_event_trigger(Edit& edit, const ast::EventTrigger& statement) {
  const CatalogPtr newest = edit.catalog();
  const catalog::SearchPath path = edit.context().facts.search_path();
  const ast::RoutineName name{ast::RoutineKind::kFunction, statement.function,
                              std::vector<ast::ParameterType>()};
  const catalog::Routine* found = find_routine(name, *newest, path);
  if (found == nullptr) {
    throw no_such_routine(name, *newest, path);
  }
  if (!found->is_for_events()) {
    throw SqlError(sqlstate::kInvalidObjectDefinition, "function {} must return type event_trigger",
                   found->name);
  }
  for (const std::string& tag : statement.tags) {
    if (!fires_event_triggers(types::to_upper(tag)) && !edit.context().is_restoring) {
      throw unsupported("an event trigger for " + tag);
    }
  }
  catalog::Routine function = lock_function(edit, *found);
  function.event_triggers.push_back({edit.new_oid(), statement.name, statement.at_start});
  std::ranges::transform(statement.tags, std::back_inserter(function.event_triggers.back().tags),
                         types::to_upper);
  save_routine(edit, function);
}

}  // namespace

bool fires_event_triggers(std::string_view tag) {
  return !tag.ends_with("EVENT TRIGGER") && !tag.ends_with(" ROLE") &&
         !tag.ends_with(" DATABASE") && !tag.starts_with("TRUNCATE") && tag != "REINDEX" &&
         tag != "REASSIGN OWNED";
}

void change_event_trigger(Edit& edit, const ast::EventTrigger& statement) {
  using Verb = ast::EventTrigger::Verb;
  edit.authority(*edit.catalog()).require_superuser("create, alter or drop an event trigger");
  edit.lock_name(catalog::kSystemSchema, "event trigger " + statement.name);
  for (const CatalogPtr newest = edit.catalog();
       const catalog::Routine& seen : newest->routines_for_events()) {
    if (std::ranges::count(seen.event_triggers, statement.name, &catalog::EventTrigger::name) ==
        0) {
      continue;
    }
    if (statement.verb == Verb::kCreate) {
      throw SqlError(sqlstate::kDuplicateObject, "event trigger \"{}\" already exists",
                     statement.name);
    }
    catalog::Routine function = lock_function(edit, seen);
    const auto trigger =
        std::ranges::find(function.event_triggers, statement.name, &catalog::EventTrigger::name);
    trigger->state = statement.state.value_or(trigger->state);
    if (statement.verb == Verb::kDrop) {
      function.event_triggers.erase(trigger);
    }
    return save_routine(edit, function);
  }
  statement.verb == Verb::kCreate
      ? create_event_trigger(edit, statement)
      : edit.skip_or_throw(
            statement.if_exists,
            {sqlstate::kUndefinedObject, "event trigger \"{}\" does not exist", statement.name});
}

}  // namespace baton::sql::ddl
