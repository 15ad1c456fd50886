// Named files in a folder or a bucket. Thread-safe. Every call blocks, and a failure throws
// SqlError: 58P01 or XX001 only for a file that cannot be had, and never for a store that does not
// answer.
//
// A name is relative, such as "log/head". What a call has stored is durable when it returns.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "server/depot/place.h"

namespace baton::server {

class Depot {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    // Gives less than was asked for only at the end.
    virtual std::size_t read(std::span<char> into) = 0;
    std::string read_rest();
  };

  // For a file of any length. Without finish(), a part of it may be left.
  class Writer {
   public:
    virtual ~Writer() = default;
    virtual void append(std::string_view bytes) = 0;
    virtual void finish() = 0;
  };

  // Lasts until it is destroyed or its process ends. In a bucket it can also lapse.
  class Lock {
   public:
    virtual ~Lock() = default;
    // Throws if another has had it meanwhile.
    virtual void confirm() {}
  };

  // After `stop`, calls that wait for the network fail soon.
  static std::unique_ptr<Depot> open(const Place& place, const std::stop_token& stop = {});
  virtual ~Depot() = default;

  // For messages.
  virtual std::string full_name(const std::string& name = {}) const = 0;
  // Rises whenever bytes or names move, also within a call.
  virtual std::uint64_t progress() const = 0;
  // The same, but not for what is only sent again, or only keeps a lock.
  virtual std::uint64_t headway() const { return progress(); }

  virtual bool exists(const std::string& name) const = 0;
  // The files and folders directly in it that come after `after`, in any order. `visit` may remove
  // those that it has been given.
  using Visit = absl::FunctionRef<void(const std::string&)>;
  enum class EmptyFiles : bool { kLeftOut, kListed };
  void for_each(const std::string& folder, const std::string& after, Visit visit) const {
    walk(folder, after, EmptyFiles::kListed, visit);
  }
  virtual void walk(const std::string& folder, const std::string& after, EmptyFiles empty,
                    Visit visit) const = 0;
  // All of them, in order.
  std::vector<std::string> list(const std::string& folder,
                                EmptyFiles empty = EmptyFiles::kListed) const;
  virtual std::unique_ptr<Reader> read(const std::string& name) const = 0;

  // Throws if it is still empty, and lies under a mount point of /etc/fstab that has no mount.
  virtual void require_mounted() const {}
  // A file can be written only to a folder that was made, so not while its mount is away.
  virtual void make_folder(const std::string& folder) const = 0;
  virtual std::unique_ptr<Writer> write(const std::string& name) const = 0;
  // The file is old or new, and never partly either.
  virtual void put(const std::string& name, std::string_view bytes) const = 0;
  // The same for a file whose folder must not be seen without it. However late it takes effect, it
  // undoes no later write. False if one has come between.
  virtual bool put_with_folder(const std::string& name, std::string_view bytes) const = 0;
  // False if the name is taken, even at the same moment.
  virtual bool put_new(const std::string& name, std::string_view bytes) const = 0;

  // Does not mind what is gone already. It may take effect again later, so it is only for names
  // that nobody will use again.
  virtual void remove(const std::vector<std::string>& names) const = 0;
  // As remove(), for all that is in it now.
  virtual void remove_folder(const std::string& folder) const = 0;
  // Removes what put_new() has stored with those bytes, and nothing that takes its name afterwards.
  virtual void remove_own(const std::string& name, std::string_view /*bytes*/) const {
    remove({name});
  }

  // Null if another has it, and it is not to wait.
  enum class Waits : bool { kNo, kYes };
  virtual std::unique_ptr<Lock> lock(const std::string& name, Waits waits) const = 0;
};

}  // namespace baton::server
