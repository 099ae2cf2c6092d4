# Removing a sole replica's server can lose history

Reports: the simulation. Harm: lost data. State: partly fixed.

**Found by** seeds 211, 8200119 and 873289.

**How it showed.** With one replica, a consumer got `NotRetainedException` after a server was removed.

**Cause.** In seed 8200119 the server was cut off before its successor had fetched the history. A move now ends only after that. Seed 873289 still fails on 6845ce28, and its cause has not been traced.

**For users.** In a cluster with only one replica, removing a server can lose a part of the change feed. Consumers get an error.
