# A loader for the second match joins the first stream

Status: open. Area: Operation.

**Found by** a model tester who followed own-players.md with the second stream's manifest. The gateway reported `delivering`, and the viewer
downloaded the first match from fog nodes and its own from the CDN.

**Cause.** The guide's snippet omitted `stream`, whose default is the first stream. The gateway does not notice that its player uses none of the
objects.

**State.** The snippet now names the stream. A wrong name still gives no error, and no fix was tried: `cdnUrl` may be any URL on the CDN's host, so
the gateway would have to compare the player's requests with the stream's manifest. There is no test.
