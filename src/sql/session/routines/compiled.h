// A body that is ready to run: parsed, with the types of its variables for one catalog and search
// path, and with the plans of the statements that have run.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "sql/session/queries/foresight.h"
#include "sql/session/queries/recent_catalogs.h"
#include "sql/session/routines/embedded.h"

namespace baton::sql::routines {

// A trigger function's variables, in order.
enum TriggerVariable : std::uint8_t {
  kNewRow,
  kOldRow,
  kTriggerName,
  kTriggerWhen,
  kTriggerLevel,
  kTriggerOperation,
  kTriggerTableOid,
  kTriggerTableName,
  kTriggerSchemaName,
  kTriggerArgumentCount,
  kTriggerArguments,
};

// What a body is run for.
struct Usage {
  std::span<const Type> arguments;  // The types of the passed parameters.
  const catalog::Table* table = nullptr;
  const catalog::Trigger* trigger = nullptr;
};

struct Compiled {
  catalog::CatalogPtr catalog;
  const catalog::Routine* routine = nullptr;  // In that catalog, unless it is a DO block's.
  std::vector<std::string> search_path;
  std::uint64_t path_version = 0;  // The last that was found to be that path.
  std::vector<Type> argument_types;
  catalog::Oid trigger = catalog::kNoOid;

  std::string title;  // As an error's context names it.
  std::shared_ptr<const pl::Program> program;
  std::vector<VariableType> variables;
  std::vector<pl::VariableId>
      passed;  // The variables of the passed parameters, and of the outputs.
  std::vector<pl::VariableId> outputs;
  VariableType result;
  std::vector<std::string> named_schemas;  // In its variables' types.
  std::vector<catalog::Table> transition_tables;
  bool reads_trigger_variables = false;
  std::optional<Foresight> foresight;  // Once it has changed rows. It holds no keys.
  std::vector<EmbeddedPlanPtr> plans;
  std::vector<std::vector<Variable>> spare_variables;  // Left by earlier calls.
};
using CompiledPtr = boost::local_shared_ptr<Compiled>;

// `like` is an earlier one of the same routine, or null.
CompiledPtr compile(Environment& env, const catalog::CatalogPtr& catalog,
                    const catalog::Routine& routine, const Usage& usage, const Compiled* like);

// With those of its SET clauses.
SettingsPtr settings_for(const catalog::Routine& routine, SettingsPtr settings);

// Throws what CREATE FUNCTION should, for a body that cannot run.
void check_body(Environment& env, const catalog::Routine& routine);

// What one worker's sessions share. It needs no lock, since a session never changes thread.
class CompiledCache {
 public:
  // The routine is one of the catalog's.
  CompiledPtr get(Environment& env, const catalog::CatalogPtr& catalog,
                  const catalog::Routine& routine, const Usage& usage);

 private:
  static std::size_t bytes_of(const Compiled& compiled);
  void forget(const catalog::Catalog* old);

  // By the OID of the trigger, or else of the routine. The newest is last.
  absl::flat_hash_map<catalog::Oid, std::vector<CompiledPtr>> entries_;
  std::size_t bytes_ = 0;
  RecentCatalogs catalogs_;
};

}  // namespace baton::sql::routines
