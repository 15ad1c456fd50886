#include "sql/session/settings/settings.h"

#include <absl/strings/ascii.h>

#include "runtime/heap.h"
#include "types/absent.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMaxChangedSettings = 1000;
constexpr std::size_t kMaxSettingBytes = 64 << 10;
constexpr std::size_t kUnchargedBytes = 32 << 10;

// Each change copies all of a session's settings, and the copy outlasts its statement. Returns its
// size.
std::size_t make_room_for_copy(const std::map<std::string, std::string>& settings,
                               std::string_view name, std::string_view text) {
  constexpr std::size_t kEntryBytes = 128;
  std::size_t bytes = name.size() + text.size();
  bool shrinks = false;
  for (const auto& [other, value] : settings) {
    bytes += kEntryBytes + other.size() + value.size();
    shrinks = shrinks || (other == name && text.size() < value.size());
  }
  if (bytes > kUnchargedBytes && !shrinks) {
    runtime::heap::require_ease();
    runtime::heap::make_room(bytes);
  }
  return sizeof(Settings) + bytes;
}

std::string fold_name(std::string_view name) { return absl::AsciiStrToLower(std::string(name)); }

bool is_applications(std::string_view name) {
  return name.find('.') != std::string_view::npos && !name.starts_with('.') &&
         !name.ends_with('.') && !fold_name(name).starts_with("baton.");
}

}  // namespace

SqlError unknown_setting(std::string_view name) {
  if (types::is_absent_setting(name)) {
    return unsupported(fmt::format("configuration parameter \"{}\"", name));
  }
  return {sqlstate::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name};
}

const SettingsPtr& Settings::defaults() {
  static const SettingsPtr settings = std::make_shared<Settings>();
  return settings;
}

SettingsPtr Settings::with(std::string_view name, std::string_view text) const {
  return copy_with(name, text);
}

SettingsPtr Settings::reset_to(const Settings& earlier, std::string_view name) const {
  const std::shared_ptr<Settings> next = copy_with(name, earlier.find(name).value_or(""));
  next->times_set_[fold_name(name)] = earlier.times_set(name);
  return next;
}

std::shared_ptr<Settings> Settings::copy_with(std::string_view name, std::string_view text) const {
  if (name.find('=') != std::string_view::npos) {  // A role's settings are kept as name=value.
    throw SqlError(sqlstate::kInvalidName, "invalid configuration parameter name \"{}\"", name);
  }
  const SettingDefinition* definition = find_setting(name);
  if (definition == nullptr && !is_applications(name)) {
    throw unknown_setting(name);
  }
  if (definition != nullptr && definition->apply == nullptr) {
    throw SqlError(sqlstate::kCantChangeRuntimeParam, "parameter \"{}\" cannot be changed", name);
  }
  const std::size_t bytes =
      make_room_for_copy(changed_, fold_name(name), text.substr(0, kMaxSettingBytes));
  auto next = std::make_shared<Settings>(*this);
  next->kept_.resize(bytes);
  next->changed_[fold_name(name)] = definition != nullptr
                                        ? definition->apply(definition->name, text, next->values_)
                                        : std::string(text);
  ++next->times_set_[fold_name(name)];
  if (next->changed_.size() > kMaxChangedSettings) {  // Each ended SET LOCAL leaves an empty one.
    const auto unused = std::ranges::find_if(changed_, [](const auto& each) {
      return each.second.empty() && is_applications(each.first);
    });
    if (unused != changed_.end()) {
      next->changed_.erase(unused->first);
      next->times_set_.erase(unused->first);
    }
  }
  if (next->changed_.size() > kMaxChangedSettings || name.size() + text.size() > kMaxSettingBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "a session can change at most {} settings, of {} bytes each",
                   kMaxChangedSettings, kMaxSettingBytes);
  }
  return next;
}

SettingsPtr Settings::with(AssumedRoles roles) const {
  auto next = std::make_shared<Settings>(*this);
  next->values_.assumed = roles;
  return next;
}

SettingsPtr Settings::without(std::string_view name) const {
  auto next = std::make_shared<Settings>(*this);
  next->changed_.erase(fold_name(name));
  return next;
}

SettingsPtr Settings::for_subscription() const {
  auto next = std::make_shared<Settings>(*this);
  next->changed_["session_replication_role"] = "replica";
  return next;
}

SettingsPtr Settings::for_replication() const {
  auto next = std::make_shared<Settings>(*this);
  for (const char* name : {"server_version", "server_version_num"}) {
    next->changed_[name] = fmt::format("16{}", find_setting(name)->initial.substr(2));
  }
  return next;
}

std::uint64_t Settings::times_set(std::string_view name) const {
  const auto found = times_set_.find(fold_name(name));
  return found != times_set_.end() ? found->second : 0;
}

bool Settings::was_set_since(const Settings& earlier, std::string_view name) const {
  return times_set(name) != earlier.times_set(name) || find(name) != earlier.find(name);
}

std::string_view canonical_setting_name(std::string_view name) {
  const SettingDefinition* definition = find_setting(name);
  return definition != nullptr ? definition->name : name;
}

std::optional<std::string_view> Settings::find(std::string_view name) const {
  if (const auto changed = changed_.find(fold_name(name)); changed != changed_.end()) {
    return changed->second;
  }
  const SettingDefinition* definition = find_setting(name);
  return definition != nullptr ? std::optional(definition->initial) : std::nullopt;
}

}  // namespace baton::sql
