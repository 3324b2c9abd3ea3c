// Linked into every unit test executable.
#include <cstdlib>

#include "base/invariant.h"

namespace {

[[maybe_unused]] const int result = setenv(fogrelay::abort_on_invariant_variable, "1", 1);

}  // namespace
