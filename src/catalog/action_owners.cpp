#include "catalog/action_owners.h"

#include <utility>

#include "catalog/lent_rights.h"

namespace baton::catalog {

class ActionOwners::Inherited final : public RowExpression {
 public:
  Inherited(const ActionOwners& owners, const Table& author,
            std::unique_ptr<RowExpression> expression)
      : owners_(owners), author_(author), expression_(std::move(expression)) {}

  types::Value evaluate(std::span<const types::Value> row, Arena& arena) override {
    const Session::AsOwner as_owner(*owners_.session_, owners_.for_code_of(author_));
    return expression_->evaluate(row, arena);
  }

 private:
  const ActionOwners& owners_;
  const Table& author_;
  const std::unique_ptr<RowExpression> expression_;
};

ExpressionCompiler& ActionOwners::behind(ExpressionCompiler& compiler) {
  const auto* owners = dynamic_cast<const ActionOwners*>(&compiler);
  return owners != nullptr ? owners->compiler_ : compiler;
}

Oid ActionOwners::for_code_of(const Table& author) const {
  return &author == &child_ ||
                 has_owners_rights(session_->newest_catalog()->rights(), author.oid, child_.oid)
             ? child_.oid
             : author.oid;
}

Oid ActionOwners::for_trigger(const Trigger& trigger) const {
  const Table* author = &child_;
  for (const Trigger* copy = &trigger;
       copy != nullptr && copy->inherits != kNoOid && author->partition_of != kNoOid;) {
    author = &catalog_.table(author->partition_of);
    copy = author->find_trigger(copy->inherits);
  }
  return for_code_of(*author);
}

std::unique_ptr<RowExpression> ActionOwners::with_owner(std::unique_ptr<RowExpression> expression,
                                                        std::string_view sql,
                                                        bool for_index) const {
  const Table* author = nullptr;
  for (const Table* above = catalog_.find_table(child_.partition_of); above != nullptr;
       above = catalog_.find_table(above->partition_of)) {
    author = imposes(*above, sql, for_index) ? above : author;
  }
  if (author == nullptr) {
    return expression;
  }
  return std::make_unique<Inherited>(*this, *author, std::move(expression));
}

std::unique_ptr<RowExpression> ActionOwners::compile(const Table& table, std::string_view sql,
                                                     types::Type type) {
  return with_owner(compiler_.compile(table, sql, type), sql, false);
}

std::unique_ptr<RowExpression> ActionOwners::compile_for_index(const Table& table,
                                                               std::string_view sql,
                                                               types::Type type) {
  return with_owner(compiler_.compile_for_index(table, sql, type), sql, true);
}

}  // namespace baton::catalog
