/**
 * Where replicas and leaders should be, and how each server and each leader brings that about.
 *
 * <p>A new share joins the group of its neighbour by name, unless that group has more than its part; then it starts a
 * run in the emptiest. The first few shares, and all of them under {@code --placement spread}, are dealt out in turn.
 *
 * <p>A leader that is short of time or of memory samples which shares its attempts read and write. It cuts the shares
 * in two, and keeps the most contended one, its writers' shares, and those of unique indexes. The group <b>splits</b>
 * only if the worse half would bear at most 80% of the load, by a later sample. A turn counts as ten commits, and a
 * commit that crosses as four more on each side, so at most 7.5% may cross. For memory it is the bytes that are halved,
 * and up to 30% may cross. The directory then adds a group and moves eight shares at a time
 * (journal/decisions/host/one-log-splitting.md).
 *
 * <p>The directory's leader plans one step at a time: vacate servers that are draining or have been down for three
 * minutes, separate zones, even out replicas, even out leaders. It waits for a server that has just started, rather
 * than use a worse zone. A replica moves when the directory changes a group's <b>wanted</b> voters, the group's leader
 * brings that about and reports it, and the old holder discards its replica and reports that. Voters change and
 * replicas are discarded only on a version just read through group 0's log.
 *
 * <p>Each store pings the other servers, and its <b>latency</b> is the round trip to the median gateway plus that to
 * the quickest store. If for 10 s a leader's is over 1.5 times that of a follower that leads nothing, and 1 ms more,
 * the lead moves there. The first 20 s after a change of any leader do not count.
 * What then moves with the lead is put down to load, and is allowed for in the next ten minutes
 * (journal/decisions/host/best-leader.md). By the same measure, over 30 s, a follower's replica moves to a store that holds none, at most once in
 * ten minutes. A follower with a clearly worse latency stands last in an election, and is passed over in a handover.
 * The winner of an election keeps the lead, unless it leads another group or was known to be far slower.
 *
 * <p>The pings also tell how much of a store's time its host withholds, and what applying the commits costs it. If by those its machine is
 * over a quarter slower than such a follower's, the lead moves, and the sooner the slower it is (journal/decisions/host/quickest-host.md).
 *
 * <p>Among several groups, a server that leads far more slowly than the others, as one on a failing host does, is made
 * to lead nothing for up to ten minutes. As a follower it delays nobody (journal/decisions/host/slow-leaders.md). Nor is a lead handed
 * to a server whose loops wait far longer for a processor than the leader's do, unless the leader must go and there is
 * no other.
 *
 * <h2>Replicas that come back</h2>
 *
 * <p>The others should hardly notice a return.
 *
 * <ul>
 *   <li><b>The lead goes back</b> only to a server that has been up for 5 s, and for 2 s has applied its log within 0.3
 *       s of the commit.
 *   <li><b>The code is warm.</b> While it starts, a server runs a toy cluster in memory, so that the JVM has loaded and
 *       linked what a leader and a gateway need.
 *   <li><b>Connections</b> that a new leader would need are kept open by every replica.
 *   <li><b>Catching up is paced.</b> A hub resumes from the feed's tail, a 128th of the heap for each replica, of which
 *       all but 8 MB goes with the retention of deletes. One that is further behind copies only the shares that
 *       sessions hold. A busy group gives out copies at 32 MB/s, and a checkpoint is fetched at that rate, or in 10 s
 *       if that is faster.
 * </ul>
 */
@NullMarked
package dev.hawser.server.placement;

import org.jspecify.annotations.NullMarked;
