#include "io/remover.h"

#include <algorithm>
#include <chrono>

namespace baton::io {
namespace {

// About 200 MB a second, and faster in proportion while more than so many files wait.
constexpr std::size_t kUnhurriedFiles = 24;
constexpr std::uint64_t kStepBytes = 4 << 20;
constexpr auto kPause = std::chrono::microseconds(20'000);

}  // namespace

Remover::Remover(Disk& disk) : disk_(disk), thread_(start_thread("remover", [this] { run(); })) {}

Remover::~Remover() {
  stopping_.store(true);
  doorbell_.ring();
}

void Remover::add(std::filesystem::path file) {
  const std::scoped_lock lock(mutex_);
  files_.push_back(std::move(file));
  doorbell_.ring();
}

std::optional<std::filesystem::path> Remover::take() {
  const std::scoped_lock lock(mutex_);
  if (files_.empty()) {
    return std::nullopt;
  }
  std::optional file = std::move(files_.front());
  files_.pop_front();
  return file;
}

Duration Remover::pause() {
  const std::scoped_lock lock(mutex_);
  return kPause * kUnhurriedFiles / std::max(files_.size(), kUnhurriedFiles);
}

void Remover::run() {
  while (!stopping_.load()) {
    if (const auto file = take()) {
      remove(*file);
    } else {
      doorbell_.wait_until(kNever);
    }
  }
}

void Remover::remove(const std::filesystem::path& path) {
  if (!disk_.exists(path)) {
    return;
  }
  const auto file = disk_.open(path, Disk::Create::kNo);
  for (std::uint64_t bytes = file->size(); bytes >= kStepBytes; bytes -= kStepBytes) {
    if (stopping_.load()) {
      return;
    }
    file->resize(bytes - kStepBytes);
    file->sync();  // Blocks are discarded when their release is committed.
    std::this_thread::sleep_for(pause());
  }
  disk_.remove(path);
}

}  // namespace baton::io
