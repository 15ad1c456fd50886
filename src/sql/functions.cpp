#include "sql/functions.h"

namespace baton::sql {
namespace {

struct AllFunctions {
  types::Registry registry;
};

}  // namespace

const types::Registry& functions() {
  static const AllFunctions all;
  return all.registry;
}

}  // namespace baton::sql
