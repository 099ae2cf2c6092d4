# An outage of the gateways ends a live holder's lease

Reports: none. Harm: broken promise. State: partly fixed.

**Found by** the tester of stress.

**How it showed.** All servers were killed, and the gateways came back 8 s after the stores. A running holder's lease of 5 s had ended. An outage of the gateways alone did the same.

**Cause.** The leader counted silence, and its grace, while no gateway was there to hear anybody.

**Fix.** Silence counts only while some gateway answers the leader's [polls](../decisions/store/leases.md#who-counts-silence) and lets processes in. The grace of 5 s also follows the loss of any gateway, and the return of the first.

**Cost.** Once a second a leader sends about 25 bytes for each lease to every server. That takes two new messages in version 9 of the cluster's format. Until then the leader goes by the gateways' heartbeats. A lease ends a tick later, after its last poll.

**What is left.** Silence counts while any gateway listens, even one that the holder cannot reach. The other servers then get the same messages whether the holder has lost its only gateway or has died with it, as on one machine. They must end the lease in the second case, and so they end it in the first. The holder is fenced.

**Test.** `LeaseTest.anOutageOfTheGatewaysDoesNotEndIt`, which failed before the fix, and `LeasesUnderFaultsTest`. `LeaseTest.norDoesAnOutageOfTheOnlyGatewayThatItsHolderCanReach` is expected to fail.

**For users.** A running holder loses its lease in an outage of the only gateways that it can reach, if another gateway still serves.

**Review** of what is left, by a second reader. The argument holds. The holder's gateway is down in both runs, so no message differs, and nothing that the holder said beforehand could tell them apart. To wait for that gateway would keep a dead holder's lease for as long as its machine is gone. That breaks the promise that a lease ends once its time to live has passed in silence.
