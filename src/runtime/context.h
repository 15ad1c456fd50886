// A stack, and the switch between it and the thread that runs it.
//
// Each context has its own record of exceptions in flight. The C++ runtime keeps one for each
// thread, so without this a fiber that waits in a catch block would end another's exception.
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <cstddef>
#include <cstdint>

namespace baton::runtime {

class Context {
 public:
  using Entry = void (*)(void* argument);

  // Throws std::system_error if there is no address space for the stack.
  Context(Entry entry, void* argument);
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;
  ~Context();

  // From outside: runs until suspend() is called or the entry returns.
  void resume();
  // From inside. Meanwhile the stack takes little more memory than the calls that are under way.
  void suspend();
  // From inside: counts a deep stack towards the heap's limit, as suspend() does too. Gives those
  // bytes, which are none for an ordinary statement.
  std::int64_t count_depth();
  // From outside: asks the CPU for the frames that resume() returns through first.
  void prefetch() const;
  bool finished() const { return finished_; }

 private:
  // The Itanium C++ ABI's __cxa_eh_globals.
  struct ExceptionState {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  static void start(boost::context::detail::transfer_t transfer);
  void swap_exception_state();

  Entry entry_;
  void* argument_;
  char* stack_;
  boost::context::detail::fcontext_t other_side_;
  ExceptionState exceptions_;
  bool finished_ = false;
  std::int32_t counted_bytes_ = 0;  // Of the stack, towards the heap's limit.

  // What the sanitizers need to follow a switch.
  [[maybe_unused]] const void* thread_stack_ = nullptr;
  [[maybe_unused]] std::size_t thread_stack_bytes_ = 0;
  [[maybe_unused]] void* race_context_ = nullptr;
  [[maybe_unused]] void* thread_race_context_ = nullptr;
};

}  // namespace baton::runtime
