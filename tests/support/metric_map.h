// Collects metrics by name.
#pragma once

#include <map>

#include "base/node.h"

namespace fogrelay {

struct MetricMap final : MetricSink {
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    values[std::string{name}] = value;
  }
  std::map<std::string, double> values;
};

}  // namespace fogrelay
