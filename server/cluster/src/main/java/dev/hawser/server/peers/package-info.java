/**
 * How the parts of servers talk to each other: their messages, the clock that these carry, who leads where, and the ways
 * round a broken path.
 *
 * <h2>Silence</h2>
 *
 * <p>Each server keeps one table, {@code Paths}, of what it has heard from the other servers and from each group's
 * leader. It counts silence in its own ticks, so that after a pause it blames nobody. What it concludes follows one
 * timeline, {@code Silence}, which derives from the servers' tick and the processes' probe period, and rejects periods
 * that would put the steps out of order (journal/decisions/cluster/silence.md).
 *
 * <ul>
 *   <li>0.4 s: A leader that has not announced itself is doubted. A gateway that hears no group at all suspects itself,
 *       and gives none up.
 *   <li>0.8 s: All but Raft's messages to a silent server go by way of a third that is in touch with both. So a broken
 *       path between two servers moves no process. Raft's go round only for an election that may need every voter.
 *   <li>1 s: The connection to a silent server is made anew.
 *   <li>1.5 s: A server is down. A gateway that hears no group sends its processes elsewhere, having refused nothing
 *       (journal/decisions/gateway/cut-off-gateways.md). A process gives up its link, and a gateway ends a silent process's turns.
 *   <li>1.75 s: A process that hears no gateway refuses commits. A distant one first waits five of its round trips
 *       more.
 *   <li>2 s: A gateway refuses what needs a silent group.
 * </ul>
 */
@NullMarked
package dev.hawser.server.peers;

import org.jspecify.annotations.NullMarked;
