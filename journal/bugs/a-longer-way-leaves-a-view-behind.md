# A way that gets longer leaves a view behind for good

Reports: K11. Harm: hang. State: fixed.

**Found by** the search for the cause of [calls that went on failing after a cut](calls-fail-on-after-an-outage.md).

**How it showed.** A share changed by 200 KB a second, and a process's round trip grew by 200 ms in the middle of its session. After 40 s its view was 36 s old, on a link without any limit. A new session on an even longer way was current.

**Cause.** `SendWindow` took the shortest round trip that it had ever seen for the link's, and all beyond it for a queue. More than 150 ms of that shrinks the window, which never ends a delay that is no queue. So the window stayed at 8 KB for each round trip.

**Fix.** While a link seems slow, the gateway now and then holds its frames back until the link is empty, and times one tiny packet. It does so after a second, after four more, and then every sixteen. Clients already answer such a packet, so the wire is unchanged.

With a round trip of 800 ms the window then still stood at 10 KB for 20 s, as its growth went by the 150 ms alone. It now also grows by half in each round trip in which packets meet no queue.

**A wrong turn.** Sending the whole window into the emptied link made a verdict wait 752 ms, where `SlowLinkTest` allows 700. Only half is sent until the measurement has ended.

**Cost.** A link that is really too slow loses about one and a half round trips in 16 s.

**Test.** `LongerWayTest`, which failed before.
