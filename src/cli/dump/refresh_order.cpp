#include "cli/dump/refresh_order.h"

#include <algorithm>

#include "cli/dump/step_names.h"

namespace baton::cli {
namespace {

// A body is a string, and what it gives to EXECUTE is a string in that.
void add_words(const std::string& text, std::set<std::string>& words, int levels = 2) {
  for (const sql::Token& token : sql::scan_tokens(text)) {
    if (token.is_word()) {
      words.insert(token.text);
    } else if (token.kind == sql::Token::Kind::kString && levels > 0) {
      words.insert(token.text);
      add_words(token.text, words, levels - 1);
    }
  }
}

class RefreshOrder {
 public:
  RefreshOrder(const Steps& refreshes, const Steps& objects, const Steps& policies) {
    for (const Step& step : policies) {
      if (step.sql.starts_with("CREATE POLICY ")) {  // Whoever reads its table runs it.
        unvisited_.emplace(qualified_names(step.sql).at(0).name, &step);
      }
    }
    for (const Step& step : objects) {
      if (makes_view(step) || makes_routine(step)) {
        unvisited_.emplace(name_made_by(step).name, &step);
      }
    }
    for (const Step& step : refreshes) {
      refreshes_.emplace(qualified_names(step.sql).at(0), &step);
    }
  }

  void visit_names_in(const Step& step, Steps& ordered) {
    std::set<Object> names;
    if (makes_routine(step)) {
      std::set<std::string> words;
      add_words(step.sql, words);
      for (const std::string& word : words) {
        names.insert({"", word});
      }
    } else {
      names = objects_in_literals(step);
      std::ranges::copy(qualified_names(step.sql), std::inserter(names, names.end()));
    }
    for (const Object& name : names) {
      while (const Step* maker = take(name)) {
        visit_names_in(*maker, ordered);
        if (const auto refresh = refreshes_.find(name_made_by(*maker));
            refresh != refreshes_.end() && makes_view(*maker)) {
          ordered.push_back(*refresh->second);
        }
      }
    }
  }

 private:
  // In any schema, if it names none.
  const Step* take(const Object& name) {
    for (auto [each, end] = unvisited_.equal_range(name.name); each != end; ++each) {
      if (name.schema.empty() || qualified_names(each->second->sql).at(0) == name) {
        return unvisited_.extract(each).mapped();
      }
    }
    return nullptr;
  }

  std::multimap<std::string, const Step*> unvisited_;
  std::map<Object, const Step*> refreshes_;
};

}  // namespace

Steps refreshes_needed_by(const Steps& readers, const Steps& refreshes, const Steps& objects,
                          const Steps& policies) {
  Steps ordered;
  if (!refreshes.empty()) {
    RefreshOrder order(refreshes, objects, policies);
    for (const Step& reader : readers) {
      order.visit_names_in(reader, ordered);
    }
  }
  return ordered;
}

}  // namespace baton::cli
