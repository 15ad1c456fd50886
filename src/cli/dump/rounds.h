// Runs steps whose order is not known. The server knows what each depends on, so one that it
// refuses waits for the next round.
//
// The server would take a call for another overload, so that waits for all routines of its name.
// Definitions that need each other are made bare first, and then replaced.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

struct RefusedStep {
  Step step;     // As it was given.
  bool is_bare;  // Its stand-in has been made, so replacing(step) is what is left to do.
  ClientError error;
};

// `attempt` gives the error of a step that failed, and undoes it.
using StepAttempt = absl::FunctionRef<std::optional<ClientError>(const Step&)>;
std::vector<RefusedStep> run_in_rounds(const Steps& steps, StepAttempt attempt);
// Goes on where that has stopped.
std::vector<RefusedStep> run_in_rounds(const std::vector<RefusedStep>& refused,
                                       StepAttempt attempt);

// For the step that makes a view or a routine.
Step replacing(Step step);

}  // namespace baton::cli
