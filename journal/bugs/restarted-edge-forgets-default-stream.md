# After `end-match`, an edge that restarted without an origin told viewers to wait

Status: fixed. Area: Delivery.

A model tester found it (fleet 18, `restarted_edge_forgets_match_end.py`).

The ended streams are stored by name, and only the catalog says which stream a viewer gets who names none. A player on a
stopped rendition of the default stream missed the end for the same reason.

An edge now stores the name of the default stream in its state directory, as `default-stream`. Treating any ended stream
as the default would tell the viewers of another match that it has ended. An edge with an empty disk and no origin still
says to wait.

The test is `test_edge_that_restarts_without_an_origin_reports_the_end_of_the_match`. The script passes.
