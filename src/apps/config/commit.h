// The source of this build.
#pragma once

namespace fogrelay::config {

// The abbreviated Git commit, with "-dirty" for a changed tree, or "unknown" outside a checkout.
[[nodiscard]] const char* get_commit();

}  // namespace fogrelay::config
