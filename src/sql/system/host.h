// What the functions that read the catalog need from the SQL session, which derives from this.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "catalog/session.h"
#include "catalog/used_right.h"
#include "catalog/virtual_table.h"
#include "types/enum.h"
#include "types/registry.h"

namespace baton::sql::system {

class Host : public types::EnumHost {
 public:
  // The running statement's. During DDL, the session's newest_catalog().
  virtual const catalog::Catalog& statement_catalog() = 0;
  // The view that goes with that catalog, and keeps its trees. Null outside a query.
  virtual const txn::View* running_view() const = 0;
  // For the names of objects. It also has what the statement's own functions have made.
  virtual const catalog::Catalog& catalog_of_names() { return statement_catalog(); }
  // The same, for a caller that looks at that relation only.
  virtual const catalog::Catalog& catalog_for(catalog::Oid /*relation*/) {
    return catalog_of_names();
  }
  virtual catalog::Session& catalog_session() = 0;
  virtual const catalog::SessionFacts& facts() = 0;
  // Throws 25006 if the transaction is read-only. `command` is such as "nextval()".
  virtual void require_writable(std::string_view command) = 0;
  // Call after an effect that no rollback undoes, so that no error takes the place of its reply.
  virtual void note_irreversible() = 0;
  // An inquiry has found that the role has it.
  virtual void note_answer(const catalog::UsedRight& /*right*/) {}

  std::optional<std::string> object_name(types::TypeId kind, types::Oid oid) final;
  types::Oid object_oid(types::TypeId kind, std::string_view name) final;
  const types::EnumType* find_enum(types::TypeId id, types::EnumUse use) final;
  std::optional<types::RowShape> find_row_shape(types::TypeId id) final;
};

// nextval and its kin, format_type, pg_get_* and the others that describe objects.
void add_functions(types::Registry& registry);

}  // namespace baton::sql::system
