#include "sql/session/routines/compiled.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/smart_ptr/make_local_shared.hpp>

#include "runtime/heap_growth.h"
#include "runtime/heap_sizes.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/routine_names.h"
#include "sql/bound/routine_call.h"
#include "sql/parse/routine_body.h"
#include "sql/session/routines/triggers.h"
#include "types/cast.h"

namespace baton::sql::routines {
namespace {

using catalog::Routine;

bool is_trigger_function(const Routine& routine) { return routine.result.id == TypeId::kTrigger; }

// In SQL only the inputs have names and numbers.
BodySignature signature_of(const Routine& routine) {
  using Returns = BodySignature::Returns;
  BodySignature signature{.name = routine.name, .returns_set = routine.returns_set};
  signature.returns = !routine.outputs().empty()  ? Returns::kParameters
                      : routine.returns_nothing() ? Returns::kNothing
                                                  : Returns::kValue;
  if (is_trigger_function(routine)) {
    signature.variables = {{"new"},
                           {"old"},
                           {"tg_name"},
                           {"tg_when"},
                           {"tg_level"},
                           {"tg_op"},
                           {"tg_relid"},
                           {"tg_relname", "tg_table_name"},
                           {"tg_table_schema"},
                           {"tg_nargs"},
                           {"tg_argv"}};
  }
  if (routine.is_for_events()) {
    signature.variables = {{"tg_event"}, {"tg_tag"}};
  }
  int number = 0;
  for (const catalog::RoutineParameter& parameter : routine.parameters) {
    ast::Names& names = signature.variables.emplace_back();
    if (parameter.is_input() || routine.language == Routine::Language::kPlpgsql) {
      names = {fmt::format("${}", ++number), parameter.name};
    } else {
      names = {""};
    }
  }
  return signature;
}

pl::Program parse_body(const Routine& routine) {
  return runtime::heap::build([&] {
    return routine.language == Routine::Language::kSql
               ? parse_sql_body(routine.body, signature_of(routine))
               : parse_plpgsql(routine.body, signature_of(routine));
  });
}

std::string schema_written_for(const pl::Variable& variable) {
  const std::size_t parts = variable.kind == pl::Variable::Kind::kRowTypeOf ? 2 : 3;
  return variable.path.size() >= parts ? variable.path[variable.path.size() - parts]
                                       : variable.type.name.schema;
}

Type declared_type(const pl::Variable& variable, const Compiled& compiled) {
  using Kind = pl::Variable::Kind;
  const catalog::Catalog& catalog = *compiled.catalog;
  const ast::Names& path = variable.path;
  if (variable.kind == Kind::kNamed) {
    return resolve_type(variable.type, catalog, compiled.search_path);
  }
  if (variable.kind == Kind::kRowTypeOf) {
    return types::row_type_of(catalog
                                  .resolve_table(path.size() > 1 ? path[path.size() - 2] : "",
                                                 path.back(), compiled.search_path)
                                  .oid);
  }
  const auto found = compiled.program->find(variable.names, path, [&](pl::VariableId id) {
    return compiled.variables[id].shape != nullptr;
  });
  if (!found) {
    return type_of_column(path, catalog, compiled.search_path);
  }
  Variable other;
  other.declare(compiled.variables[found->variable]);
  return found->parts == path.size()
             ? other.type()
             : (*other.shape())[other.find_field(path[0], path.back())].type;
}

void type_trigger_variables(Compiled& compiled, const Usage& usage) {
  using enum types::TypeId;
  const VariableType row = variable_type(
      usage.table != nullptr ? types::row_type_of(usage.table->oid) : kRecord, *compiled.catalog);
  compiled.variables = {row,    row,     {kName}, {kText}, {kText},     {kText},
                        {kOid}, {kName}, {kName}, {kInt4}, {kTextArray}};
  compiled.result = row;
  if (row.shape) {  // The writer checks the domains of the row that it gets, with its own rights.
    types::RowShape plain = *row.shape;
    std::ranges::for_each(plain, [](types::RowField& field) { field.type = field.type.base(); });
    compiled.result.shape = std::make_shared<const types::RowShape>(std::move(plain));
  }
  compiled.reads_trigger_variables =
      absl::AsciiStrToLower(compiled.routine->body).find("tg_") != std::string::npos;
  if (usage.trigger != nullptr) {
    compiled.trigger = usage.trigger->oid;
    compiled.transition_tables = transition_tables_of(*usage.table, *usage.trigger);
  }
}

void type_parameters(Compiled& compiled, const Usage& usage) {
  const Routine& routine = *compiled.routine;
  const auto actual = [&](Type type) {
    return variable_type(actual_type(type, routine, usage.arguments), *compiled.catalog);
  };
  for (const catalog::RoutineParameter& parameter : routine.parameters) {
    const auto id = static_cast<pl::VariableId>(compiled.variables.size());
    compiled.variables.push_back(actual(parameter.type));
    if (parameter.is_input() || routine.is_procedure) {
      if (compiled.passed.size() < usage.arguments.size() &&
          usage.arguments[compiled.passed.size()].typmod == bound::kCheckedOnUse) {
        compiled.variables.back().type.typmod = bound::kCheckedOnUse;
      }
      compiled.passed.push_back(id);
    }
    if (parameter.is_output()) {
      compiled.outputs.push_back(id);
    }
  }
  compiled.result = actual(routine.is_for_events() ? TypeId::kVoid : routine.result);
  if (compiled.outputs.size() > (routine.is_procedure ? 0 : 1)) {
    types::RowShape shape;
    for (const catalog::RoutineParameter& output : routine.outputs()) {
      shape.push_back({output.name, actual(output.type).type});
    }
    compiled.result.shape = std::make_shared<const types::RowShape>(std::move(shape));
  }
}

void check_sql_result(const Compiled& compiled, const ShapePtr& given) {
  const auto fits = [](const types::RowField& from, const types::RowField& to) {
    return types::can_cast(from.type.id, to.type.id, types::CastContext::kAssignment);
  };
  const Type type = compiled.result.type;
  const ShapePtr& shape = compiled.result.shape;
  const bool is_whole = given && given->size() == 1 && fits(given->front(), {"", type});
  const bool is_spread =
      given && types::is_record(type.id) && (!shape || std::ranges::equal(*given, *shape, fits));
  if (!is_whole && !is_spread) {
    throw SqlError(sqlstate::kInvalidFunctionDefinition,
                   "return type mismatch in function declared to return {}",
                   type_display_name(type, *compiled.catalog, compiled.search_path))
        .with_detail("The function's final statement must be a query that gives its result.");
  }
}

}  // namespace

CompiledPtr compile(Environment& env, const catalog::CatalogPtr& catalog, const Routine& routine,
                    const Usage& usage, const Compiled* like) {
  auto compiled = boost::make_local_shared<Compiled>(
      Compiled{.catalog = catalog,
               .routine = &routine,
               .search_path = {env.search_path().begin(), env.search_path().end()},
               .path_version = env.path_version(),
               .title = routine.oid == catalog::kNoOid
                            ? routine.name
                            : routine_signature(routine, *catalog, env.search_path())});
  compiled->argument_types.assign(usage.arguments.begin(), usage.arguments.end());
  compiled->program = like != nullptr && like->routine == &routine
                          ? like->program
                          : std::make_shared<const pl::Program>(parse_body(routine));
  const pl::Program& program = *compiled->program;
  is_trigger_function(routine) ? type_trigger_variables(*compiled, usage)
                               : type_parameters(*compiled, usage);
  while (compiled->variables.size() < program.variables.size()) {
    const pl::Variable& variable = program.variables[compiled->variables.size()];
    if (std::string schema = schema_written_for(variable); !schema.empty()) {
      compiled->named_schemas.push_back(std::move(schema));
    }
    compiled->variables.push_back(
        variable.kind == pl::Variable::Kind::kGiven
            ? VariableType{TypeId::kText}
            : variable_type(declared_type(variable, *compiled), *compiled->catalog));
  }
  compiled->plans.resize(program.sql.size());
  return compiled;
}

SettingsPtr settings_for(const Routine& routine, SettingsPtr settings) {
  for (const std::string_view setting : routine.settings) {
    const std::size_t equals = setting.find('=');
    settings = settings->with(setting.substr(0, equals), setting.substr(equals + 1));
  }
  return settings;
}

void check_body(Environment& env, const Routine& routine) try {
  std::vector<Type> arguments;
  for (const catalog::RoutineParameter* parameter : routine.passed_parameters()) {
    arguments.push_back(parameter->type);
  }
  if (std::ranges::any_of(arguments, types::is_polymorphic, &Type::id)) {
    parse_body(routine);
    return;
  }
  const catalog::CatalogPtr catalog = env.frame().catalog(env.catalogs);
  const CompiledPtr compiled = compile(env, catalog, routine, {arguments}, nullptr);
  if (routine.language != Routine::Language::kSql) {
    return;
  }
  std::vector<Variable> variables(compiled->variables.size());
  for (std::size_t id = 0; id < variables.size(); ++id) {
    variables[id].declare(compiled->variables[id]);
  }
  ShapePtr last;
  for (const pl::Sql& sql : compiled->program->sql) {
    last = sql.statement->as<ast::QueryPtr>() != nullptr
               ? describe_query({env, *compiled->program, variables}, sql)
               : nullptr;
  }
  if (routine.result.id != TypeId::kVoid) {
    check_sql_result(*compiled, last);
  }
} catch (SqlError& error) {
  error.offset = -1;
  throw;
}

// An estimate, since plans are added as it runs.
std::size_t CompiledCache::bytes_of(const Compiled& compiled) {
  constexpr std::size_t kBytesForEachOfText = 100;
  constexpr std::size_t kLeastBytes = 4 << 10;
  return kLeastBytes + kBytesForEachOfText * compiled.routine->body.size();
}

void CompiledCache::forget(const catalog::Catalog* old) {
  for (auto& [key, variants] : entries_) {
    std::erase_if(variants, [&](const CompiledPtr& each) {
      const bool goes = each->catalog.get() == old;
      bytes_ -= goes ? bytes_of(*each) : 0;
      return goes;
    });
  }
  absl::erase_if(entries_, [](const auto& entry) { return entry.second.empty(); });
}

CompiledPtr CompiledCache::get(Environment& env, const catalog::CatalogPtr& catalog,
                               const Routine& routine, const Usage& usage) {
  constexpr std::size_t kMostVariants = 4;
  const catalog::Oid key = usage.trigger != nullptr ? usage.trigger->oid : routine.oid;
  CompiledPtr like;
  if (const auto found = entries_.find(key); found != entries_.end()) {
    for (const CompiledPtr& each : found->second) {
      if (each->catalog == catalog && std::ranges::equal(each->argument_types, usage.arguments) &&
          (each->path_version == env.path_version() ||
           std::ranges::equal(each->search_path, env.search_path()))) [[likely]] {
        each->path_version = env.path_version();
        return each;
      }
      like = each;
    }
  }
  // This yields, so the entries may change.
  CompiledPtr compiled = compile(env, catalog::CatalogPtr(catalog), routine, usage, like.get());
  if (const catalog::Catalog* old = catalogs_.add(compiled->catalog.get())) {
    forget(old);
  }
  std::vector<CompiledPtr>& variants = entries_[key];
  if (variants.size() == kMostVariants) {
    bytes_ -= bytes_of(*variants.front());
    variants.erase(variants.begin());
  }
  variants.push_back(compiled);
  bytes_ += bytes_of(*compiled);
  for (auto entry = entries_.begin();
       bytes_ > runtime::heap::share_of_a_worker() && entry != entries_.end();) {
    const auto dropped = entry++;
    if (dropped->first != key) {
      std::ranges::for_each(dropped->second, [&](const auto& each) { bytes_ -= bytes_of(*each); });
      entries_.erase(dropped);
    }
  }
  return compiled;
}

}  // namespace baton::sql::routines
