#include "sql/system/acl_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "types/array.h"

namespace baton::sql::system {
namespace {

using catalog::kPrivilegeLetters;

std::string letters_of(const catalog::Grant& grant) {
  std::string letters;
  for (std::size_t bit = 0; bit < kPrivilegeLetters.size(); ++bit) {
    if ((grant.privileges >> bit & 1) != 0) {
      letters += kPrivilegeLetters[bit];
      letters += (grant.grantable >> bit & 1) != 0 ? "*" : "";
    }
  }
  return letters;
}

// Reads up to an equals sign outside quotes, or to the end.
catalog::Oid take_role(std::string_view& text, const catalog::Rights& rights) {
  std::string name;
  for (bool quoted = false; !text.empty() && (quoted || text.front() != '=');
       text.remove_prefix(1)) {
    if (quoted && text.starts_with("\"\"")) {
      text.remove_prefix(1);
      name += '"';
    } else if (text.front() == '"') {
      quoted = !quoted;
    } else {
      name += text.front();
    }
  }
  return name.empty() ? catalog::kPublicRole : rights.get(name).role().oid;
}

}  // namespace

std::string acl_name(const catalog::Rights& rights, catalog::Oid role) {
  if (role == catalog::kPublicRole) {
    return "";
  }
  const std::string name = rights.name_of(role);
  const bool is_plain =
      std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '_'; });
  return is_plain ? name : '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

types::Value acl_value(const std::optional<catalog::Acl>& acl, const catalog::Rights& rights,
                       Arena& arena) {
  if (!acl) {
    return types::Value::null();
  }
  std::vector<types::Value> items;
  for (const catalog::Grant& grant : *acl) {
    items.push_back(types::Value::of_bytes(
        arena.copy(fmt::format("{}={}/{}", acl_name(rights, grant.grantee), letters_of(grant),
                               acl_name(rights, grant.grantor)))));
  }
  return types::make_array(types::TypeId::kAclItem, items, arena);
}

catalog::Grant parse_acl_item(std::string_view text, const catalog::Rights& rights) {
  std::string_view rest = text;
  catalog::Grant grant{.grantee = take_role(rest, rights)};
  const std::size_t slash = rest.find('/');
  const std::string_view letters = rest.substr(0, slash);
  if (slash == std::string_view::npos ||
      letters.find_first_not_of(std::string(kPrivilegeLetters) + "*", 1) != std::string::npos) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid aclitem: \"{}\"", text);
  }
  catalog::Privileges last = 0;
  for (const char letter : letters.substr(1)) {
    if (letter == '*') {
      grant.grantable |= last;
    } else {
      last = 1 << kPrivilegeLetters.find(letter);
      grant.privileges |= last;
    }
  }
  rest.remove_prefix(slash + 1);
  grant.grantor = take_role(rest, rights);
  return grant;
}

}  // namespace baton::sql::system
