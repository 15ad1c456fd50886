// Expressions outside a query: defaults, checks, index keys, ALTER TYPE's USING, EXECUTE's
// arguments.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string_view>

#include "catalog/catalog.h"
#include "catalog/row_expression.h"
#include "sql/bound/statement.h"
#include "types/context.h"

namespace baton::sql::exec {

// The context must outlive the result. The bytes of a value that it gives lie in the row, in the
// arena that evaluate() is given, or in the expression.
std::unique_ptr<catalog::RowExpression> compile(bound::RowExpr expression,
                                                const types::Context& context);

// Those of a session's settings that can change what an immutable function's body gives.
struct KeySettings {
  bool operator==(const KeySettings&) const = default;

  std::string search_path;
  std::string time_zone;
  std::string date_style;  // Only its order of fields counts.
};

// The session, as upkeep needs it: an index build, a validation, a rewrite, a refresh or a restore.
class UpkeepHost {
 public:
  virtual ~UpkeepHost() = default;

  // Runs what the relation's owner wrote, which gets none of the session's rights: not now, nor
  // later through anything that it leaves behind.
  virtual void run_as_owner(catalog::Oid relation, absl::FunctionRef<void()> work) = 0;
  // The role whose settings give the index entries that the table's writers expect. None if this
  // session's will do.
  virtual catalog::Oid writer_to_imitate(catalog::Oid relation) = 0;
  // As run_as_owner(), with that role's settings.
  virtual void run_as_owner_like(catalog::Oid relation, catalog::Oid writer,
                                 absl::FunctionRef<void()> work) = 0;
  // Runs users' functions for a key, with the settings for writing numbers and dates that keys
  // have.
  virtual void run_for_key(absl::FunctionRef<void()> work) = 0;

  // For upkeep that no user has asked for, whose notices nobody gets.
  virtual void run_under(const KeySettings& chosen, absl::FunctionRef<void()> work) = 0;
  virtual KeySettings session_settings() const = 0;
  virtual KeySettings server_settings() const = 0;
  virtual bool has_set(std::string_view name) const = 0;  // Since its login, to any value.
};

// Binds the SQL text that shapes hold. Its arguments must outlive what it compiles.
class ShapeCompiler final : public catalog::ExpressionCompiler {
 public:
  // Whose rights functions get.
  enum class RunAs : std::uint8_t {
    kOwner,
    kAuthor,  // The caller has just written it, so the owner's are only for users' functions.
    kCaller,  // Only for one who writes rows to the table.
  };

  ShapeCompiler(const catalog::Catalog& catalog, const types::Context& context,
                RunAs run_as = RunAs::kOwner)
      : catalog_(catalog), context_(context), run_as_(run_as) {}

  std::unique_ptr<catalog::RowExpression> compile(const catalog::Table& table, std::string_view sql,
                                                  types::Type type) override;
  std::unique_ptr<catalog::RowExpression> compile_for_index(const catalog::Table& table,
                                                            std::string_view sql,
                                                            types::Type type) override;
  bool holds_rows_with_values(const catalog::Table& table, const catalog::Index& index,
                              std::span<const catalog::ColumnPosition> columns) override;

 private:
  std::unique_ptr<catalog::RowExpression> make(const catalog::Table& table, std::string_view sql,
                                               types::Type type, bool for_index) const;

  const catalog::Catalog& catalog_;
  const types::Context& context_;
  const RunAs run_as_;
};

}  // namespace baton::sql::exec
