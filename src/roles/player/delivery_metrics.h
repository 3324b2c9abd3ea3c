// The metrics of the chunks and stripes that a session has received.
#pragma once

#include "roles/player/edges/edge_client.h"

namespace fogrelay::player {

void collect_delivery_metrics(const Timeline& timeline, const FogSources& fog,
                              const EdgeClient& client, MetricSink& sink);

}  // namespace fogrelay::player
