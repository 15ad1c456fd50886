// How the night's driver talks to a client: settings go in as one line of JSON, and so does each
// answer that comes out. Any further line of input, or its end, means "go on to the next step".
#pragma once

#include <iostream>
#include <nlohmann/json.hpp>
#include <string>

namespace baton::bench {

inline std::string wait_for_driver() {
  std::string line;
  std::getline(std::cin, line);
  return line;
}

inline void tell_driver(const nlohmann::json& answer) {
  std::cout << answer.dump() << '\n' << std::flush;
}

// The body of main().
inline int run_client(void (*client)(const nlohmann::json& settings)) {
  try {
    client(nlohmann::json::parse(wait_for_driver()));
    return 0;
  } catch (const std::exception& error) {
    tell_driver({{"error", error.what()}});
    return 1;
  }
}

}  // namespace baton::bench
