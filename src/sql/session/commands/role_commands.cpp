// Statements about roles and privileges.
#include <algorithm>
#include <array>

#include "sql/bound/walk.h"
#include "sql/ddl/catalog_memory.h"
#include "sql/roles/statements.h"
#include "sql/session/commands/commands.h"
#include "sql/session/routines/event_triggers.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMaxRoleSettings = 100;

std::string_view name_of(std::string_view setting) { return setting.substr(0, setting.find('=')); }

void change_settings(Environment& env, const ast::AlterRoleSetting& statement,
                     std::vector<std::string>& settings) {
  if (statement.name.empty()) {
    std::erase_if(settings, [&](const std::string& each) { return env.may_set(name_of(each)); });
    return;
  }
  const std::string name(canonical_setting_name(statement.name));
  env.require_may_set(name);
  std::erase_if(settings, [&](const std::string& each) { return name_of(each) == name; });
  const std::optional<std::string> value =
      statement.from_current ? env.show(name) : joined_values({statement.name, statement.values});
  if (!value) {
    return;
  }
  if (name == "role" && *value != "none" && env.identity.rights().find(*value) == nullptr) {
    env.notice(catalog::no_such_role(*value));  // A dump can hold a role that has since gone.
  } else if (name == "role") {
    env.identity.role_to_set(*value);
  } else {
    const SettingsPtr tried = Settings::defaults()->with(name, *value);
    require_storable(name, tried->find(name).value_or(""), env.engine.store.log().version());
  }
  if (settings.size() == kMaxRoleSettings) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "a role or database can have at most {} settings", kMaxRoleSettings);
  }
  settings.push_back(name + "=" + *value);
}

void change_rights(Environment& env, const ast::AccessControl& statement) {
  const ddl::Context context = ddl_context(env);
  ddl::Edit edit(context);
  const ddl::CatalogMemory room(context, ddl::CatalogMemory::For::kRights);
  std::visit(bound::Overloaded{
                 [&](const ast::AlterRoleSetting& each) {
                   roles::change_settings(edit, each, [&](std::vector<std::string>& settings) {
                     change_settings(env, each, settings);
                   });
                 },
                 [&](const auto& each) { roles::run(edit, each); },
             },
             statement);
  edit.finish();
  room.require_if_grown();
}

// As event triggers name it. They see nothing of roles or of the database.
std::string_view kind_granted_on(const ast::AccessControl& statement) {
  constexpr std::array kKinds{"TABLE", "SEQUENCE", "SCHEMA", "", "FUNCTION"};
  constexpr std::array kPlurals{"TABLES", "SEQUENCES", "SCHEMAS", "", "FUNCTIONS"};
  if (const auto* defaults = std::get_if<ast::AlterDefaultPrivileges>(&statement)) {
    return kPlurals.at(raw(defaults->grant.kind));
  }
  const auto* grant = std::get_if<ast::Grant>(&statement);
  return grant != nullptr ? kKinds.at(raw(grant->kind)) : "";
}

}  // namespace

void start(Environment& env, Portal& portal, const ast::AccessControl& statement) {
  const std::string_view tag = roles::command_name(statement);
  env.block.require_writable(tag);
  env.block.mark_as_queried();
  const std::string_view kind = kind_granted_on(statement);
  if (kind.empty() && !std::holds_alternative<ast::DropOwned>(statement)) {
    change_rights(env, statement);
  } else {
    routines::run_between_event_triggers(env, {.tag = std::string(tag), .granted_on = kind},
                                         [&] { change_rights(env, statement); });
  }
  portal.start_command(tag);
}

}  // namespace baton::sql
