// One call of a routine: its frame, its role and settings, its variables and its result.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/session/queries/stored_rows.h"
#include "sql/session/routines/compiled.h"
#include "sql/session/routines/own_settings.h"

namespace baton::sql::routines {

class Activation {
 public:
  // The routine is one of the frame's catalog, or else a DO block's. The caller has checked that
  // the session may run it.
  Activation(Environment& session, const catalog::Routine& routine, const Usage& usage);
  Activation(const Activation&) = delete;
  Activation& operator=(const Activation&) = delete;
  ~Activation();

  // The values must have their parameters' types, and last until it ends.
  void pass(std::size_t position, Value argument) {
    variables[compiled->passed[position]].borrow(argument, context());
  }
  // For one that returns any record: a record with the fields that its caller wants.
  void expect(Value record);
  // For a procedure or DO block that nothing else is running around.
  void allow_commits();

  // Runs the body, and puts the caller's settings back.
  void run();
  // The same for a set in a select list, whose rows are single values. It may leave `unread`.
  void run_in_list();
  // Goes on with what an earlier activation left unread, for about so many rows.
  void resume(EmbeddedStatement& query, std::size_t rows);
  bool is_in_list() const { return is_in_list_; }

  // For the next row's call, which is cheaper than a new one. False if it takes a new one.
  bool start_again();

  // Its bytes last as long as this call does.
  Value result() { return result_; }
  // Takes the rows of one that returns a set. In FROM they have a column for each field, if those
  // are known.
  std::unique_ptr<StoredRows> take_rows();

  // The catalog of the statement whose values are about to be assigned or given.
  const catalog::CatalogPtr& source() const {
    return other_source_ ? other_source_ : compiled->catalog;
  }
  void take_from(const catalog::CatalogPtr& catalog) {
    if (catalog != source()) [[unlikely]] {
      change_source(catalog);
    }
  }

  // For the interpreter. Each adds a row to a set, or else sets the result.
  void give(TypedValue value);
  void give_row(const ShapePtr& shape, std::span<const Value> values);
  void give_outputs();
  // Whether the result must show a change that this session has made since the variable was set.
  bool must_follow(const Variable& variable, const catalog::Catalog& now) const;
  void set_result(Value value) { result_ = value; }  // It has the result's type, which is no set.
  // Throws 42804 unless a query's rows can be the result's as they are.
  void require_result_shape(const types::RowShape& shape) const;
  const VariableType& result_type() const { return result_type_; }

  // Its results go to the scratch arena. Any step can change a setting, or end the transaction.
  types::Context& context() {
    if (settings_version_ != env.settings.version() ||
        context_.transaction_start != env.functions.transaction_start) [[unlikely]] {
      refresh_context();
    }
    return context_;
  }
  Surroundings surroundings() {
    return {env, *compiled->program, variables, compiled->transition_tables,
            compiled->routine->is_volatile()};
  }

  Environment& env;
  CompiledPtr compiled;
  std::vector<Variable> variables;
  Arena scratch;
  // Then it keeps the columns of source(). Otherwise it is carried back to the caller's catalog.
  bool result_stays_whole = false;
  // A trigger function's result, if RETURN named one of its rows. That spares making a record.
  const Variable* returned_row = nullptr;
  std::unique_ptr<EmbeddedStatement> unread;  // The last query of a body in SQL.

 private:
  void declare_variables();
  void begin_rows();
  void return_to_caller();
  void refresh_context();
  catalog::CatalogPtr catalog_for_outputs();
  void change_source(const catalog::CatalogPtr& catalog);
  const ShapePtr& result_shape() const {
    return source_shape_ ? source_shape_ : result_type_.shape;
  }
  void give_fields(const ShapePtr& shape, std::span<const Value> values, bool checks_domain);
  void add_row(std::span<const Value> values);

  StatementFrame frame_;
  std::optional<catalog::Session::AsOwner> as_definer_;
  std::optional<OwnSettings> own_settings_;
  types::Context context_;
  std::uint64_t settings_version_ = 0;
  std::uint64_t first_settings_version_ = env.settings.version();
  VariableType result_type_;
  catalog::CatalogPtr other_source_;
  ShapePtr source_shape_;  // Of the result, if its row type differs in the source.
  Value result_;
  bool is_in_list_ = false;
  std::unique_ptr<StoredRows> rows_;
};

}  // namespace baton::sql::routines
