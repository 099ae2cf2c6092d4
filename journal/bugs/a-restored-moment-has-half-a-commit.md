# After a recovery with a loss, a continuous backup takes in torn commits

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A backup that had been away went on after a recovery with a loss. A moment from before the crash then had one container in two slots.

**Cause.** Consumers may read all that has survived, and meet the gap only after that. The backup logged those pages like any others.

**Fix.** `status` tells the cluster time of the last loss. A backup whose position is earlier reads nothing more, and begins a new base.

**Cost.** The gap begins where the backup had got to, though some later moments may be whole. The recovered cluster does not record up to when.

**Test.** The folder `absent` in `RecoverTest` of `cli`.
