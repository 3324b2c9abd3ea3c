add_fogrelay_library(storage fogrelay_core Threads::Threads)
