#include "apps/launcher/etcd_certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/random.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::launcher {
namespace {

namespace fs = std::filesystem;

constexpr int validity_days = 3650;
constexpr long max_clock_error_seconds = 86400;

template <typename Object>
using Owner = std::unique_ptr<Object, void (*)(Object*)>;

struct Identity {
  Owner<EVP_PKEY> key;
  Owner<X509> certificate;
};

void check_success(bool is_success, const fs::path& stem) {
  if (!is_success) throw std::runtime_error("cannot create or read " + stem.string() + ".crt");
}

void write_pem_file(const fs::path& stem, const char* extension, const auto& write_object) {
  const Owner<BIO> output{BIO_new(BIO_s_mem()), BIO_free_all};
  check_success(write_object(output.get()) == 1, stem);
  std::string text(BIO_ctrl_pending(output.get()), 0);
  BIO_read(output.get(), text.data(), static_cast<int>(text.size()));
  posix::write_text_file(stem.string() + extension, text, posix::FileAccess::owner_only);
}

Identity read_identity(const fs::path& stem) {
  const auto open_file = [&](const char* extension) {
    return Owner<BIO>{BIO_new_file((stem.string() + extension).c_str(), "r"), BIO_free_all};
  };
  Identity identity{
      {PEM_read_bio_PrivateKey(open_file(".key").get(), nullptr, nullptr, nullptr), EVP_PKEY_free},
      {PEM_read_bio_X509(open_file(".crt").get(), nullptr, nullptr, nullptr), X509_free}};
  check_success(identity.key && identity.certificate, stem);
  return identity;
}

// Without an `issuer`, the certificate signs itself.
void write_identity(const fs::path& stem, int extension_id, const std::string& extension_value,
                    const Identity* issuer) {
  if (fs::exists(stem.string() + ".crt")) return;
  const Identity identity{{EVP_EC_gen("P-256"), EVP_PKEY_free}, {X509_new(), X509_free}};
  if (issuer == nullptr) issuer = &identity;
  X509* certificate = identity.certificate.get();
  const Owner<X509_EXTENSION> extension{
      X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, extension_value.c_str()),
      X509_EXTENSION_free};
  // etcd's HTTP gateway refuses a client certificate with a common name.
  const std::string name = stem.filename();
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                             to_byte_view(name).data(), static_cast<int>(name.size()), -1, 0);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                          Random{generate_system_seed()}.generate_integer());
  X509_gmtime_adj(X509_getm_notBefore(certificate), -max_clock_error_seconds);
  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  check_success(extension && X509_add_ext(certificate, extension.get(), -1) == 1 &&
                    X509_set_pubkey(certificate, identity.key.get()) == 1 &&
                    X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0,
                stem);
  write_pem_file(stem, ".key", [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
  write_pem_file(stem, ".crt",
                 [&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

}  // namespace

void generate_etcd_certificate(const fs::path& key_directory, const std::string& ip) {
  write_identity(key_directory / "etcd-ca", NID_basic_constraints, "critical,CA:TRUE", nullptr);
  const Identity authority = read_identity(key_directory / "etcd-ca");
  write_identity(key_directory / ("etcd-" + ip), NID_subject_alt_name, "IP:" + ip, &authority);
}

}  // namespace fogrelay::launcher
