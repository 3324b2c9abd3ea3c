#include "drivers/http/tls_context.h"

#include <fmt/format.h>

#include <boost/asio/ssl/context.hpp>

namespace fogrelay::http {

std::shared_ptr<TlsContext> load_tls_context(const TlsPaths& paths) {
  auto context = std::make_shared<TlsContext>(TlsContext::tls);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  const auto load_file = [](const std::filesystem::path& path, const auto& load) {
    try {
      load(path.string());
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error{
          fmt::format("cannot load {}: {}", path.string(), error.code().message())};
    }
  };
  if (paths.ca_path) {
    context->set_verify_mode(boost::asio::ssl::verify_peer);
    load_file(*paths.ca_path, [&](const auto& path) { context->load_verify_file(path); });
  }
  load_file(paths.certificate_path,
            [&](const auto& path) { context->use_certificate_chain_file(path); });
  load_file(paths.key_path,
            [&](const auto& path) { context->use_private_key_file(path, TlsContext::pem); });
  // OpenSSL stores each key type separately, so loading compares only keys of the same type.
  if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
    ERR_clear_error();
    throw std::runtime_error{fmt::format("the key in {} does not match the certificate in {}",
                                         paths.key_path.string(), paths.certificate_path.string())};
  }
  return context;
}

}  // namespace fogrelay::http
