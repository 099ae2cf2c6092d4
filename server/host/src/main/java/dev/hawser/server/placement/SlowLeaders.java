package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToServer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the server that leads much more slowly than the others, as one does whose host or network is failing it.
 *
 * <p>Most views include several groups, so one slow leader delays nearly everybody. As a follower the same server delays nobody, because a
 * majority does without it. So the {@link Planner} gives its groups to others for a while.
 *
 * <p>A group may also be slow because it is busy, and another leader would then do no better. So a group is compared only with groups that
 * log about as much, and only one server counts as slow at a time. This runs on the control loop.
 */
public final class SlowLeaders {
    /** A leader is slow if its rounds take this many times those of the median other leader, and a noticeable time more. */
    private static final int FACTOR = 2;

    private static final long NOTICEABLE_MICROS = Micros.ofMillis(2);

    /** A server that has just taken over is slow for a moment, while its code warms up. */
    private static final int PATIENCE_TICKS = 40;

    /** Trying the server again costs some seconds of slowness if it has not recovered, so that must be rare. */
    private static final int LONGEST_REST_TICKS = 6000;

    /** Groups that log less than this between two announcements are all about as idle. */
    private static final int IDLE_BYTES = 4 << 10;

    /** That is about 2,000 commits a second. */
    private static final int BUSY_BYTES = 64 << 10;

    private static final int BUSY_TICKS = 300;

    /** A group without commits still logs its time, in fewer bytes than this between two announcements. */
    private static final int TIMEKEEPING_BYTES = 48;

    /**
     * A group is at work if it has logged more than that for most of its last announcements, which a commit now and then does not. They are
     * the bits of a number.
     */
    private static final int WORKING_ANNOUNCEMENTS = Integer.SIZE * 5 / 8;

    private static final Logger LOG = LoggerFactory.getLogger(SlowLeaders.class);

    /** A group's latest announcement, and by how much its slow spells outweigh the others lately. */
    private record Pace(int server, ToServer.Leading leading, long slowMicros) {}

    private final Paths paths;
    private final Silence silence;
    private final LongSupplier nowMicros;
    private final Map<Integer, Pace> byGroup = new TreeMap<>();
    private final Map<Integer, Long> busyUntilMicrosByGroup = new TreeMap<>();
    private final Map<Integer, Integer> workBitsByGroup = new TreeMap<>();
    private volatile Set<Integer> resting = Set.of();
    private volatile long restsUntilMicros = Long.MIN_VALUE;

    public SlowLeaders(LongSupplier nowMicros, Paths paths) {
        this.paths = paths;
        this.silence = paths.silence();
        this.nowMicros = nowMicros;
    }

    /** Any thread may ask this. */
    public boolean isSlow(int server) {
        return resting.contains(server) && isAnySlow();
    }

    /** Returns the servers that should lead nothing. Any thread may ask this. */
    public Set<Integer> resting() {
        return isAnySlow() ? resting : Set.of();
    }

    boolean isAnySlow() {
        return nowMicros.getAsLong() < restsUntilMicros;
    }

    /** Has a slow server lead nothing for a while, along with those that would do no better. That ends any earlier rest. */
    void rest(int server, Set<Integer> unfit, String finding) {
        // A server that has just started may only be cold. If it is not, its rests grow quickly.
        long restMicros = Math.min(2 * paths.liveness().uptimeMicros(server), silence.microsOf(LONGEST_REST_TICKS));
        LOG.warn(
                "Server {} {}, so it will lead nothing for {} seconds",
                server,
                finding,
                restMicros / Micros.ofSeconds(1));
        resting = unfit;
        restsUntilMicros = nowMicros.getAsLong() + restMicros;
    }

    /** Tells whether the group has lately had enough work to delay its servers' other messages. */
    boolean isBusy(int group) {
        return nowMicros.getAsLong() < busyUntilMicrosByGroup.getOrDefault(group, Long.MIN_VALUE);
    }

    /** Tells whether any group has had steady work lately. Otherwise a move would help next to nobody. */
    boolean isAnyAtWork() {
        return workBitsByGroup.values().stream().anyMatch(bits -> Integer.bitCount(bits) >= WORKING_ANNOUNCEMENTS);
    }

    public void heard(int server, ToServer.Leading leading) {
        workBitsByGroup.keySet().removeIf(paths.leaders()::isRetired);
        int hasWorked = leading.loggedBytes() > TIMEKEEPING_BYTES ? 1 : 0;
        workBitsByGroup.merge(leading.group(), hasWorked, (bits, last) -> bits << 1 | last);
        if (leading.loggedBytes() >= BUSY_BYTES) {
            busyUntilMicrosByGroup.put(leading.group(), nowMicros.getAsLong() + silence.microsOf(BUSY_TICKS));
        }
        if (leading.replicationMicros() == 0) {
            return;
        }
        byGroup.keySet().removeIf(paths.leaders()::isRetired);
        Pace before = byGroup.get(leading.group());
        long slowMicros = before != null && before.server == server ? before.slowMicros : 0;
        slowMicros += isSlowerThanOthers(server, leading) ? silence.tickMicros() : -silence.tickMicros();
        byGroup.put(
                leading.group(),
                new Pace(server, leading, Math.max(0, Math.min(slowMicros, silence.microsOf(PATIENCE_TICKS)))));
        if (slowMicros >= silence.microsOf(PATIENCE_TICKS) && !isAnySlow()) {
            rest(
                    server,
                    Set.of(server),
                    "replicates group %d far more slowly than other leaders do theirs".formatted(leading.group()));
        }
    }

    /** Compares it with the median by counting, since every server does this for each announcement of every group. */
    private boolean isSlowerThanOthers(int server, ToServer.Leading leading) {
        int comparable = 0;
        int muchFaster = 0;
        for (Pace other : byGroup.values()) {
            if (other.server != server && FACTOR * other.leading.loggedBytes() + IDLE_BYTES >= leading.loggedBytes()) {
                comparable++;
                muchFaster +=
                        leading.replicationMicros() > FACTOR * other.leading.replicationMicros() + NOTICEABLE_MICROS
                                ? 1
                                : 0;
            }
        }
        return comparable >= 2 && muchFaster > comparable / 2;
    }
}
