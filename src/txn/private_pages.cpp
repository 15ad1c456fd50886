#include "txn/private_pages.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <mutex>

#include "base/error.h"

namespace baton::txn {
namespace {

constexpr std::size_t kPrivateBlockBytes = offsetof(PrivateBuffer, slack);
constexpr std::size_t kPagesEvictedTogether = 32;
constexpr std::size_t kPagesAlwaysCached = 8;
// A page's node, and its part of the nodes above.
constexpr std::size_t kFixedBytesOfPage = 256;

}  // namespace

bool PrivatePages::hold() {
  const bool fits =
      space_->hold(cached_.size() * sizeof(PrivateBuffer), counted_pages_ * kFixedBytesOfPage);
  has_grown_ = !fits && cached_.size() > 2 * kPagesAlwaysCached;
  return !has_grown_;
}

void PrivatePages::make_room() {
  const std::scoped_lock lock(mutex_);
  if (has_grown_ || pages_ > counted_pages_) {
    space_->hold(cached_.size() * sizeof(PrivateBuffer), pages_ * kFixedBytesOfPage);
    counted_pages_ = pages_;
    while (!hold() && evict_some()) {
    }
  }
}

void PrivatePages::give_back() {
  const std::scoped_lock lock(mutex_);
  counted_pages_ = std::min(counted_pages_, pages_);
  hold();
  if (places_ == free_places_.size()) {
    space_->free_all_places();
    places_ = 0;
    free_places_ = {};
  }
}

bool PrivatePages::evict_some() {
  const std::size_t wanted = std::min(kPagesEvictedTogether, cached_.size() - kPagesAlwaysCached);
  std::vector<PrivatePage*> leaving;
  std::vector<PrivateSpace::Block> blocks;
  for (auto next = cached_.begin(); next != cached_.end() && leaving.size() < wanted; ++next) {
    PrivatePage& page = **next;
    if (page.buffer_.use_count() > 1) {
      continue;
    }
    leaving.push_back(&page);
    if (!page.place_ && free_places_.empty()) {
      page.place_ = space_->new_place(kPrivateBlockBytes);
      free_places_.reserve(std::bit_ceil(++places_));  // Freeing a page cannot then fail.
    } else if (!page.place_) {
      page.place_ = free_places_.back();
      free_places_.pop_back();
    }
    if (page.serial_ == 0) {
      page.buffer_->serial = ++last_serial_;
      blocks.push_back(
          {*page.place_, {reinterpret_cast<const char*>(page.buffer_.get()), kPrivateBlockBytes}});
    }
  }
  if (!blocks.empty()) {
    space_->write(blocks);
  }
  for (PrivatePage* page : leaving) {
    page->serial_ = page->buffer_->serial;
    page->uncache();
  }
  return !leaving.empty();
}

PrivatePage::PrivatePage(PrivatePages& pages, std::shared_ptr<PrivateBuffer> buffer)
    : pages_(pages) {
  const std::scoped_lock lock(pages_.mutex_);
  cache(std::move(buffer));
  ++pages_.pages_;
}

PrivatePage::~PrivatePage() {
  const std::scoped_lock lock(pages_.mutex_);
  if (buffer_) {
    uncache();
  }
  free_place();
  --pages_.pages_;
}

void PrivatePage::cache(std::shared_ptr<PrivateBuffer> buffer) {
  in_cache_ = pages_.cached_.insert(pages_.cached_.end(), this);
  buffer_ = std::move(buffer);
  pages_.has_grown_ = true;
}

void PrivatePage::uncache() {
  pages_.cached_.erase(in_cache_);
  buffer_.reset();
}

void PrivatePage::free_place() {
  if (place_) {
    pages_.free_places_.push_back(*place_);
  }
}

std::shared_ptr<PrivateBuffer> PrivatePage::load() {
  std::unique_lock lock(pages_.mutex_);
  if (buffer_) {
    pages_.cached_.splice(pages_.cached_.end(), pages_.cached_, in_cache_);
    return buffer_;
  }
  const std::uint64_t place = place_.value();
  lock.unlock();
  auto loaded = std::make_shared_for_overwrite<PrivateBuffer>();
  pages_.space_->read(place, reinterpret_cast<char*>(loaded.get()), kPrivateBlockBytes);
  lock.lock();
  if (loaded->serial != serial_) {
    throw SqlError(sqlstate::kDataCorrupted, "the disk lost a write to a temporary table");
  }
  if (buffer_) {
    return buffer_;
  }
  try {
    while (!pages_.hold() && pages_.evict_some()) {
    }
    cache(loaded);
  } catch (const SqlError& error) {  // A table can still be read when the file can take no more.
    if (error.state != sqlstate::kDiskFull &&
        error.state != sqlstate::kConfigurationLimitExceeded) {
      throw;
    }
  }
  return loaded;
}

std::shared_ptr<PrivateBuffer> PrivatePage::write() {
  std::shared_ptr<PrivateBuffer> loaded = load();
  const std::scoped_lock lock(pages_.mutex_);
  if (!buffer_) {
    cache(loaded);
  }
  if (buffer_.use_count() > 2) {
    buffer_ = std::make_shared<PrivateBuffer>(*loaded);
  }
  serial_ = 0;
  return buffer_;
}

}  // namespace baton::txn
