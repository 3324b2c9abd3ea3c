# A server could not reach another on its own machine by the machine's name

Status: fixed. Area: Operation.

A model tester found it (`own_host_name_disables_stream_limit.py`). The stream limit failed for 3 to 5 of 10 accounts,
and an edge beside the origin never became ready.

Debian maps a machine's own name to 127.0.1.1. A server with a name listens on all addresses, and answers from
127.0.0.1, so the client did not recognize it. The resolver now replaces that one address by 127.0.0.1. Answering from
the address of each request would be more general, but needs state for every peer on the send path. A one-to-one NAT
without hairpinning still needs an entry in `/etc/hosts`.

`test_a_server_on_all_addresses_answers_the_machines_own_name` shows it.
