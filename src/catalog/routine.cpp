#include "catalog/routine.h"

#include <fmt/format.h>

namespace baton::catalog {

std::vector<types::TypeId> Routine::input_types() const {
  std::vector<types::TypeId> inputs;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input()) {
      inputs.push_back(parameter.type.declared().id);
    }
  }
  return inputs;
}

std::vector<const RoutineParameter*> Routine::passed_parameters() const {
  std::vector<const RoutineParameter*> passed;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_input() || is_procedure) {
      passed.push_back(&parameter);
    }
  }
  return passed;
}

std::vector<RoutineParameter> Routine::outputs() const {
  std::vector<RoutineParameter> outputs;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.is_output()) {
      outputs.push_back(parameter);
      if (parameter.name.empty()) {
        outputs.back().name = fmt::format("column{}", outputs.size());
      }
    }
  }
  return outputs;
}

}  // namespace baton::catalog
