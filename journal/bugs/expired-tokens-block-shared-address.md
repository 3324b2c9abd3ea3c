# Players with expired tokens kept valid viewers of their address out

Status: fixed. Area: Access.

A model tester suspected it from the code, and a unit test confirmed it. An address gets 20 failed handshakes a second, and denied
players retry for ever. After a match, about 160 of them behind one carrier NAT use that up.

The denial of an authentic token is now charged to its account, at the same rate, and to the address only beyond that. A full exemption
would have given any former customer unlimited handshakes. The cost is 20 more a second for each account that a flooder has.

`ChannelTest.DenialsOfAuthenticTokensCountForTheirAccountBeforeTheirAddress` shows it.
