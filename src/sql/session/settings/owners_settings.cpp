#include "sql/session/settings/owners_settings.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>

namespace baton::sql {
namespace {

constexpr std::array<std::string_view, 3> kSettingsOfResults{"TimeZone", "DateStyle",
                                                             "extra_float_digits"};

}  // namespace

bool can_change_a_result(std::string_view setting) {
  const SettingDefinition* known = find_setting(setting);
  return known == nullptr ? !absl::StartsWithIgnoreCase(std::string(setting), "baton_restore.")
                          : std::ranges::count(kSettingsOfResults, known->name) != 0;
}

SettingsPtr OwnersSettings::laid_over(SettingsPtr current) const {
  std::vector<std::string_view> names(kSettingsOfResults.begin(), kSettingsOfResults.end());
  SettingsPtr at_login = of_node;
  for (const auto& [name, text] : rights.settings_at_login(owner)) {
    if (can_change_a_result(name)) {
      at_login = at_login->with(name, text);
      names.push_back(name);
    }
  }
  for (const auto& [name, text] : rights.settings_at_login(caller)) {
    if (can_change_a_result(name)) {
      names.push_back(name);
    }
  }
  for (const std::string_view name : names) {
    if (const auto text = at_login->find(name); text != current->find(name) && !is_chosen(name)) {
      current = text ? current->with(name, *text) : current->without(name);
    }
  }
  return current;
}

std::string OwnersSettings::path_with(std::string_view callers) const {
  std::string_view owners = of_node->find("search_path").value_or("");
  for (const auto& [name, text] : rights.settings_at_login(owner)) {
    owners = canonical_setting_name(name) == "search_path" ? text : owners;
  }
  if (owners == callers || owners.empty() || callers.empty()) {
    return std::string(owners.empty() ? callers : owners);
  }
  return is_chosen("search_path") ? fmt::format("{}, {}", callers, owners)
                                  : fmt::format("{}, {}", owners, callers);
}

}  // namespace baton::sql
