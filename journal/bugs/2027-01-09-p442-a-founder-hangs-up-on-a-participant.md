# P442: a founder hung up on a server whose confirmation it needed

Three of the simulator's seeds found it. Each recovery took just over 5 s.

**Cause.** A first attempt lost a second, because the founder resumed its place between the two rounds. In the next it gave up its old view, which was all that named a retired participant. So it closed that connection just as it asked for the confirmation, and waited 3 s in vain.

**Fix.** A founder keeps as peers all who have yet to answer its round. To survey them instead also passed, but a caller among them would then have been trusted like a server that the founder names.

**Test.** `a_founder_stays_connected_to_a_retired_server_until_that_has_confirmed` plays the three seeds, which fail without it. No story stages it, so a change of timing could make them pass by chance.

**Left.** The first attempt still loses its second.
