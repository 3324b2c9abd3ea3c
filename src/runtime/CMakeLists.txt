add_fogrelay_library(runtime fogrelay_core Threads::Threads)
