package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.peers.ClosedTimes;
import dev.hawser.server.peers.Leaders;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** How far this gateway has got with one group. The hub writes it, and any thread may read it. */
public final class GroupProgress {
    /** Stands for a time that is not known yet. No view ever passes it. */
    public static final long UNKNOWN = Long.MAX_VALUE;

    private static final int ANSWERS_KEPT = 64;

    private static final int BUSY_FEEDS = 16;
    private static final long BUSY_GAP_MICROS = 8_000;

    private final int group;
    private final Leaders.Group health;
    private final List<Alarm> alarms = new CopyOnWriteArrayList<>();

    private final AtomicLong wanted = new AtomicLong();
    private final AtomicLong wantedOfFollower = new AtomicLong();
    private volatile int follower;
    final AtomicBoolean pollRequested = new AtomicBoolean();
    private volatile ClosedTimes closed = ClosedTimes.NONE;
    private volatile Bookmark fed;
    private volatile SignedBookmark lastSigned;
    private volatile long busyUntilMicros = Long.MIN_VALUE;
    private volatile long crowdedUntilMicros = Long.MIN_VALUE;
    private volatile long followerPreferredUntilMicros = Long.MIN_VALUE;
    private volatile boolean isPaced;
    private volatile boolean feedStalled;
    private long highestAskedPoll;
    private long highestHeardPoll;
    private long fedAtMicros;
    private int fullFeedsInARow;

    /** The newest first. A view trails the newest answer, so the older ones are what it can have passed. */
    private volatile PollAnswer[] answers = new PollAnswer[0];

    private record PollAnswer(long poll, long time) {}

    GroupProgress(int group, Leaders.Group health) {
        this.health = health;
        this.group = group;
        lastSigned = SignedBookmark.none(group);
        fed = Bookmark.none(group);
    }

    public int group() {
        return group;
    }

    public ClosedTimes closed() {
        return closed;
    }

    /** Returns how far the hub has taken the feed. It moves before lanes can see anything of the piece that moves it. */
    public Bookmark fed() {
        return fed;
    }

    /** Signs what {@link #fed} has returned. All sessions share the signature, so it is made at most about once for each piece of the feed. */
    public SignedBookmark signed(Bookmark bookmark, Catalog catalog) {
        SignedBookmark signed = lastSigned;
        if (!signed.bookmark().equals(bookmark)) {
            signed = catalog.sign(bookmark);
            lastSigned = signed;
        }
        return signed;
    }

    void setFed(long era, long index) {
        fed = new Bookmark(group, era, index);
    }

    /** Forgets all that the group has said. No session may be left. */
    void forget() {
        fed = Bookmark.none(group);
        closed = ClosedTimes.NONE;
        answers = new PollAnswer[0];
        feedStalled = false;
        wanted.set(0);
    }

    /** Returns the highest poll whose answer the view has passed, or 0. */
    public long pollPassedBy(long view) {
        for (PollAnswer answer : answers) {
            if (answer.time <= view) {
                return answer.poll;
            }
        }
        return 0;
    }

    /** Returns the answer to the first poll after the given one, or {@link #UNKNOWN}. */
    public long latestAfter(long poll) {
        long time = UNKNOWN;
        for (PollAnswer answer : answers) {
            if (answer.poll <= poll) {
                break;
            }
            time = answer.time;
        }
        return time;
    }

    /** Tells whether what needs the group is refused, rather than kept waiting. */
    public boolean isUnreachable() {
        return health.isUnreachable();
    }

    /** Tells whether the gateway has lost its place in the feed, so that its copies of the group's shares stand still. */
    public boolean isFeedStalled() {
        return feedStalled;
    }

    void setFeedStalled(boolean stalled) {
        feedStalled = stalled;
    }

    void askedIn(long poll) {
        highestAskedPoll = poll;
    }

    /** Tells whether the group has answered its last question, so that any silence since is only because nobody has asked. */
    boolean hasAnswered() {
        return highestHeardPoll >= highestAskedPoll;
    }

    /** Notes an answer to a poll, and tells whether it is news. One that later answers have overtaken may be seconds old. */
    boolean heardIn(long poll) {
        if (poll < highestHeardPoll) {
            return false;
        }
        highestHeardPoll = poll;
        health.onAnswer();
        return true;
    }

    /**
     * Decides who asks the group to close a time, so that one question serves all who wait.
     *
     * @param asked the time that the caller would ask for, no lower than the one needed
     * @return whether the caller must ask
     */
    public boolean claimWant(long needed, long asked) {
        return claim(wanted, needed, asked);
    }

    /** Returns the follower that feeds the hub, if the caller must ask it to hurry the steps up to the time, and otherwise 0. */
    public int claimFollower(long time) {
        int feeding = follower;
        return feeding != 0 && claim(wantedOfFollower, time, time) ? feeding : 0;
    }

    private static boolean claim(AtomicLong highest, long needed, long asked) {
        long before = highest.get();
        return before < needed && (highest.compareAndSet(before, asked) || claim(highest, needed, asked));
    }

    /** Takes the follower that feeds the hub, or 0 for the leader. */
    void setFollower(int server) {
        follower = server;
    }

    /** Makes an alarm that runs the task on the loop. It lasts as long as the gateway, so a lane makes only one. */
    public Alarm newAlarm(Loop loop, Runnable task) {
        var alarm = new Alarm(this, loop, task);
        alarms.add(alarm);
        return alarm;
    }

    /** Tells whether the group has so much to do that it closes time as fast as it can without being asked. */
    public boolean isBusy(long nowMicros) {
        return nowMicros < busyUntilMicros;
    }

    /** Tells whether the leader has lately asked to be spared packets. */
    boolean isCrowded(long nowMicros) {
        return nowMicros < crowdedUntilMicros;
    }

    /** Notes that a process waits here for each commit, of which a follower may know before the leader does. */
    public void preferFollowerUntil(long micros) {
        followerPreferredUntilMicros = micros;
    }

    boolean prefersFollower(long nowMicros) {
        return isCrowded(nowMicros) || nowMicros < followerPreferredUntilMicros;
    }

    /** Tells whether it has also asked for attempts to be gathered. */
    public boolean isPaced(long nowMicros) {
        return isPaced && isCrowded(nowMicros);
    }

    void stayCrowdedUntil(long micros) {
        crowdedUntilMicros = micros;
    }

    void setCrowdedUntil(long micros, boolean paced) {
        isPaced = paced;
        crowdedUntilMicros = micros;
    }

    /** Returns the leader's newest answer to a poll, or 0. */
    long latestTime() {
        PollAnswer[] known = answers;
        return known.length == 0 ? 0 : known[0].time;
    }

    void fed(boolean hadEntries, long nowMicros) {
        boolean unbroken = hadEntries && nowMicros - fedAtMicros < BUSY_GAP_MICROS;
        fullFeedsInARow = unbroken ? Math.min(fullFeedsInARow + 1, BUSY_FEEDS) : 0;
        fedAtMicros = nowMicros;
        busyUntilMicros = fullFeedsInARow == BUSY_FEEDS ? nowMicros + BUSY_GAP_MICROS : Long.MIN_VALUE;
    }

    void close(ClosedTimes times) {
        closed = times;
        for (Alarm alarm : alarms) {
            alarm.ringIfDue();
        }
    }

    void answered(long poll, long time) {
        PollAnswer[] before = answers;
        if (before.length == 0 || poll > before[0].poll) {
            var after = new PollAnswer[Math.min(before.length + 1, ANSWERS_KEPT)];
            after[0] = new PollAnswer(poll, time);
            System.arraycopy(before, 0, after, 1, after.length - 1);
            answers = after;
        }
    }
}
