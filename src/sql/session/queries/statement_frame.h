// What a running statement's functions see: its view and catalog. Frames nest. The session has the
// outermost, and whatever runs statements in the middle of another opens one for them, so that the
// outer statement finds everything as it left it.
//
// Invariant: a frame that has a view has that view's catalog. Without a view its catalog gives only
// names and types, since the trees that it lists may have been freed.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "catalog/session.h"
#include "txn/view.h"

namespace baton::sql {

class Variables;

class [[nodiscard]] StatementFrame {
 public:
  // Whether a statement changes the schema, and if so whether it also reads a table's rows to do
  // so.
  enum class SchemaChange : std::uint8_t { kNone, kOfShapes, kOverRows };

  // While it lives, functions see this view. They see the catalog until the frame's next statement,
  // since printing a row can need it too.
  class [[nodiscard]] Running {
   public:
    Running(StatementFrame& frame, const catalog::CatalogPtr& catalog, const txn::View& view,
            const std::vector<catalog::Oid>* written_tables = nullptr)
        : frame_(frame),
          outer_view_(std::exchange(frame.view_, &view)),
          outer_written_(std::exchange(frame.written_tables_, written_tables)) {
      frame.use_catalog(catalog);
    }
    Running(const Running&) = delete;
    Running& operator=(const Running&) = delete;
    ~Running() {
      frame_.view_ = outer_view_;
      frame_.written_tables_ = outer_written_;
    }

   private:
    StatementFrame& frame_;
    const txn::View* const outer_view_;
    const std::vector<catalog::Oid>* const outer_written_;
  };

  // It is `*innermost` for as long as it lives, and starts with the view and catalog of the frame
  // that was, if any.
  explicit StatementFrame(StatementFrame*& innermost)
      : innermost_(innermost), outer_(std::exchange(innermost, this)) {
    if (outer_ != nullptr) {
      ++outer_->calls_made;
      view_ = outer_->view_;
      catalog_ = outer_->catalog_;
      later_catalog_ = outer_->later_catalog_;
      depth_ = outer_->depth_ + 1;
      outer_change_ = std::max(outer_->outer_change_, outer_->schema_change);
      altered_tables = outer_->altered_tables;
      changes_types = outer_->changes_types;
      defines_by_snapshot = outer_->defines_by_snapshot;
      is_in_definer = outer_->is_in_definer;
    }
  }
  StatementFrame(const StatementFrame&) = delete;
  StatementFrame& operator=(const StatementFrame&) = delete;
  ~StatementFrame() { innermost_ = outer_; }

  // For a volatile routine, whose steps take views of their own.
  void leave_callers_view() { view_ = nullptr; }

  int depth() const { return depth_; }             // Zero for the outermost.
  const txn::View* view() const { return view_; }  // Null outside a query.

  const catalog::CatalogPtr& catalog(catalog::Session& catalogs) {
    if (catalog_ != nullptr) [[likely]] {
      return *catalog_;
    }
    return own_catalog_ =
               defines_by_snapshot ? catalogs.snapshot_catalog() : catalogs.newest_catalog();
  }
  const catalog::Catalog* chosen_catalog() const {
    return (catalog_ != nullptr ? catalog_->get() : nullptr);
  }
  // For names alone. Null unless a volatile call has ended with a later schema than the view's.
  const catalog::Catalog* later_catalog() const { return later_catalog_.get(); }
  void show_changes_to_caller(catalog::Session& catalogs) {
    catalog::CatalogPtr& later = outer_->later_catalog_;
    if (outer_->view_ != nullptr &&
        !catalogs.is_current(later ? later.get() : outer_->chosen_catalog())) [[unlikely]] {
      later = catalogs.snapshot_catalog();
    }
  }
  void give_caller_rows_of(const catalog::CatalogPtr& catalog) { outer_->result_catalog = catalog; }
  void forget_later_catalog() { later_catalog_.reset(); }
  void use_newest_catalog() {
    catalog_ = nullptr;
    result_catalog.reset();
    later_catalog_.reset();
  }
  // Copies the pointer only if it must, since all cores share its count.
  void use_catalog(const catalog::CatalogPtr& catalog) {
    if (catalog_ == nullptr || *catalog_ != catalog) {
      if (own_catalog_ != catalog) {
        own_catalog_ = catalog;
      }
      catalog_ = &own_catalog_;
      later_catalog_.reset();
    }
  }

  // Of the statements that this frame's run inside.
  SchemaChange outer_change() const { return outer_change_; }
  bool is_being_written(catalog::Oid table, bool counts_finished) const {
    for (const StatementFrame* frame = outer_; frame != nullptr; frame = frame->outer_) {
      if (frame->written_tables_ != nullptr && (counts_finished || !frame->has_finished_rows) &&
          std::ranges::count(*frame->written_tables_, table) != 0) {
        return true;
      }
    }
    return false;
  }

  SchemaChange schema_change = SchemaChange::kNone;
  // Of that change, or of the one that this frame runs inside. See ddl::Context.
  const std::vector<catalog::Oid>* altered_tables = nullptr;
  std::uint64_t calls_made = 0;  // How many frames have been opened just inside this one.
  bool changes_types = false;    // Then the shapes of those tables may not fit their rows yet.
  bool defines_by_snapshot = false;
  bool has_finished_rows = false;  // Only its AFTER STATEMENT triggers are left.
  bool is_in_definer = false;      // It is a SECURITY DEFINER routine's, or lies inside one.
  // The role that the running plan was authorized for, whose policies it keeps to its end.
  catalog::Oid reader = catalog::kNoOid;
  bool may_commit = false;         // It is a procedure's, and no view or handler is open around it.
  Variables* variables = nullptr;  // For a statement that is not a query.
  // Of the last result that stayed whole. Null if that is the statement's own.
  catalog::CatalogPtr result_catalog;

 private:
  StatementFrame*& innermost_;
  StatementFrame* const outer_;
  int depth_ = 0;
  SchemaChange outer_change_ = SchemaChange::kNone;
  const txn::View* view_ = nullptr;
  const std::vector<catalog::Oid>* written_tables_ = nullptr;
  const catalog::CatalogPtr* catalog_ = nullptr;  // Its own or an outer one's. Null for the newest.
  catalog::CatalogPtr own_catalog_;
  catalog::CatalogPtr later_catalog_;
};

}  // namespace baton::sql
