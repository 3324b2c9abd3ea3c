add_fogrelay_library(election fogrelay_core Threads::Threads)
