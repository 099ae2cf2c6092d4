package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.hub.Hub;
import dev.hawser.server.memory.Room;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.meters.Trace;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.peers.LeaseHolders;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToGroup;
import java.util.List;

/** A lane's way to the groups' leaders, and what is known of whether they can be reached. */
public final class Routes {

    /** Clocks differ by far less, and a time beyond this could only come from a broken or hostile process. */
    private static final long CLOCK_SLACK_MICROS = Micros.ofSeconds(3_600);

    private final int lane;
    private final Loop loop;
    private final Courier courier;
    private final ClusterClock clock;
    private final Paths paths;
    private final Hub hub;
    private final Trace trace;

    public Routes(int lane, Loop loop, Courier courier, ClusterClock clock, Paths paths, Hub hub, Meters meters) {
        this.lane = lane;
        this.loop = loop;
        this.courier = courier;
        this.clock = clock;
        this.paths = paths;
        this.hub = hub;
        this.trace = new Trace(loop, meters);
    }

    /** Returns the number of the mailbox that answers go to. */
    /** Returns this server's id. */
    public int self() {
        return courier.self();
    }

    public int lane() {
        return lane;
    }

    public Loop loop() {
        return loop;
    }

    public Silence silence() {
        return paths.silence();
    }

    public Sizes sizes() {
        return paths.sizes();
    }

    public Trace trace() {
        return trace;
    }

    public ClusterClock clock() {
        return clock;
    }

    /** Returns what the running servers have last said of their heaps. */
    public List<Room> rooms() {
        return paths.liveness().rooms();
    }

    public Hub hub() {
        return hub;
    }

    /** A paced group's leader is spared the reading of all its lanes' packets, as their thousands a second would take a tenth of its thread. */
    public void send(int group, Message message) {
        if (hub.knowsGroup(group) && isPaced(group)) {
            sendUnhurried(group, message);
        } else {
            sendInOrder(group, message);
        }
    }

    /** Sends a message that should not pass those that were sent in this way before it. */
    public void sendInOrder(int group, Message message) {
        paths.sendToLeader(courier, group, message);
    }

    public LeaseHolders leaseHolders() {
        return paths.leaseHolders();
    }

    /** See {@link Courier#sendUnhurried}. */
    public void sendUnhurried(int group, Message message) {
        Leaders.Leader leader =
                paths.leaders().isRetired(group) ? null : paths.leaders().leaderOf(group);
        if (leader == null) {
            paths.sendToLeader(courier, group, message);
        } else {
            courier.sendUnhurried(new Mailbox(leader.server(), Mailbox.Kind.GROUP, group), message);
        }
    }

    /** See {@link Courier#mayBeOnItsWay}. */
    public boolean mayBeOnItsWay(int group, int bytes, long sentMicrosAgo) {
        Leaders.Leader leader = paths.leaders().leaderOf(group);
        return leader != null
                && courier.mayBeOnItsWay(new Mailbox(leader.server(), Mailbox.Kind.GROUP, group), bytes, sentMicrosAgo);
    }

    /** Has the quiet ones among the groups close the time, which must be a server's and never a process's. */
    public void want(GroupProgress[] groups, long time) {
        long nowMicros = loop.nowMicros();
        for (GroupProgress group : groups) {
            // A follower hurries only for the votes that it passes on, and a view of several groups waits for the
            // others too.
            int follower = groups.length > 1 && group.closed().last() < time ? group.claimFollower(time) : 0;
            if (follower != 0) {
                courier.send(
                        new Mailbox(follower, Mailbox.Kind.GROUP, group.group()),
                        new ToGroup.Want(courier.self(), time));
            }
            if (group.closed().last() < time && !group.isBusy(nowMicros)) {
                // A pledge of the present costs the leader no more, and serves the next few commits as well. A sole
                // group gives no pledges, and would log a batch.
                long asked = hub.hasSoleGroup() ? time : Math.max(time, clock.now());
                if (group.claimWant(time, asked)) {
                    send(group.group(), new ToGroup.Want(courier.self(), asked));
                }
            }
        }
    }

    /** Returns the server that was last heard to lead the group, or 0. */
    public int leaderOf(int group) {
        Leaders.Leader leader = paths.leaders().leaderOf(group);
        return leader == null ? 0 : leader.server();
    }

    /** Tells whether a message to the group would probably go unanswered just now. */
    public boolean seemsLeaderless(int group) {
        return paths.leaders().group(group).seemsLeaderless();
    }

    /** See {@link GroupProgress#isPaced}. */
    public boolean isPaced(int group) {
        return hub.progress(group).isPaced(loop.nowMicros());
    }

    public boolean isUnreachable(int group) {
        return paths.leaders().group(group).isUnreachable();
    }

    /** See {@link Leaders.Group#lacksKeepers}. */
    public boolean lacksKeepers(int group) {
        return paths.leaders().group(group).lacksKeepers();
    }

    /** See {@link Leaders.Group#wasJustUnreachable}. */
    public boolean wasJustUnreachable(int group) {
        return paths.leaders().group(group).wasJustUnreachable();
    }

    /** See {@link Leaders.Group#onAnswer}. */
    public void onAnswerFrom(int group) {
        paths.leaders().group(group).onAnswer();
    }

    /** Tells whether a time that a process gives cannot have come from this cluster. */
    public boolean isImpossible(long time) {
        return isImpossible(time, loop.nowMicros());
    }

    public boolean isImpossible(long time, long nowMicros) {
        return time > clock.at(nowMicros) + CLOCK_SLACK_MICROS;
    }

    public static Problem unavailable(int group) {
        return new Problem(Problem.Code.UNAVAILABLE, "group " + group + " has no leader that the gateway can reach");
    }
}
