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

A gateway draws one attempt in 32 KB, and tells the leaders of its shares whether the token may write all of the 256 oldest shares. Clusters without security send nothing. The leader keeps only the shares that take a fortieth of a heap, so the 400 shares of the port cost its thread nothing further.

The limit is the share's present size plus what is left below 45% on the tightest server, and never less than a tenth of that heap. It is renewed in each tick. Between the ticks the share is held to it like any other quota, with its deletes and the commits under way. Waiting for the level in the heartbeats would let a flood pass the margin of five points.

The point lies above the warning, so the operator hears before anybody is refused. A new leader learns of the share from the next sample.
