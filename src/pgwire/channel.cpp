#include "pgwire/channel.h"

#include <algorithm>
#include "runtime/heap.h"
#include "runtime/wait_event.h"

namespace baton::pgwire {

using runtime::Interruptible;

constexpr runtime::WaitEvent kClientRead{"Client", "ClientRead"};
constexpr runtime::WaitEvent kClientWrite{"Client", "ClientWrite"};

Message Channel::read(std::size_t max_bytes) {
  if (dropped_ && dropped_->bytes_left != 0) [[unlikely]] {
    return finish_dropping();
  }
  try {
    const std::string_view message = take(kTypedHeaderBytes, max_bytes);
    return {message.front(), MessageReader(message.substr(kTypedHeaderBytes))};
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kOutOfMemory) {
      throw;
    }
    const std::size_t missing = 1 + next_length(kTypedHeaderBytes) - (end_ - begin_);
    dropped_ = std::make_unique<Dropped>(Dropped{in_[begin_], error, missing});
  }
  begin_ = end_;
  resize_input(kFullBytes);
  return finish_dropping();
}

Message Channel::finish_dropping() {
  while (dropped_->bytes_left != 0) {
    receive(1);
    const std::size_t count = std::min(dropped_->bytes_left, end_ - begin_);
    begin_ += count;
    dropped_->bytes_left -= count;
    runtime::yield_if_due();
  }
  return {dropped_->type, MessageReader({}, &dropped_->reason)};
}

std::optional<Message> Channel::poll(std::size_t max_bytes) {
  while (end_ - begin_ < kTypedHeaderBytes ||
         end_ - begin_ <= std::min<std::size_t>(next_length(kTypedHeaderBytes), max_bytes)) {
    if (!receive(max_bytes + 1, Clock::now())) {
      return std::nullopt;
    }
  }
  return read(max_bytes);
}

MessageReader Channel::read_untyped(std::size_t max_bytes) {
  constexpr std::size_t kHeaderBytes = 4;
  return MessageReader(take(kHeaderBytes, max_bytes).substr(kHeaderBytes));
}

// A header ends with a length that counts its own four bytes.
std::int32_t Channel::next_length(std::size_t header_bytes) const {
  return swap_bytes(load<std::int32_t>(&in_[begin_ + header_bytes - 4]));
}

std::string_view Channel::take(std::size_t header_bytes, std::size_t max_bytes) {
  while (end_ - begin_ < header_bytes) {
    receive(header_bytes);
  }
  const std::int32_t length = next_length(header_bytes);
  if (length < 4) {
    throw SqlError(sqlstate::kProtocolViolation, "invalid message length").fatal();
  }
  if (static_cast<std::size_t>(length) > max_bytes) {
    throw SqlError(sqlstate::kProtocolViolation, "a message of {} bytes exceeds the limit of {}",
                   length, max_bytes)
        .fatal();
  }
  const std::size_t total = header_bytes - 4 + length;
  while (end_ - begin_ < total) {
    receive(total);
  }
  begin_ += total;
  return {&in_[begin_ - total], total};
}

// The buffer grows only when the client has filled it, never on the word of a header.
bool Channel::receive(std::size_t wanted, Deadline deadline) {
  if (end_ == capacity_ && capacity_ < std::max(wanted, kFullBytes)) {
    const std::size_t larger = std::clamp(2 * capacity_, kSmallBytes, std::max(wanted, kFullBytes));
    if (wanted > kFullBytes && capacity_ >= kFullBytes) {
      runtime::heap::make_room(larger);
    }
    resize_input(larger);
  } else if (begin_ != 0) {
    std::memmove(in_.get(), in_.get() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  const runtime::Waiting waiting(kClientRead);
  const std::optional<std::size_t> count =
      socket_.read_some({&in_[end_], capacity_ - end_}, deadline, Interruptible::kYes);
  if (count == 0) {
    throw runtime::NetworkError("the client closed the connection");
  }
  end_ += count.value_or(0);
  return count.has_value();
}

void Channel::resize_input(std::size_t capacity) {
  auto resized = std::make_unique_for_overwrite<char[]>(capacity);
  std::copy(in_.get() + begin_, in_.get() + end_, resized.get());
  in_ = std::move(resized);
  capacity_ = capacity;
  end_ -= std::exchange(begin_, 0);
}

void Channel::await_input() {
  if (has_input()) {
    return;
  }
  if (capacity_ > kIdleBytes) {
    resize_input(kSmallBytes);
  }
  trim_output(kIdleBytes);
  receive(1);
}

void Channel::trim_output(std::size_t kept_bytes) {
  if (out_.capacity() > kept_bytes) {
    out_.shrink_to_fit();
  }
}

void Channel::pass_gate() {
  if (gate_ && released_ != out_.size()) {
    gate_();
  }
  release();
}

void Channel::flush() {
  pass_gate();
  const runtime::Waiting waiting(kClientWrite);
  constexpr Duration kStallStep = std::chrono::seconds(1);
  for (Duration stalled{}; sent_ < out_.size();) {
    const std::size_t count = socket_.write_some(std::string_view(out_).substr(sent_),
                                                 after(kStallStep), Interruptible::kYes);
    sent_ += count;
    stalled = count == 0 ? stalled + kStallStep : Duration{};
    if (count == 0 && on_stall_) {
      on_stall_(stalled);
    }
  }
  out_.clear();
  sent_ = released_ = 0;
}

// The room comes first, since nothing may fail once a part of a message has left.
void Channel::write_much(std::string_view bytes) {
  if (!out_.empty() || bytes.size() < kFullBytes) {
    write_raw(bytes);
    return flush_if_full();
  }
  out_.reserve(bytes.size());
  if (gate_) {
    gate_();
  }
  write_raw(bytes.substr(socket_.write_some(bytes, Deadline{}, Interruptible::kNo)));
  release();
  flush();
}

bool Channel::flush_until(Deadline deadline) {
  pass_gate();
  if (sent_ < out_.size()) {
    const runtime::Waiting waiting(kClientWrite);
    sent_ +=
        socket_.write_some(std::string_view(out_).substr(sent_), deadline, Interruptible::kYes);
  }
  if (sent_ < out_.size()) {
    return false;
  }
  flush();
  return true;
}

void Channel::settle_output() {
  withdraw();
  gate_ = nullptr;
  on_stall_ = nullptr;
}

void Channel::flush_last() {
  socket_.write_all(std::string_view(out_).substr(sent_), after(std::chrono::milliseconds(200)));
}

}  // namespace baton::pgwire
