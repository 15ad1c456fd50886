#include "io/private_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <iterator>
#include <system_error>

#include "base/error.h"

namespace baton::io {
namespace {

namespace fs = std::filesystem;

void require_io(bool worked, const fs::path& file) {
  if (!worked) {
    throw SqlError(sqlstate::kIoError, "cannot write {}: {}", file.string(),
                   std::generic_category().message(errno));
  }
}

void write_and_sync(const fs::path& file, int flags, std::string_view contents) {
  const int fd = ::open(file.c_str(), flags | O_CLOEXEC, 0600);
  require_io(fd >= 0, file);
  const absl::Cleanup close_it = [fd] { ::close(fd); };
  while (!contents.empty()) {
    const ssize_t written = ::write(fd, contents.data(), contents.size());
    require_io(written > 0, file);
    contents.remove_prefix(written);
  }
  require_io(::fsync(fd) == 0, file);
  ::posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);  // Or a backup would fill the kernel's cache.
}

}  // namespace

std::string read_private_file(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in || !fs::is_regular_file(file)) {
    throw SqlError(sqlstate::kUndefinedFile, "the file is missing or cannot be read");
  }
  const fs::perms others = fs::perms::group_all | fs::perms::others_all;
  if ((fs::status(file).permissions() & others) != fs::perms::none) {
    throw SqlError(sqlstate::kConfigFileError,
                   "the file holds secrets but other users have access to it; run chmod 600 on it");
  }
  return {std::istreambuf_iterator<char>(in), {}};
}

void write_private_file(const fs::path& file, std::string_view contents) {
  const fs::path draft = fs::absolute(file).concat(".new");
  ::unlink(draft.c_str());
  write_and_sync(draft, O_WRONLY | O_CREAT | O_EXCL, contents);
  require_io(::rename(draft.c_str(), file.c_str()) == 0, file);
  write_and_sync(draft.parent_path(), O_RDONLY | O_DIRECTORY, {});
}

std::string_view bare_line(std::string_view line) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  line.remove_prefix(line.starts_with(kMark) ? kMark.size() : 0);
  line.remove_suffix(line.ends_with('\r') ? 1 : 0);
  return line;
}

}  // namespace baton::io
