add_fogrelay_library(http boost_url fogrelay_posix Threads::Threads OpenSSL::SSL nghttp2)
include(embed_web_assets.cmake)
embed_web_assets(fogrelay_http)
