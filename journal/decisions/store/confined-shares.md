# The quota of a share that has none

A token for one share could fill the cluster. The cure had to refuse nothing that a cluster with one tenant does, and that includes one share that takes all the room.

| Option | Verdict |
|---|---|
| A fixed size for every share | It refuses the one large share, and its restore |
| Let small shares grow beyond full | It refuses nothing, but it spends the slack that keeps servers alive, and a backup would no longer fit into servers of the same size |
| The leader limits any share that dominates, if its writer has a name | The leader does not know the writer's rights, so it would stop a single tenant too |
| The rights travel with each attempt | They would be in every bundle, for a rule that seldom applies |
| The cluster sets a quota by itself | A flood takes 2 s from the warning to full, and sizes reach the directory later than that |
| **Gateways sample the writers, and the leader works out a limit** | Chosen |

A gateway draws one attempt in 32 KB, and tells the leaders of its shares whether the token may write all shares. Clusters without security send nothing. The leader keeps only the shares that take a fortieth of a heap, so the 400 shares of the port cost its thread nothing further.

The limit is the share's present size plus what is left below 45% on the tightest server, and never less than a tenth of that heap. It is renewed in each tick. Between the ticks the share is held to it like any other quota, with its deletes and the commits under way. Waiting for the level in the heartbeats would let a flood pass the margin of five points.

The point lies above the warning, so the operator hears before anybody is refused. A new leader learns of the share from the next sample.

## Many shares

Five shares of a tenth each still filled the cluster.

| Option | Verdict |
|---|---|
| Divide the tenth by the number of the token's shares | A share is limited only after a sample, so the first write to each of many shares passes |
| The gateway refuses the token's writes | It cannot tell growth from an overwrite |
| Hold each of the token's shares to its size | A move between two of them would be refused, though it passes in a full cluster |
| **The leader takes the cluster for full, for that identity** | Chosen |

From the warning on, a sample also names the identity and its patterns. From 45% on, each leader adds up the matching shares of its group, and stops the identity if they exceed the group's part of the tenth. The groups that have its shares get equal parts. At first all groups did, which [left one share too little](../../bugs/several-groups-refuse-a-tenant-far-below-its-tenth.md). Every attempt already names its owner, so the test is one lookup, and is made only while some share is limited. An admin's writes to the same shares go on, and lift nothing. Creations are judged at the gateway, which alone knows the grants.
