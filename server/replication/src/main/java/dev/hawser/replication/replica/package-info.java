/**
 * A running replica. Its {@code Participant} routes messages and ticks to its parts, each of
 * which does one job on the replica's loop. docs/replication.md has the rules for replicas that come back.
 *
 * <h2>A commit</h2>
 *
 * <p>The leader sends an entry to its followers and to its own disk at the same moment. A follower's acknowledgement
 * leaves from the log's loop, straight after the fsync. The entry is committed when a majority has synced it, and no
 * replica's loop ever waits for a disk. Each follower has up to eight appends in flight, or two large ones of about 2
 * MB. Commands are cut into entries of 512 KB. Followers learn of a commit with the next append, or after 2 ms. While
 * they feed gateways they count the majority themselves if that is two ({@code OwnCount}), and are otherwise told at once.
 *
 * <h2>Elections</h2>
 *
 * <p>A leader is silent towards a follower for at most about 150 ms, and its beats are answered without waiting for the
 * disk. After 400 to 450 ms of silence the first remaining voter asks the others for pre-votes, and stands if it would win; each
 * further voter waits 100 ms longer, unless it is asked by one with a shorter log. Time that a replica itself spent
 * paused is not counted. A leader gives up after 900 ms without a majority, and hands over if its own disk is stuck for
 * over 2 s. It appends nothing during a handover, so it begins one only if the successor holds what was committed 100
 * ms ago.
 *
 * <p>One long task, such as applying a huge commit, can keep a replica's loop from sending anything. The server's
 * control loop then repeats that replica's last beats, or its answer to one, for up to 2.25 s ({@code KeepAlive}). So a
 * busy leader keeps its place, and one whose loop hangs is replaced after about 2.7 s (journal/decisions/replication/busy-replicas.md).
 *
 * <p>On a narrow link between servers, one append or one piece of a checkpoint takes longer than an election timeout.
 * So the receiver returns a receipt for each message of 32 KB or more, and nothing large is repeated until its receipt
 * has come or its connection has ended. Meanwhile beats, votes, the servers' heartbeats and the gateways' questions
 * take a second connection ({@code Mesh}, {@code Outbound}).
 *
 * <p>So a leader on a narrow link keeps its followers, which is right only if their links are no better. Once its
 * appends have been on their way for 0.9 s without a commit, it has the followers time about 1 MB of ballast between
 * them ({@code LinkTrials}). If they are twice found to be at least eight times as quick, it steps down and lets them
 * stand first. It is not handed the lead again for a minute.
 *
 * <h2>Changing members</h2>
 *
 * <p>{@code moveTowards} adds newcomers as learners, two at most, and promotes one once it has caught up. It then
 * removes a voter, the dead first, before it promotes the next. Both steps wait while too many of the voters that stay
 * are away: with three replicas, any of them. The move goes on when that server is back, or has been removed. A leader
 * that has to go hands over. A removed replica is not told; its server discards it if the directory says that it has
 * left, or that the group's watermark covers all that it knows to be committed. Otherwise it stops, and keeps its files.
 * Before it discards, it also asks the group's replicas whether their log has its last committed entry. It waits for an
 * answer, and stops if that is no.
 */
@NullMarked
package dev.hawser.replication.replica;

import org.jspecify.annotations.NullMarked;
