// What a running statement's functions see: its view and catalog. Frames nest. The session has the
// outermost, and whatever runs statements in the middle of another opens one for them, so that the
// outer statement finds everything as it left it.
#pragma once

#include <utility>

#include "catalog/session.h"
#include "txn/view.h"

namespace baton::sql {

class [[nodiscard]] StatementFrame {
 public:
  // While it lives, functions see this view. They see the catalog until the frame's next statement,
  // since printing a row can need it too.
  class [[nodiscard]] Running {
   public:
    Running(StatementFrame& frame, const catalog::CatalogPtr& catalog, const txn::View& view)
        : frame_(frame), outer_view_(std::exchange(frame.view_, &view)) {
      frame.use_catalog(catalog);
    }
    Running(const Running&) = delete;
    Running& operator=(const Running&) = delete;
    ~Running() { frame_.view_ = outer_view_; }

   private:
    StatementFrame& frame_;
    const txn::View* const outer_view_;
  };

  // It is `*innermost` for as long as it lives, and starts with the view and catalog of the frame
  // that was, if any.
  explicit StatementFrame(StatementFrame*& innermost)
      : innermost_(innermost), outer_(std::exchange(innermost, this)) {
    if (outer_ != nullptr) {
      view_ = outer_->view_;
      catalog_ = outer_->catalog_;
      depth_ = outer_->depth_ + 1;
    }
  }
  StatementFrame(const StatementFrame&) = delete;
  StatementFrame& operator=(const StatementFrame&) = delete;
  ~StatementFrame() { innermost_ = outer_; }

  int depth() const { return depth_; }             // Zero for the outermost.
  const txn::View* view() const { return view_; }  // Null outside a query.

  const catalog::CatalogPtr& catalog(catalog::Session& catalogs) {
    return catalog_ != nullptr ? *catalog_ : own_catalog_ = catalogs.newest_catalog();
  }
  void use_newest_catalog() { catalog_ = nullptr; }
  // Copies the pointer only if it must, since all cores share its count.
  void use_catalog(const catalog::CatalogPtr& catalog) {
    if (catalog_ == nullptr || *catalog_ != catalog) {
      if (own_catalog_ != catalog) {
        own_catalog_ = catalog;
      }
      catalog_ = &own_catalog_;
    }
  }

 private:
  StatementFrame*& innermost_;
  StatementFrame* const outer_;
  int depth_ = 0;
  const txn::View* view_ = nullptr;
  const catalog::CatalogPtr* catalog_ = nullptr;  // Its own or an outer one's. Null for the newest.
  catalog::CatalogPtr own_catalog_;
};

}  // namespace baton::sql
