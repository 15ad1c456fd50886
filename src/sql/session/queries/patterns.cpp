#include "sql/session/queries/patterns.h"

#include <algorithm>

#include "runtime/heap_sizes.h"
#include "sql/session/queries/plan_cache.h"

namespace baton::sql {
namespace {

constexpr std::size_t kLongestPatternedText = 4000;
// With its place in the map, and the statistics that it may keep alive.
constexpr std::size_t kPatternBytes = sizeof(Pattern) + 200;

}  // namespace

// When room runs out, those with no plan go, and the rest too unless that frees half.
const PatternPtr& Patterns::find_or_add(std::string_view key) {
  if (const auto found = patterns_.find(absl::string_view(key.data(), key.size()));
      found != patterns_.end()) [[likely]] {
    return found->second;
  }
  const auto bytes_for = [](std::string_view text) { return kPatternBytes + 2 * text.size(); };
  if (const std::size_t room = runtime::heap::share_of_a_worker() / 4; bytes_ > room) {
    bytes_ = 0;
    absl::erase_if(patterns_, [&](const auto& entry) {
      const bool stays = !entry.second->planned.expired() && bytes_ < room / 2;
      bytes_ += stays ? bytes_for(entry.first) : 0;
      return !stays;
    });
  }
  bytes_ += bytes_for(key);
  return patterns_.emplace(key, std::make_shared<Pattern>()).first->second;
}

Patterns::Uses Patterns::find(std::string_view text) {
  Uses uses;
  const auto add = [&](PatternedStatement& statement) {
    PatternUse& use = *uses.emplace_back(std::make_unique<PatternUse>(statement.text));
    use.pattern = use.general = find_or_add(statement.pattern);
    const std::vector<bool>& fixed = use.general->fixed;
    if (fixed.empty()) [[likely]] {
      use.values = std::move(statement.literals);
      return;
    }
    std::string key = std::string(statement.pattern).append(2, '\0');
    for (const WrittenLiteral& literal : statement.literals) {
      if (literal.number < fixed.size() && fixed[literal.number]) {
        key += literal.text;
      } else {
        use.values.push_back(literal);
      }
      key.push_back('\0');
    }
    use.pattern = find_or_add(key);
  };
  if (text.size() > kLongestPatternedText || !for_each_pattern(text, add)) {
    uses.clear();
  }
  return uses;
}

std::vector<ast::Statement> Patterns::statements_of(std::string_view text, const Uses& uses) {
  std::vector<ast::Statement> statements;
  if (std::ranges::any_of(uses, [](const auto& use) {
        return !use->pattern->control && use->pattern->planned.expired();
      })) {
    return statements;
  }
  statements.reserve(uses.size());
  for (const auto& use : uses) {
    ast::Statement& statement = statements.emplace_back();
    if (const Pattern& pattern = *use->pattern; pattern.control) {
      statement.node = *pattern.control;
    } else {
      statement.node = pattern.planned.lock()->query;
    }
    statement.offset = use->text.data() - text.data();
    statement.length = use->text.size();
    use->is_parsed = false;
  }
  return statements;
}

std::unique_ptr<PatternUse> Patterns::take(std::string_view text, const ast::Statement& statement,
                                           Uses& uses) {
  auto* const use = std::ranges::find_if(uses, [&](const auto& each) {
    return each && each->text.data() == &text[statement.offset] &&
           each->text.size() == statement.length;
  });
  if (use == uses.end()) {
    return nullptr;
  }
  const auto* control = statement.as<ast::Transaction>();
  if (control != nullptr && (*use)->is_parsed && (*use)->values.empty()) {
    (*use)->pattern->control = *control;
  }
  return std::move(*use);
}

}  // namespace baton::sql
