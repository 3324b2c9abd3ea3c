# Boost.Asio and Boost.Beast are header-only.
add_fogrelay_library(portable fogrelay_base Threads::Threads)
