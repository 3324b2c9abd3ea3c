#include "apps/fog_service/http_download.h"

#include <fmt/format.h>
#include <miniupnpc/miniwget.h>

#include <memory>

namespace fogrelay::fog_service {

std::string download_document(const std::string& url, const ProcessLimits& limits) {
  return run_in_limited_process(limits, [&url] {
    int size = 0;
    int status_code = 0;
    const std::unique_ptr<char, void (*)(void*)> body{
        static_cast<char*>(miniwget(url.c_str(), &size, 0, &status_code)), std::free};
    if (status_code <= 0) throw std::runtime_error("the service does not answer");
    if (status_code != 200 || !body) {
      throw std::runtime_error(
          fmt::format("the service answers with HTTP status {} and no document", status_code));
    }
    return std::string(body.get(), static_cast<std::size_t>(size));
  });
}

}  // namespace fogrelay::fog_service
