#include "catalog/temporary_shapes.h"

#include <absl/container/flat_hash_set.h>

#include "catalog/shape_rows.h"
#include "txn/private_trees.h"

namespace baton::catalog {

TemporaryShapes::RowsPtr TemporaryShapes::rows() const {
  return std::static_pointer_cast<const Rows>(transaction_.private_trees().shapes());
}

CatalogPtr TemporaryShapes::laid_over(const CatalogPtr& stored) {
  if (empty()) [[likely]] {
    overlays_ = {};
    return stored;
  }
  if (overlays_[0].stored != stored) {
    std::swap(overlays_[0], overlays_[1]);
  }
  Overlay& overlay = overlays_[0];
  if (overlay.stored != stored) {
    overlay = {stored, std::make_shared<const Rows>(), stored};
  }
  if (const RowsPtr now = rows(); overlay.rows != now) {
    std::vector<ShapeRow> changed;
    for (const ShapeRow& row : *overlay.rows) {
      if (now->find(row.key) == nullptr) {
        changed.push_back({row.key});
      }
    }
    for (const ShapeRow& row : *now) {
      if (const ShapeRow* old = overlay.rows->find(row.key); !old || old->shape != row.shape) {
        changed.push_back(row);
      }
    }
    overlay.both = overlay.both->with(changed);
    overlay.rows = now;
  }
  return overlay.both;
}

void TemporaryShapes::open() {
  if (empty()) {
    Acl acl = initial_acl(Securable::kSchema, kBootstrapRole);
    add_grant(acl, {kPublicRole, kBootstrapRole, kUsage | kCreate});
    transaction_.private_trees().set_shapes(std::make_shared<const Rows>());
    set(kTemporarySchema, std::make_shared<const Schema>(
                              Schema{kTemporarySchema, std::string(kTemporarySchemaName)}));
    set(access_key(kTemporarySchema),
        std::make_shared<const Access>(Access{kTemporarySchema, kBootstrapRole, std::move(acl)}));
  }
}

void TemporaryShapes::set(std::uint64_t key, Shape shape) {
  Rows changed = *rows();
  shape.index() != 0 ? changed.set(key, {key, std::move(shape)}) : changed.erase(key);
  transaction_.private_trees().set_shapes(std::make_shared<const Rows>(std::move(changed)));
}

void TemporaryShapes::close_if_unused() {
  constexpr std::size_t kRowsOfSchema = 2;
  if (!empty() && rows()->size() == kRowsOfSchema) {
    transaction_.private_trees().set_shapes(nullptr);
  }
}

bool TemporaryShapes::has_been_undone() const {
  return transaction_.has_private_trees() && overlays_[0].rows != rows();
}

Oid TemporaryShapes::new_oid() {
  if (last_oid_ == txn::kLastPrivateTable) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "this session has used all identifiers for temporary objects")
        .with_hint("Reconnect.");
  }
  return ++last_oid_;
}

void TemporaryShapes::forget_unused_counters() {
  absl::erase_if(meanings_, [&](const auto& each) { return !has(each.first); });
  if (counters_.empty() || (!empty() && counters_.size() <= 2 * rows()->size())) [[likely]] {
    return;
  }
  absl::flat_hash_set<CounterId> used;
  for (const Rows all = empty() ? Rows() : *rows(); const ShapeRow& row : all) {
    if (const auto* table = std::get_if<TablePtr>(&row.shape)) {
      used.insert({(*table)->row_counter, (*table)->sequence.counter});
    }
  }
  absl::erase_if(counters_, [&](const auto& each) { return !used.contains(each.first); });
}

}  // namespace baton::catalog
