add_fogrelay_library(coding fogrelay_core OpenSSL::Crypto isal zstd)
