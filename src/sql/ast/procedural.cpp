#include "sql/ast/procedural.h"

namespace baton::sql::ast::procedural {

std::optional<Program::Found> Program::find(NameId from, std::span<const std::string> path,
                                            absl::FunctionRef<bool(VariableId)> has_fields) const {
  VariableId second = kNone;  // What the path's second part means in the present block.
  for (NameId id = from; id != kNone && !path.empty(); id = names[id].outer) {
    const Name& name = names[id];
    if (name.variable == kNone) {
      if (second != kNone && name.text == path[0] && (path.size() == 2 || has_fields(second))) {
        return Found{second, 2};
      }
      second = kNone;
    } else if (name.text == path[0] && (path.size() == 1 || has_fields(name.variable))) {
      return Found{name.variable, 1};
    } else if (second == kNone && path.size() > 1 && name.text == path[1]) {
      second = name.variable;
    }
  }
  return std::nullopt;
}

}  // namespace baton::sql::ast::procedural
