# Any web page on the viewer's machine could read the CMAF gateway.

Status: fixed. Area: Access.

**Found by** a code review. The manual stated it.

**Cause.** `play --listen` answered every request with `Access-Control-Allow-Origin: *`.

**Fix.** It refuses a request whose `Origin` is not its own, on loopback, or named by `--allow-origin`. Media players send no such header. Responses have `Vary: Origin`, so that a
page cannot read one from the browser's cache. A page could also resolve its own name to the gateway, so a `Host` that anyone can register needs that option too. A secret path was
rejected, because the gateway promises the source's own paths.

**Cost.** A page on another host, or a public name for the gateway, needs the option. An address other than loopback still serves any program that reaches it, unless it has `--gateway`.

**Tests.** `PageAccessTest` and `test_only_listed_pages_and_those_on_loopback_read_the_gateway`.
