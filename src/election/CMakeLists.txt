add_fogrelay_library(election fogrelay_core OpenSSL::SSL Threads::Threads)
