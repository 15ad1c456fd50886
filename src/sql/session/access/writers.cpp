#include "sql/session/access/writers.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "catalog/partitions.h"
#include "sql/session/access/identity.h"
#include "sql/session/settings/owners_settings.h"

namespace baton::sql {

Writers::Writers(const catalog::Table& table, const catalog::Catalog& catalog)
    : rights_(catalog.rights()), owner_(Identity::role_for_upkeep(table, catalog)) {
  const std::vector<const catalog::Table*> lineage = catalog::lineage_of(catalog, table);
  const auto consider = [&](const catalog::Authority& role) {
    const auto may_insert = [&](const catalog::Table* each) {
      return (role.held_on_any_column(*each) & catalog::kInsert) != 0;
    };
    if (!role.role().login || role.is_superuser() || std::ranges::none_of(lineage, may_insert)) {
      return;
    }
    if (Stored stored = stored_for(role.role()); std::ranges::count(settings_, stored) == 0) {
      kinds_.push_back(role.role().oid);
      settings_.push_back(std::move(stored));
    }
  };
  if (const catalog::Authority* owner = rights_.find(owner_)) {
    consider(*owner);
  }
  std::ranges::for_each(rights_.roles(), consider);
}

Writers::Stored Writers::stored_for(const catalog::Role& role) const {
  Stored stored;
  for (const auto& [name, text] : rights_.settings_at_login(role)) {
    if (can_change_a_result(name) || canonical_setting_name(name) == "search_path") {
      stored[absl::AsciiStrToLower(std::string(name))] = text;
    }
  }
  return stored;
}

catalog::Oid Writers::to_imitate(const catalog::Role& caller) const {
  const bool is_clear = kinds_.size() == 1 || (!kinds_.empty() && kinds_.front() == owner_);
  return is_clear && std::ranges::count(settings_, stored_for(caller)) == 0 ? kinds_.front()
                                                                            : catalog::kNoOid;
}

}  // namespace baton::sql
