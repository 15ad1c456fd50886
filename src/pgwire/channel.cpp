#include "pgwire/channel.h"

#include <algorithm>

namespace baton::pgwire {

using runtime::Interruptible;

Message Channel::read(std::size_t max_bytes) {
  constexpr std::size_t kHeaderBytes = 5;
  const std::string_view message = take(kHeaderBytes, max_bytes);
  return {message.front(), MessageReader(message.substr(kHeaderBytes))};
}

MessageReader Channel::read_untyped(std::size_t max_bytes) {
  constexpr std::size_t kHeaderBytes = 4;
  return MessageReader(take(kHeaderBytes, max_bytes).substr(kHeaderBytes));
}

// A header ends with a length that counts its own four bytes.
std::string_view Channel::take(std::size_t header_bytes, std::size_t max_bytes) {
  while (end_ - begin_ < header_bytes) {
    receive(header_bytes);
  }
  const auto length = swap_bytes(load<std::int32_t>(&in_[begin_ + header_bytes - 4]));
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
void Channel::receive(std::size_t wanted) {
  if (end_ == capacity_ && capacity_ < std::max(wanted, kFullBytes)) {
    resize_input(std::max(2 * capacity_, kSmallBytes));
  } else if (begin_ != 0) {
    std::memmove(in_.get(), in_.get() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  const std::size_t count =
      *socket_.read_some({&in_[end_], capacity_ - end_}, kNever, Interruptible::kYes);
  if (count == 0) {
    throw runtime::NetworkError("the client closed the connection");
  }
  end_ += count;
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
  if (out_.capacity() > kIdleBytes) {
    out_.shrink_to_fit();
  }
  receive(1);
}

void Channel::pass_gate() {
  if (gate_ && released_ != out_.size()) {
    gate_();
  }
  released_ = out_.size();
}

void Channel::flush() {
  pass_gate();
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

void Channel::settle_output() {
  try {
    pass_gate();
  } catch (const SqlError&) {
    out_.resize(released_);
  }
  gate_ = nullptr;
  on_stall_ = nullptr;
}

void Channel::flush_last() {
  socket_.write_all(std::string_view(out_).substr(sent_), after(std::chrono::milliseconds(200)));
}

}  // namespace baton::pgwire
