// The options of the statements about subscriptions, checked as PostgreSQL checks them.
#pragma once

#include "catalog/subscription.h"
#include "sql/ast/subscription.h"

namespace baton::sql::subscriptions {

// What only the statement itself is to do.
struct Wishes {
  bool connect = false;
  bool create_slot = false;
  bool copy_data = false;
  bool refresh = false;
  bool names_slot = false;
  std::vector<ast::QualifiedName> copy_again;
  std::vector<ast::QualifiedName> keep_rows;
};

// Sets the others in `subscription`.
Wishes read_options(const ast::SubscriptionCommand& command, catalog::Subscription& subscription);

}  // namespace baton::sql::subscriptions
