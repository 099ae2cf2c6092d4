# The leader of a settled cluster

`BackToNormalTest.aRestartedStoreGetsItsLeadBackOnlyOnceItHasProcessorTime` waited until the status was settled, and then asked the story for the leader. The story learns that from a leader's first feed, so it named the old one when the status came just after the handover.

The test now takes the leader from the same status. It demands the same store at the same moment.

A second reader finds it as strict. The status names the leader that the group's replicas report, and the test still fails if that is another store when the cluster first counts as settled.
