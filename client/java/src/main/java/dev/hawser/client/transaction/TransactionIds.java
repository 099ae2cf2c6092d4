package dev.hawser.client.transaction;

import dev.hawser.TransactionId;
import dev.hawser.UnavailableException;
import dev.hawser.client.connection.Moment;
import dev.hawser.kernel.commit.Acknowledgement;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Mints ids, and says how far their outcomes have been heard. Any thread may use it.
 *
 * <p>The library's own ids have an origin of their own, whose {@link Acknowledgements} let groups forget each outcome once it has been delivered.
 *
 * <p>The application's ids are kept by time, and a commit for longer if its sender may not have heard of it. They are used in any order, or never, so their
 * origin acknowledges with one time. After an unknown outcome that must never rise again, and the process takes a new origin. Gateways ration those, so
 * it does that only now and then, and acknowledges nothing meanwhile.
 */
public final class TransactionIds {
    /** Outcomes are kept by their ids' births, and a few minutes longer than is promised. An id may use up this much of those. */
    private static final long FRESH_MICROS = Micros.ofSeconds(60);

    /** An id for the application may use up more of them, if the process is cut off. */
    private static final long USABLE_MICROS = Micros.ofSeconds(4 * 60);

    private static final long ORIGIN_GAP_MICROS = Micros.ofSeconds(10);
    private static final int MAX_UNUSED = 250_000;
    private static final int MAX_REMEMBERED = 10_000;

    private final Set<Long> ownOrigins = new LinkedHashSet<>();
    private final Set<TxId> unused = new LinkedHashSet<>();
    private final Set<TxId> usedForOthers = new LinkedHashSet<>();
    private final AtomicLong tokens = new AtomicLong();
    private final AtomicLong lastBirth = new AtomicLong();
    private volatile Origin origin = new Origin(0, 0);
    private volatile Acknowledgements acknowledgements = new Acknowledgements(0, 0);
    private volatile long loggedTime;

    private @Nullable TxId takenOver;
    private long nextOriginAtMicros = Long.MIN_VALUE;

    /** The logged time is no older than this moment. It is null until the first welcome. */
    private volatile @Nullable Moment heard;

    /** Called on the loop. */
    public void onWelcome(long owner, RandomGenerator random, Moment now) {
        if (heard == null) {
            heard = now;
        }
        if (origin.number == 0 || origin.owner != owner) {
            takeOrigin(owner, random);
            // It is as random as the other, and no origin of the application's ids is even.
            acknowledgements = new Acknowledgements(owner, origin.number ^ 1);
        }
    }

    /** Notes a time that some group has logged. Called on the loop. */
    public void onLoggedTime(long time) {
        if (time > loggedTime) {
            loggedTime = time;
        }
    }

    /** Notes the time in the answer to a probe. It is as old as the probe, since it may have waited in a socket. Called on the loop. */
    public void onPulse(long time, @Nullable Moment probed) {
        onLoggedTime(time);
        if (probed != null) {
            heard = probed;
        }
    }

    /** Tells whether the time that it knows is recent enough to give an id its birth, and to judge one by. */
    public boolean knowsRecentTime(Moment now) {
        return hasHeardWithin(FRESH_MICROS, now);
    }

    /** Tells whether the outcome of an id that is born at the time that it knows would be kept for as long as is promised. */
    public boolean knowsUsableTime(Moment now) {
        return hasHeardWithin(USABLE_MICROS, now);
    }

    private boolean hasHeardWithin(long micros, Moment now) {
        Moment last = heard;
        return last == null || last.microsUntil(now) <= micros;
    }

    /**
     * Mints an id for the application to bring back with a transaction. Its birth is never estimated: this process's clocks may jump, and
     * the cluster's time stands still while all its servers are down.
     */
    public synchronized TransactionId mintForLater(Moment now) {
        if (!knowsUsableTime(now)) {
            throw new UnavailableException(
                    "No id can be made, as this process has not heard the cluster's time for four"
                            + " minutes, by its own clocks. Try again once it is connected.");
        }
        TxId id = mint();
        remember(unused, id, MAX_UNUSED);
        return toPublic(id);
    }

    /** Gives up an unused id, for another connection of this process to {@link #takeOver}. */
    public synchronized void giveAway(TransactionId id) {
        unused.remove(toKernel(id));
    }

    /** Lets the next call use an id without adopting it. The caller vouches that it was given away, and that nobody else has taken it over. */
    public synchronized void takeOver(TransactionId id) {
        takenOver = toKernel(id);
        remember(unused, takenOver, MAX_UNUSED);
    }

    /** Returns a number that is as unlikely to be another process's as an origin is. */
    public long newToken() {
        return origin.number + tokens.incrementAndGet();
    }

    /** Tells whether the id claims a birth long after any time heard of, as a mistyped one may. */
    public boolean liesFarAhead(TxId id) {
        return id.birth() - loggedTime > TxId.BIRTH_SLACK_MICROS;
    }

    public static TxId toKernel(TransactionId id) {
        return new TxId(id.owner(), id.origin(), id.birth());
    }

    /** Tells whether the wire can carry the id, which is so for every id that was really minted. */
    public static boolean isWellFormed(TransactionId id) {
        return id.owner() >= 0 && id.birth() >= 0;
    }

    static TransactionId toPublic(TxId id) {
        return new TransactionId(id.owner(), id.origin(), id.birth());
    }

    /** See {@link Acknowledgements#last}. */
    public Optional<ToGateway.Acknowledge> lastAcknowledgement() {
        return acknowledgements.last();
    }

    /** Mints an id for a call that has brought none. */
    Acknowledgements.Gap mintForCall() {
        return acknowledgements.mint(loggedTime);
    }

    /** Mints an id that no acknowledgement will name as delivered. */
    TxId mint() {
        long earliest = loggedTime;
        Origin current = origin;
        return new TxId(current.owner, current.number, lastBirth.updateAndGet(last -> Math.max(last + 1, earliest)));
    }

    /** Tells whether the id was already stale so long ago. */
    boolean wasStale(TxId id, long agoMicros) {
        return loggedTime - agoMicros - id.birth() > FRESH_MICROS;
    }

    /** Tells whether this process minted the id. No other can use that without adopting it. */
    synchronized boolean isOwn(TxId id) {
        return ownOrigins.contains(id.origin() | 1) || id.equals(takenOver);
    }

    /** Spends an id that the application brought. Groups would take a second call's attempts for copies of the first's. */
    synchronized boolean spend(TxId id) {
        return isOwn(id) ? unused.remove(id) : remember(usedForOthers, id, MAX_REMEMBERED);
    }

    /** Returns the acknowledgement for an attempt under an id that the application made. */
    Acknowledgement heardThrough(TxId id) {
        Origin current = origin;
        return current.number == id.origin()
                ? new Acknowledgement.HeardThrough(current.heardThrough)
                : Acknowledgement.NONE;
    }

    /** Called on the loop, with a time at or below which no unfinished call can commit. */
    void onHeardThrough(long time, Loop loop) {
        replaceSpoiltOrigin(loop);
        if (!origin.isSpoilt) {
            origin.heardThrough = time;
        }
    }

    /** Called on the loop. */
    void onUnknown(TxId id, Loop loop) {
        if (origin.number == id.origin()) {
            origin.isSpoilt = true;
            replaceSpoiltOrigin(loop);
        }
    }

    private void replaceSpoiltOrigin(Loop loop) {
        if (origin.isSpoilt && loop.nowMicros() >= nextOriginAtMicros) {
            nextOriginAtMicros = loop.nowMicros() + ORIGIN_GAP_MICROS;
            takeOrigin(origin.owner, loop.random());
        }
    }

    private synchronized void takeOrigin(long owner, RandomGenerator random) {
        origin = new Origin(owner, random.nextLong() | 1);
        remember(ownOrigins, origin.number, MAX_REMEMBERED);
    }

    private static <T> boolean remember(Set<T> set, T element, int limit) {
        boolean added = set.add(element);
        if (set.size() > limit) {
            set.remove(set.iterator().next());
        }
        return added;
    }

    private static final class Origin {
        final long owner;
        final long number;
        volatile long heardThrough;

        /** Whether one of its outcomes is unknown. Only the loop uses it. */
        boolean isSpoilt;

        Origin(long owner, long number) {
            this.owner = owner;
            this.number = number;
        }
    }
}
