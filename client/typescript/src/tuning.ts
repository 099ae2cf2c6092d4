/**
 * The numbers that transactions are tuned by. They decide only when work waits or is refused, never what an answer says. Those
 * that the Java client's `ClientTuning` also has are the same, so that both kinds of process get the same share of a busy cluster.
 */
export const TUNING = {
  /** How long attempts may queue in the cluster, beyond twice the time that they take on an idle one. */
  queueingMs: 120,
  /** How long a view may go without news before it counts as stale. A healthy one has news four times a second. */
  staleViewMs: 1000,
  /** How long a request for a turn must wait to show that its queue is slow. Chance seldom makes one wait so long. */
  slowQueueMs: 500,
  /** How overdue a probe must be for new calls to wait. What a crowd sends in that time can take a slow gateway ten times as long. */
  overdueProbeMs: 250,
  /** How long, beyond a few round trips, later calls wait for one that is fetching or in doubt, before they check that it is stuck. */
  lateGlimpseMs: 250,
  /** How long the cluster may be slow before that is believed to be its capacity. */
  slowSpellMs: 6500,
  /** So many attempts may always be in flight, and a queue of so many calls refuses nothing. */
  leastInFlight: 4,
  /** Just under what a gateway takes from one session by default, so that a burst waits here and is not refused. */
  mostInFlight: 8000,
  /** So many calls may await turns merely because some hot keys are behind, which holding back would not cure. */
  hotKeys: 100,
  /** An attempt that is sent later than this before the deadline would too often end as unknown. */
  lastSendMarginMs: 250,
  /** What a lease has to spare. A process that asked for more than others do would count as slow beside them. */
  spareLeaseMs: 10,
  /** A body that takes longer is slow, and its turns may be put off. */
  slowRunMs: 250,
  /** How often something is tried that a short wait may cure, and a long one would make costly. */
  fewTries: 4,
  /** Each link that is rightly denied costs all behind it an attempt. Without a bound, a backlog that fails wholly would take its square. */
  triesAsLink: 32,
  /** How often a call that picks other keys with each run may lose, while it would only lengthen a convoy by asking for a turn. */
  triesInProcess: 64,
  /** A slower body is too likely to lose again, and too dear to run again without a turn. */
  cheapBodyMs: 20,
  /** How many keys and ranges a first turn claims at most. It doubles with each turn that the call loses. */
  mostClaims: 16_384,
} as const;
