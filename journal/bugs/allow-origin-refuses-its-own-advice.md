# `play --listen` advised `--allow-origin null`, which the option refused.

Status: fixed. Area: Access.

**Found by** a tester, who also found that an HTTPS proxy that keeps `Host` needed `http://NAME` beside `https://NAME`.

**Cause.** The validator required a scheme, and the check of `Host` assumed HTTP.

**Fix.** The option accepts `null`, and a listed HTTPS origin allows its host name. Names such as `box.lan` and `box.fritz.box` are not reserved, and still need the option, as does one with a final dot.

**Test.** `ListedHttpsOriginAllowsItsHostName`, and `OriginHasNoPath`, which expected the refusal of `null`.
