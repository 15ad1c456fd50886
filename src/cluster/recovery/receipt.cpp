#include "cluster/recovery/receipt.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "base/crypto.h"

namespace baton::cluster {
namespace {

// Nobody without the secret can guess it. The digit is the version of the page's layout.
std::string name_for(const std::filesystem::path& dir, const replication::Secret& secret) {
  const std::string folder = std::filesystem::canonical(dir).string();
  return "/baton-receipt-1-" +
         absl::BytesToHexString(hmac_sha256(secret.text, "receipt " + folder).substr(0, 16));
}

// Whoever writes a page holds its lock. Null if that is taken, or if the page is another user's.
void* lock_and_map(const runtime::Descriptor& file, std::size_t bytes) {
  struct stat status{};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid() ||
      ::flock(file.get(), LOCK_EX | LOCK_NB) != 0 || ::posix_fallocate(file.get(), 0, bytes) != 0) {
    return nullptr;
  }
  void* page = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  return page == MAP_FAILED ? nullptr : page;
}

}  // namespace

bool reaches(const log::History& log, const Receipt& receipt) {
  return receipt.end <= log.end && log.writer_of(receipt.end).nonce == receipt.nonce;
}

ReceiptBook::ReceiptBook(const std::filesystem::path& dir, const replication::Secret& secret,
                         Incarnation self)
    : name_(name_for(dir, secret)) {
  read_earlier();
  discard();
  lock_ = runtime::Descriptor(::shm_open(name_.c_str(), O_RDWR | O_CREAT | O_EXCL, 0600));
  if (void* page = lock_and_map(lock_, sizeof(Page))) {
    page_ = static_cast<Page*>(page);
  } else {
    spdlog::warn(
        "/dev/shm cannot be used, so after a crash this node votes only once it has "
        "caught up");
  }
  page_->owner = self;
}

ReceiptBook::~ReceiptBook() {
  if (page_ != &unshared_) {
    ::munmap(page_, sizeof(Page));
  }
}

void ReceiptBook::read_earlier() {
  const runtime::Descriptor file(::shm_open(name_.c_str(), O_RDWR | O_NONBLOCK, 0));
  if (void* mapped = lock_and_map(file, sizeof(Page))) {
    const Page& page = *static_cast<Page*>(mapped);
    earlier_owner_ = page.owner;
    earlier_ = page.read();
    ::munmap(mapped, sizeof(Page));
  }
}

void ReceiptBook::succeed(const Member& predecessor) {
  const ThreadLock lock(mutex_);
  inherited_ = predecessor.incarnation == earlier_owner_ ? earlier_ : std::nullopt;
}

std::optional<Receipt> ReceiptBook::take_inherited() {
  const ThreadLock lock(mutex_);
  return std::exchange(inherited_, std::nullopt);
}

// A process that is killed between the two leaves a pair that no log reaches, or an older claim.
void ReceiptBook::note_synced(log::Nonce nonce, Lsn end) {
  page_->nonce = nonce;
  page_->end = end;
}

void ReceiptBook::discard() const { ::shm_unlink(name_.c_str()); }

std::optional<Receipt> ReceiptBook::Page::read() const {
  return valid && nonce != log::Nonce{} ? std::optional(Receipt{nonce, end}) : std::nullopt;
}

}  // namespace baton::cluster
