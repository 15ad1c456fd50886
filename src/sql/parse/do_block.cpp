// The one form of DO that migration tools write, which needs no procedural language:
//
//   BEGIN schema change; ... [EXCEPTION WHEN condition [OR ...] THEN NULL; ...] END
#include "sql/parse/do_block.h"

#include <algorithm>
#include <span>

#include "sql/parse/parse.h"
#include "sql/parse/tokens.h"

namespace baton::sql {
namespace {

constexpr std::pair<std::string_view, SqlState> kConditions[] = {
    {"duplicate_column", sqlstate::kDuplicateColumn},
    {"duplicate_object", sqlstate::kDuplicateObject},
    {"duplicate_schema", sqlstate::kDuplicateSchema},
    {"duplicate_table", sqlstate::kDuplicateTable},
    {"undefined_column", sqlstate::kUndefinedColumn},
    {"undefined_object", sqlstate::kUndefinedObject},
    {"undefined_table", sqlstate::kUndefinedTable}};

void require(bool supported) {
  if (!supported) {
    throw unsupported("this form of DO")
        .with_hint("A block may hold only schema changes, and handlers that do nothing.");
  }
}

class BlockReader {
 public:
  explicit BlockReader(const std::string& body) : body_(body), tokens_(scan_tokens(body)) {}

  ast::DoBlock read() {
    ast::DoBlock block;
    require(take_word("begin"));
    while (take_change(block)) {
    }
    if (take_word("exception")) {
      while (take_word("when")) {
        take_handler(block);
      }
      require(!block.ignored.empty());
    }
    require(take_word("end"));
    take_semicolon();
    require(rest_.empty());
    return block;
  }

 private:
  bool take_if(bool found) {
    rest_ = rest_.subspan(found ? 1 : 0);
    return found;
  }
  bool take_word(std::string_view word) {
    return take_if(!rest_.empty() && rest_[0].is_word(word));
  }
  bool take_semicolon() { return take_if(!rest_.empty() && rest_[0].is_symbol(';')); }

  bool take_change(ast::DoBlock& block) {
    const std::span<const Token> start = rest_;
    if (!take_word("create") && !take_word("alter") && !take_word("drop") &&
        !take_word("comment")) {
      return false;
    }
    const auto end =
        std::ranges::find_if(rest_, [](const Token& each) { return each.is_symbol(';'); });
    require(end != rest_.end());
    std::vector<ast::Statement> parsed =
        parse(body_.substr(start[0].offset, end->offset - start[0].offset));
    auto* change = parsed.size() == 1 ? std::get_if<ast::Ddl>(&parsed[0].node) : nullptr;
    require(change != nullptr);
    block.changes.push_back(
        std::make_shared<const ast::DoBlock::Change>(ast::DoBlock::Change{std::move(*change)}));
    rest_ = {end + 1, rest_.end()};
    return true;
  }

  void take_handler(ast::DoBlock& block) {
    do {
      const auto* condition = std::ranges::find_if(
          kConditions, [&](const auto& each) { return take_word(each.first); });
      require(condition != std::end(kConditions));
      block.ignored.push_back(condition->second);
    } while (take_word("or"));
    require(take_word("then") && take_word("null") && take_semicolon());
  }

  std::string_view body_;
  std::vector<Token> tokens_;
  std::span<const Token> rest_ = tokens_;
};

}  // namespace

ast::DoBlock parse_do_block(const std::string& body) try {
  return BlockReader(body).read();
} catch (SqlError& error) {
  error.offset = -1;  // It counts from somewhere inside the body.
  throw;
}

}  // namespace baton::sql
