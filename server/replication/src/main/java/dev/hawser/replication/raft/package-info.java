/**
 * The only package that knows MicroRaft.
 *
 * <p><b>The library</b> keeps the terms. It asks for pre-votes, stands, grants votes and counts them. It matches and truncates logs,
 * chooses what each follower needs, counts acknowledgements and commits. It makes and applies changes of members, steps
 * down, and hands over the lead. We use only its public interfaces and its default factory of messages, and
 * {@code ArchitectureTest} holds us to that.
 *
 * <p><b>We are its network, its disk and its clock.</b> Every message that a node gets was made by another node, and
 * every entry by a leader. On its way we may do what a network may do, which is to delay, drop or repeat it, and one
 * thing more: we may carry only a slice of an append. Raft's safety rests on no timer, so the timers are ours to run
 * early or late. There is one exception: a follower that has counted the majority itself is handed the empty append
 * by which its leader would tell it ({@code Raft.commitAsFollower}).
 *
 * <p>Safety rests on five things that we add.
 *
 * <ul>
 *   <li><b>Durability.</b> The library expects its store to block, and a loop must not. So the store returns at once,
 *       and votes and acknowledgements wait for the fsync. So does all that a sole voter does when it elects itself.
 *   <li><b>The gate</b> holds back the votes and acknowledgements of replicas that come back. A sole founder that may
 *       have lost its log is started with a placeholder as its only member, as it would elect itself without a message.
 *   <li><b>A true majority.</b> The library counts all of the leader's log or none of its new entries. So
 *       acknowledgements are held back until the leader's disk or a majority has the entry, and with four or six voters
 *       until a majority has. With fewer than three voters, or while the members change, the leader counts itself only
 *       once all its log is synced. {@code Leadership} does that.
 *   <li><b>The followers' own count.</b> The library commits only at the leader. {@code OwnCount} lets a follower do so
 *       on the leader's word, and is the only other place where we count towards a commit.
 *   <li><b>Checkpoints.</b> The library's snapshots are empty, and only trim its log. We write, send and restore
 *       checkpoints, and then start a new node from the result.
 * </ul>
 *
 * <p>It does not rest on the rest. A follower's timers are held until it is its turn to stand, and a leader's clock
 * stands still while a majority answers its beats. To have several appends in flight, we run the timer for repeating a
 * request early, and send the slice that is new.
 *
 * <p>Two things that we rely on are not promised by the library's interfaces: that the timer for repeating requests is
 * the one of 250 ms, and that it answers an append from before its commit index with that index. {@code RaftTest} and
 * {@code CheckpointingTest} fail if either changes.
 *
 * <h2>The library's bugs</h2>
 *
 * <p>{@code LibraryBugsTest} reproduces these in MicroRaft 0.9, in this order. It needs only {@code BareGroup} beside
 * it, so the two files can be sent to the maintainers, which has not been done.
 *
 * <ol>
 *   <li>Four voters commit on two, and so can lose a confirmed write ({@code RaftState.logReplicationQuorumSize}). Our
 *       acknowledgements wait for a true majority.
 *   <li>A follower whose log went backwards never catches up under the same leader, as the match index never falls. We
 *       send it a checkpoint.
 *   <li>A live majority elects nobody if the voter with the best log has the lower term
 *       ({@code PreVoteResponseHandler}). We restart the node in the later term.
 *   <li>A snapshot soon after another leaves holes in the log ({@code RaftLog.setSnapshot}). We ask for none, and
 *       choose an interval that puts the first far enough away.
 *   <li>A snapshot from before a follower's commit index gets no answer ({@code InstallSnapshotRequestHandler}). An
 *       offer of a checkpoint repeats the last append instead.
 *   <li>A member that was removed and added again stops when it replays its removal
 *       ({@code RaftNodeImpl.applyLogEntries}). Our entries hold the new members, and not who left.
 *   <li>A founder that was removed cannot come back as a learner ({@code MembershipChangeTask}). We replicate that
 *       change as a plain entry.
 *   <li>A leader that hears only a learner never steps down ({@code LeaderState.quorumResponseTimestamp}). Only voters
 *       keep our leader's clock still.
 *   <li>The end of a follower's log is found one entry to a round trip. Beyond 1,000 entries we send a checkpoint, even
 *       if the leader still has the log.
 * </ol>
 */
@NullMarked
package dev.hawser.replication.raft;

import org.jspecify.annotations.NullMarked;
