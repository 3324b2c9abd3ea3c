#include "config/cluster_config.h"
