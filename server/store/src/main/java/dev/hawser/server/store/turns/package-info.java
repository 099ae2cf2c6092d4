/**
 * Queues for contended keys. They are advice in a leader's memory: fairness rests on them, and safety does not.
 *
 * <ol>
 *   <li><b>Don't conflict.</b> Reads are tracked by key and range. Patches, counter adds, queue appends and list moves
 *       need no read, and guards are checked by the leader. Where turns queue, such a write <b>rides</b> behind the next holder's attempt.
 *   <li><b>Try once more.</b> A denial comes with a fresh view, on which a quick transaction runs again at once, unless its key is hot. Most
 *       such reruns win, and they hold nobody off (journal/decisions/client/a-second-try.md).
 *   <li><b>Take turns.</b> Any other loser asks for a <b>turn</b> on the keys and ranges that it used, and
 *       on no others. Its <b>rank</b> is the time at which a gateway first saw it, so all groups order turns alike and
 *       none can deadlock. A call on a key that is hot, or that has a queue ({@code QueueNews}), asks without losing first. A leader grants turns oldest first, once the earlier attempts on those keys are decided, and
 *       holds off younger attempts that would spoil them. A grant names the time of the last write that the holder must
 *       see, and can travel while that write is replicated (journal/decisions/store/three-hops.md). The gateway joins the grants of the turn's groups and
 *       attaches a frame with the latest writes. The holder runs its body again and commits. Turns are advice in a
 *       leader's memory, and only promise 6 rests on them. If a share moves, the gateway queues the waiting ones in its
 *       new group, at their ranks.
 *       A lane keeps all its waiting turns with one message.
 *   <li><b>Bound each turn.</b> A <b>lease</b> ends a turn that is not used. The process asks for about twice what it
 *       needs, usually 20 ms in all, and for twice as much after each turn that it loses. A long transaction doubles
 *       only what it adds for the way. The operator sets the limit, a second by default. The leader keeps the lease of
 *       a turn in one group, and the gateway that of a turn in several. A transaction that says that it is long takes
 *       its turn before its body first runs, and has a higher limit. One that overruns the limit and loses is refused.
 *       A late holder of a hot key is raced by the next ({@code Leases}, journal/decisions/store/late-holders.md).
 *       There two turns of a quick call, and in a queue sixteen, ask only for what it needs at its best
 *       (journal/decisions/store/stalled-holders.md).
 *   <li><b>Share the time.</b> A turn is slow if it outlasted the whole lease of a waiting rival, had asked for over
 *       three times as much, and took over three times as long as the turns with short leases have lately done. Its
 *       keys then rest from slow turns for twice as long as it took. Slow requests leave the queue meanwhile, hold
 *       nobody off in any group, and return at their old ranks. So slow writers of like speed take a third of the time
 *       at most, and the oldest is served after each rest. A request for under a third of the slow turn is served
 *       during its rest, and may begin a shorter one (journal/decisions/store/slow-holders.md).
 *   <li><b>Keep the place.</b> If a call times out while it waits for a busy object, its process's next call on that
 *       object continues from the same position in the queue (journal/decisions/store/kept-places.md). A new connection has no place.
 *       So its first request for a key draws a head start by <b>lot</b> when it has waited three quarters of its time,
 *       or sooner if its turn is long for its deadline, which makes it as old as after n tries with a chance of 2 in n
 *       (journal/bugs/new-connection-starves.md).
 *   <li><b>One at a time in a process.</b> Of a process's transactions that lost on the same key, only one queues at
 *       the leader.
 *   <li><b>No turn for keys that a rerun will not use.</b> While a process's reruns pick other keys, as a move picks
 *       any free slot, its losers run again at once. One asks for a turn when its rerun needs the same key, or after
 *       eight losses (journal/decisions/client/useless-turns.md).
 * </ol>
 */
@NullMarked
package dev.hawser.server.store.turns;

import org.jspecify.annotations.NullMarked;
