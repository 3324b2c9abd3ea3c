add_fogrelay_library(webrtc fogrelay_posix fogrelay_wire nettle OpenSSL::Crypto)
