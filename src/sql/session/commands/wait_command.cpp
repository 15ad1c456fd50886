// WAIT FOR LSN. It returns only once later statements will see the position, and otherwise fails:
// there is no form that lets a client carry on with staler data. It works on a primary too, since a
// pool's readers stay with a replica that is promoted.
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include "sql/session/commands/commands.h"
#include "sql/session/queries/stored_rows.h"

namespace baton::sql {
namespace {

void check_mode(const std::string& text) {
  const std::string mode = absl::AsciiStrToLower(text);
  if (mode == "standby_write" || mode == "standby_flush" || mode == "primary_flush") {
    throw unsupported(fmt::format("WAIT FOR with MODE '{}'", mode));
  }
  if (mode != "standby_replay") {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "unrecognized value for WAIT option \"mode\": \"{}\"", text);
  }
}

Deadline deadline_of(const std::string& text) {
  const std::optional<std::chrono::milliseconds> timeout = parse_milliseconds(text);
  if (!timeout) {
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid timeout value: \"{}\"", text);
  }
  if (timeout->count() < 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "timeout cannot be negative");
  }
  return timeout->count() == 0 ? kNever : after(*timeout);
}

Deadline read_deadline(const ast::Options& options) {
  Deadline deadline = kNever;
  absl::flat_hash_set<std::string> seen;
  for (const ast::Option& option : options) {
    if (!seen.insert(option.name).second) {
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options").at(option.offset);
    }
    if (option.name == "no_throw") {
      if (option.as_boolean()) {
        throw unsupported("WAIT FOR with NO_THROW");
      }
    } else if (option.name != "mode" && option.name != "timeout") {
      throw SqlError(sqlstate::kSyntaxError, "option \"{}\" not recognized", option.name)
          .at(option.offset);
    } else if (!option.value) {
      throw SqlError(sqlstate::kSyntaxError, "{} requires a parameter", option.name);
    } else if (option.name == "mode") {
      check_mode(*option.value);
    } else {
      deadline = deadline_of(*option.value);
    }
  }
  return deadline;
}

Lsn awaited_number(Environment& env, const Portal& portal, const ast::WaitForLsn& wait) {
  std::string text = wait.position.value_or("");
  if (!wait.position) {
    if (portal.parameters.empty()) {
      throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter $1");
    }
    if (portal.parameters.front().is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "WAIT FOR LSN needs a position");
    }
    text = types::to_text(portal.parameters.front(),
                          portal.statement()->parameter_types().front().id, env.functions);
  }
  return static_cast<Lsn>(types::from_text(text, types::TypeId::kLsn, env.functions).as_int());
}

}  // namespace

void start(Environment& env, Portal& portal, const ast::WaitForLsn& wait) {
  const Lsn target = awaited_number(env, portal, wait);
  const Deadline deadline = read_deadline(wait.options);
  if (env.block.isolation() >= Isolation::kRepeatableRead && env.transaction.has_snapshot()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "WAIT FOR must be called without an active or registered snapshot")
        .with_hint("Wait before the transaction's first query.");
  }
  txn::Store& store = env.engine.store;
  if (!txn::await_numbered(store, target, deadline)) {
    throw SqlError(sqlstate::kQueryCanceled,
                   "timed out while waiting for target LSN {} to be replayed; current "
                   "standby_replay LSN {}",
                   to_text(target), to_text(store.log().numbering().number_of(store.published())));
  }
  auto rows = std::make_unique<StoredRows>(env.engine.workspace, 1);
  rows->add_texts({"success"});
  portal.start_command("WAIT", std::move(rows));
}

}  // namespace baton::sql
