# When a rendition stopped, the library omitted video without a callback

Status: fixed. Area: Ingest and players.

A model tester found it (clients 14, `stopped_rendition_loss_not_reported.py`): 1.92 s were missing.

The player reports a `gap`, whose chunks never get a skip if they never existed. The splicer used it only to cut the
last frame. Now the next output after a gap is a discontinuity, unless a skip has reported the loss or the sequence
numbers continue. That also holds with one rendition, and ends an HTTP response with `end_at_gap`.

The first two tests of `DecoderFeedTest` show it; that class is new, and holds the library's order of callbacks. The
script passes.
