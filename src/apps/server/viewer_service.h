// Connects an edge's viewer statistics to the role, the disk and the admin server.
#pragma once

#include "apps/admin/admin_target.h"
#include "apps/server/server_config.h"
#include "apps/sessions/viewer_meter.h"

namespace fogrelay::server {

class ViewerService {
 public:
  // Extends file.config.observe_player. Construct it before `loop` runs.
  ViewerService(EdgeFile& file, posix::EventLoop& loop);

  // Adds ServerStatus::viewer_groups.
  void extend_target(admin::AdminTarget& target) const;

 private:
  sessions::ViewerMeter meter_;
};

}  // namespace fogrelay::server
