#include "sql/ddl/routines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "catalog/named_objects.h"
#include "catalog/shape_rows.h"
#include "sql/bind/routine_names.h"
#include "sql/ddl/aggregates.h"
#include "sql/ddl/dropper.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/ownership.h"

namespace baton::sql::ddl {
namespace {

using catalog::Routine;
using catalog::RoutineParameter;

constexpr std::size_t kMaxRoutineParameters = 100;

template <typename... Args>
SqlError bad_routine(fmt::format_string<Args...> format, Args&&... args) {
  return {sqlstate::kInvalidFunctionDefinition, format, std::forward<Args>(args)...};
}

types::Type parameter_type(Edit& edit, const ast::ParameterType& type) {
  const CatalogPtr newest = edit.catalog();
  require_may_name(edit.authority(*newest),
                   type.column.size() == 3 ? type.column[0] : type.name.name.schema, *newest);
  if (const std::size_t parts = type.column.size(); parts == 2 || parts == 3) {
    edit.resolve_table(
        *newest, {.schema = parts == 3 ? type.column[0] : "", .name = type.column[parts - 2]});
  }
  return resolve_parameter_type(type, *newest, edit.context().facts.search_path());
}

void check_parameter(const Routine& routine, const RoutineParameter& added, bool has_default) {
  using Mode = RoutineParameter::Mode;
  const bool is_passed = added.is_input() || routine.is_procedure;
  for (const RoutineParameter& other : routine.parameters) {
    const bool may_share =
        (other.is_input() != added.is_input()) && (other.is_output() != added.is_output());
    if (!added.name.empty() && other.name == added.name && !may_share) {
      throw bad_routine("parameter name \"{}\" used more than once", added.name);
    }
    if (is_passed && other.mode == Mode::kVariadic) {
      throw bad_routine("VARIADIC parameter must be the last input parameter");
    }
    if (is_passed && !has_default && !other.default_sql.empty()) {
      throw bad_routine("input parameters after one with a default value must also have defaults");
    }
  }
  if (has_default && !added.is_input()) {
    throw bad_routine("only input parameters can have default values");
  }
  if (const types::TypeId type = added.type.id;
      added.mode == Mode::kVariadic && !types::is_array(type) && type != types::TypeId::kAnyArray &&
      type != types::TypeId::kAnyCompatibleArray) {
    throw bad_routine("VARIADIC parameter must be an array");
  }
  if (added.type.id == types::TypeId::kTrigger || added.type.id == types::TypeId::kVoid ||
      added.type.id == types::TypeId::kUnknown) {
    throw SqlError(sqlstate::kFeatureNotSupported, "functions cannot accept type {}",
                   types::format_type(added.type));
  }
}

void define_parameters(Edit& edit, Routine& routine, const ast::CreateRoutine& statement) {
  if (statement.parameters.size() > kMaxRoutineParameters) {
    throw SqlError(sqlstate::kTooManyArguments, "functions cannot have more than {} arguments",
                   kMaxRoutineParameters);
  }
  for (const ast::CreateRoutine::Parameter& written : statement.parameters) {
    RoutineParameter parameter{written.name, parameter_type(edit, written.type),
                               static_cast<RoutineParameter::Mode>(written.mode)};
    check_parameter(routine, parameter, written.default_value != nullptr);
    if (written.default_value) {
      const Column target{.name = parameter.name, .type = parameter.type};
      parameter.default_sql =
          edit.define(*written.default_value, ExpressionUse::kDefault, Table(),
                      types::is_polymorphic(parameter.type.id) ? nullptr : &target)
              .sql;
    }
    routine.parameters.push_back(std::move(parameter));
  }
}

void define_result(Edit& edit, Routine& routine, const ast::CreateRoutine& statement) {
  const std::vector<RoutineParameter> outputs = routine.outputs();
  routine.result = outputs.empty()                                ? types::TypeId::kVoid
                   : outputs.size() == 1 && !routine.is_procedure ? outputs[0].type
                                                                  : types::TypeId::kRecord;
  if (statement.result) {
    const types::Type written = parameter_type(edit, *statement.result);
    if (!outputs.empty() && written != routine.result) {
      throw bad_routine("function result type must be {} because of OUT parameters",
                        types::format_type(routine.result));
    }
    routine.result = written;
  } else if (outputs.empty() && !routine.is_procedure) {
    throw bad_routine("function result type must be specified");
  }
  const auto is_polymorphic = [](const RoutineParameter& each) {
    return types::is_polymorphic(each.type.id);
  };
  if ((types::is_polymorphic(routine.result.id) || std::ranges::any_of(outputs, is_polymorphic)) &&
      std::ranges::none_of(routine.input_types(), types::is_polymorphic)) {
    throw bad_routine("cannot determine result data type");
  }
  if ((routine.result.id == types::TypeId::kTrigger || routine.is_for_events()) &&
      (routine.language == Routine::Language::kSql || !routine.parameters.empty() ||
       routine.returns_set)) {
    throw bad_routine(
        "a trigger function must be in PL/pgSQL, have no arguments and return no set");
  }
}

std::string positive_number(const std::string& text, std::string_view option) {
  if (double number = 0; !absl::SimpleAtod(text, &number) || number <= 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "{} must be positive", option);
  }
  return text;
}

void set_routine_options(Edit& edit, Routine& routine, const ast::RoutineOptions& options) {
  if (routine.is_procedure && (options.volatility || options.strict || options.parallel ||
                               options.leakproof || options.cost || options.rows)) {
    throw bad_routine("invalid attribute in procedure definition");
  }
  if (options.rows && !routine.returns_set) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "ROWS is not applicable when function does not return a set");
  }
  if (options.leakproof == true) {
    edit.authority(*edit.catalog()).require_superuser("define a leakproof function");
  }
  routine.volatility = options.volatility.value_or(routine.volatility);
  routine.parallel = options.parallel.value_or(routine.parallel);
  routine.strict = options.strict.value_or(routine.strict);
  routine.security_definer = options.security_definer.value_or(routine.security_definer);
  routine.leakproof = options.leakproof.value_or(routine.leakproof);
  routine.cost = options.cost ? positive_number(*options.cost, "COST") : routine.cost;
  routine.rows = options.rows ? positive_number(*options.rows, "ROWS") : routine.rows;
  for (const ast::RoutineOptions::Setting& setting : options.settings) {
    std::erase_if(routine.settings, [&](const std::string& kept) {
      return setting.name.empty() ||
             absl::AsciiStrToLower(kept).starts_with(absl::AsciiStrToLower(setting.name) + "=");
    });
    if (setting.from_current || !setting.values.empty()) {
      routine.settings.push_back(edit.context().stored_setting(setting));
    }
  }
}

// The routine that already has its schema, name and input types, if any.
const Routine* claim_signature(Edit& edit, const Routine& routine, CatalogPtr& newest) {
  if (routine.name.starts_with(catalog::kRoutineNamePrefix)) {
    throw SqlError(sqlstate::kReservedName, "function name \"{}\" is reserved", routine.name);
  }
  edit.lock_name(routine.schema, routine.name + "()");
  newest = edit.catalog();
  for (const Routine* other : newest->routines_named(routine.name)) {
    if (other->schema == routine.schema && other->input_types() == routine.input_types()) {
      return other;
    }
  }
  return nullptr;
}

SqlError duplicate_routine(const Routine& routine) {
  return {sqlstate::kDuplicateFunction, "{} \"{}\" already exists with same argument types",
          routine.kind_name(), routine.name};
}

// Stored calls must go on meaning what they did.
void require_replaceable(const Routine& old, const Routine& routine) {
  if (old.is_procedure != routine.is_procedure ||
      old.aggregation.has_value() != routine.aggregation.has_value()) {
    throw SqlError(sqlstate::kWrongObjectType, "cannot change routine kind");
  }
  const auto is_same = [](const RoutineParameter& a, const RoutineParameter& b) {
    return a.name == b.name && a.type == b.type;
  };
  const auto refuse = [](std::string_view change) {
    return bad_routine("cannot {}", change).with_hint("Drop the function first.");
  };
  if (old.result != routine.result || old.returns_set != routine.returns_set ||
      (old.result.id == types::TypeId::kRecord &&
       !std::ranges::equal(old.outputs(), routine.outputs(), is_same))) {
    throw refuse("change return type of existing function");
  }
  std::vector<const RoutineParameter*> passed = routine.passed_parameters();
  std::erase_if(passed, [](const RoutineParameter* each) { return !each->is_input(); });
  for (std::size_t i = 0; const RoutineParameter* was : old.passed_parameters()) {
    if (!was->is_input()) {
      continue;
    }
    const RoutineParameter& now = *passed.at(i++);
    if (!was->name.empty() && was->name != now.name) {
      throw refuse(fmt::format("change name of input parameter \"{}\"", was->name));
    }
    if (!was->default_sql.empty() && now.default_sql.empty()) {
      throw refuse("remove parameter defaults from existing function");
    }
    if (was->mode == RoutineParameter::Mode::kVariadic && now.mode != was->mode) {
      throw refuse("remove VARIADIC from existing function");
    }
  }
}

void require_owner(const Edit& edit, const Routine& routine, Demand demand) {
  const CatalogPtr newest = edit.catalog();
  const catalog::Authority& actor = edit.authority(*newest);
  actor.require(*newest->find_schema(routine.schema), catalog::kUsage);
  if (!actor.owns(routine.oid) && (demand == Demand::kOwnership || !actor.owns(routine.schema))) {
    throw catalog::not_the_owner(routine.kind_name(), routine.name);
  }
  if (routine.extension != catalog::kNoOid) {
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   "cannot drop or alter function {} because its extension requires it",
                   routine.name);
  }
}

// Locks what the name means once the lock is granted.
std::optional<Routine> lock_named(Edit& edit, const ast::RoutineName& name, Demand demand) {
  for (Oid locked = catalog::kNoOid;;) {
    const CatalogPtr newest = edit.catalog();
    const Routine* found = find_routine(name, *newest, edit.context().facts.search_path());
    if (found == nullptr) {
      return std::nullopt;
    }
    require_owner(edit, *found, demand);
    if (found->oid == locked) {
      return *found;
    }
    lock_routine(edit, locked = found->oid);
  }
}

bool gives_same_results(const Routine& a, const Routine& b) {
  return a.name == b.name && a.schema == b.schema && a.body == b.body && a.strict == b.strict &&
         a.settings == b.settings && a.language == b.language &&
         std::ranges::equal(a.parameters, b.parameters, {}, &RoutineParameter::default_sql,
                            &RoutineParameter::default_sql);
}

}  // namespace

void save_routine(Edit& edit, Routine& routine) {
  rely_on_objects(edit, catalog::objects_used_by(routine));
  const CatalogPtr before = edit.catalog();
  const Routine* old = before->find_routine(routine.oid);
  if (old == nullptr || !gives_same_results(*old, routine)) {
    edit.will_change_meaning(routine);
  }
  if (old != nullptr && old->name != routine.name) {
    edit.will_change_meaning(*old);
  }
  ++routine.revision;
  catalog::write_shape(edit.context().session, routine);
  edit.note_saved(routine.oid);
}

void require_in_snapshot(Edit& edit, const Routine& routine) {
  if (edit.has_fixed_snapshot()) {
    const txn::View view = edit.transaction().begin_statement(txn::Transaction::Intent::kRead);
    const Routine* seen = edit.context().session.catalog(view)->find_routine(routine.oid);
    if (seen == nullptr || seen->revision != routine.revision) {
      throw catalog::outdated_shape(routine.name);
    }
  }
}

std::optional<Routine> lock_routine(Edit& edit, Oid oid) {
  edit.transaction().lock_table(oid, txn::TableLock::kExclusive);
  const CatalogPtr newest = edit.catalog();
  const Routine* routine = newest->find_routine(oid);
  if (routine != nullptr) {
    require_in_snapshot(edit, *routine);
  }
  return routine != nullptr ? std::optional(*routine) : std::nullopt;
}

void create_routine(Edit& edit, const ast::CreateRoutine& statement, Oid extension) {
  if (statement.language != "sql" && statement.language != "plpgsql") {
    throw unsupported(fmt::format("language \"{}\"", statement.language));
  }
  Routine routine{.schema = edit.schema_for(statement.name),
                  .name = statement.name.name,
                  .is_procedure = statement.is_procedure,
                  .returns_set = statement.returns_set,
                  .language = statement.language == "sql" ? Routine::Language::kSql
                                                          : Routine::Language::kPlpgsql,
                  .body = statement.body,
                  .rows = statement.returns_set ? "1000" : "0",
                  .extension = extension};
  define_parameters(edit, routine, statement);
  statement.aggregation ? define_aggregation(edit, routine, *statement.aggregation)
                        : define_result(edit, routine, statement);
  set_routine_options(edit, routine, statement.options);
  CatalogPtr newest;
  std::optional<Routine> old;
  if (const Routine* same = claim_signature(edit, routine, newest)) {
    if (!statement.replace) {
      throw duplicate_routine(routine);
    }
    require_owner(edit, *same, Demand::kOwnership);
    old = lock_routine(edit, same->oid);
    if (!old || old->revision != same->revision) {
      throw Outdated(routine.name);
    }
    require_replaceable(*old, routine);
    routine.oid = old->oid;
    routine.revision = old->revision;
    routine.comment = old->comment;
    routine.event_triggers = old->event_triggers;
  } else {
    routine.oid = edit.new_oid();
    create_access(edit, routine);
  }
  save_routine(edit, routine);
  if (!routine.aggregation) {
    edit.context().check_body(routine);
  }
}

void alter_routine(Edit& edit, const ast::AlterRoutine& statement) {
  using Change = ast::AlterRoutine::Kind;
  const std::optional<Routine> old = lock_named(edit, statement.name, Demand::kOwnership);
  if (!old) {
    throw no_such_routine(statement.name, *edit.catalog(), edit.context().facts.search_path());
  }
  Routine routine = *old;
  if (statement.kind == Change::kSetOptions) {
    set_routine_options(edit, routine, statement.options);
  } else if (statement.kind == Change::kSetOwner) {
    change_owner(edit, routine, find_role(edit, statement.owner));
  } else if (statement.kind == Change::kComment) {
    routine.comment = statement.text;
  } else {
    if (statement.kind == Change::kRename) {
      edit.require_create_in(routine.schema);
      routine.name = statement.text;
    } else {
      routine.schema = edit.schema_for({statement.text, routine.name});
    }
    CatalogPtr newest;
    const Routine* same = claim_signature(edit, routine, newest);
    if (same != nullptr && (same->oid != routine.oid || statement.kind == Change::kRename)) {
      throw duplicate_routine(routine);
    }
  }
  save_routine(edit, routine);
}

void drop_routines(Edit& edit, const ast::DropRoutine& statement) {
  Dropper dropper(edit, statement.cascade);
  std::vector<Routine> targets;
  for (const ast::RoutineName& name : statement.names) {
    try {
      if (const auto routine = lock_named(edit, name, Demand::kOwnershipOfItOrSchema)) {
        dropper.doom(targets.emplace_back(*routine).oid);
        continue;
      }
      throw no_such_routine(name, *edit.catalog(), edit.context().facts.search_path());
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kUndefinedFunction &&
          error.state != sqlstate::kUndefinedObject) {
        throw;
      }
      edit.skip_or_throw(statement.if_exists, error);
    }
  }
  for (const Routine& routine : targets) {
    dropper.drop_routine(routine.oid);
  }
}

}  // namespace baton::sql::ddl
