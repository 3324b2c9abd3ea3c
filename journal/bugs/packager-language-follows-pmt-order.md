# The packager's audio playlists changed their languages if a backup's PMT had another order.

Status: fixed. Area: Page and packager.

**Found by** a model tester. It is the rest of [hls-language-changes-at-takeover](hls-language-changes-at-takeover.md).

**Cause.** A playlist's name had only the track's index in the current PMT.

**Fix.** The multivariant playlist names `audio1_spa/`. Each segment resolves that name with its own languages, and uses the
index if the language is absent. The content therefore follows from the stream alone, and `audio1/` keeps its released meaning.
The players' fix was rejected: it depends on the first PMT that a process saw, so a restarted packager would serve another
language under one immutable name.

**Cost.** With several audio tracks, the playlists and initialization sections have new names. During an upgrade, an older
packager answers 404 for them, and the CDN asks the next one.

**Test.** `LadderServiceTest.AnAudioPlaylistKeepsItsLanguageIfThePmtReordersThem`. It replaces an expected failure that
asserted the order of tracks inside `Timeline`, and checks the served segments instead.
