add_fogrelay_library(webrtc fogrelay_posix fogrelay_wire nettle OpenSSL::Crypto)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_link_libraries(fogrelay_webrtc PUBLIC IPSec_MB)
endif()
