package dev.hawser.kernel.runtime;

/**
 * How a queue refuses work that its {@link Growth} has not cut, in a process and in a gateway: <b>a call is refused if it cannot get through in the time that it
 * has left.</b> The wait is that of the present queue at its best recent rate. So a burst or a stall that is worked off in time only delays
 * calls, and refusals end as soon as the queue is short enough.
 *
 * <p>A queue that has had to refuse is <i>overloaded</i>, for calls with that deadline or a shorter one. If it stayed as long as the deadline,
 * it would serve only calls with no time for their own runs and turns. So it then allows a wait of two thirds of the time that is left, until
 * it is empty or has refused nothing for a slow spell.
 *
 * <p>The rule applies only once the queue has stood for two thirds of the call's deadline, as it may not have shown before what it can serve.
 * Nor does it apply to the first few calls, which keep their process's place wherever it competes.
 */
public final class WaitForecast {
    private static final int ALWAYS_KEPT = 4;
    private static final int SPEED_UP_OF_A_YOUNG_LINE = 3;
    private static final long LEAST_RETRY_MICROS = Micros.ofMillis(500);

    private final long slowSpellMicros;
    private final RecentRate rate;
    private final long startMicros;

    /** How many are ahead of the first call that waits. */
    private int holders;

    private long standsSinceMicros;
    private long sweptAtMicros = Long.MIN_VALUE;

    /** The longest deadline for which it is overloaded, or 0. */
    private long overloadedUpToMicros;

    private long refusedAtMicros;

    /** How many calls the latest sweep has kept so far. */
    private int kept;

    /** Starts on a queue that may be slow for so long without that being believed. */
    public WaitForecast(long slowSpellMicros, long nowMicros) {
        this.slowSpellMicros = slowSpellMicros;
        // The backlog of a slow spell is largest at its end, when the rate from before it must still be known.
        rate = new RecentRate(2 * slowSpellMicros, nowMicros);
        startMicros = nowMicros;
        standsSinceMicros = nowMicros;
    }

    /** Starts on a line behind the holder of a key. That keeps the process's place, so a cut may leave nobody else. */
    public static WaitForecast behindAHolder(long slowSpellMicros, long nowMicros) {
        var line = new WaitForecast(slowSpellMicros, nowMicros);
        line.holders = 1;
        return line;
    }

    public long ageMicros(long nowMicros) {
        return nowMicros - startMicros;
    }

    public void onServed() {
        rate.onServed();
    }

    /** Brings it up to date. The owner of a queue that can be empty calls this often. */
    public void advance(long nowMicros, boolean isEmpty) {
        rate.advance(nowMicros);
        standsSinceMicros = isEmpty ? nowMicros : standsSinceMicros;
        if (isEmpty || nowMicros - refusedAtMicros > slowSpellMicros) {
            overloadedUpToMicros = 0;
        }
    }

    /** Hears that a new call has been refused by {@link #shortestDeadlineMicros}. Hasty calls prolong no overload for patient ones. */
    public void onRefused(long allowedMicros, long nowMicros) {
        if (allowedMicros >= overloadedUpToMicros / 2) {
            overloadedUpToMicros = Math.max(overloadedUpToMicros, allowedMicros);
            refusedAtMicros = nowMicros;
        }
    }

    /** Returns how many calls it serves in so long, at its best recent rate. */
    int servedIn(long micros) {
        return rate.servedIn(micros);
    }

    /** Returns for how long the queue has not been empty. */
    public long stoodMicros(long nowMicros) {
        return nowMicros - standsSinceMicros;
    }

    /** Returns the shortest deadline with which a new call is taken, behind so many others. */
    public long shortestDeadlineMicros(int ahead, long nowMicros) {
        long ifOverloadedMicros = Math.min(neededMicros(ahead), overloadedUpToMicros + 1);
        return Math.min(
                Math.max(leastWaitMicros(ahead, false), ifOverloadedMicros), withLastThird(stoodMicros(nowMicros)));
    }

    /**
     * Judges a call that waits, and returns after how long it should be tried again, or 0 if it may stay. A sweep asks this for all in
     * the queue at one time, oldest first, and so tells each one's place.
     *
     * @param isCut whether the queue's {@link Growth} has it cut for this call
     */
    public long retryAfterMicrosIfRefused(long allowedMicros, long deadlineMicros, boolean isCut, long nowMicros) {
        if (nowMicros != sweptAtMicros) {
            sweptAtMicros = nowMicros;
            kept = 0;
            rate.advance(nowMicros);
        }
        if (isCut && rate.microsToServe(kept + holders) > Growth.keptMicros(slowSpellMicros)) {
            return retryAfterMicros(kept);
        }
        boolean isRateKnown = stoodMicros(nowMicros) > allowedMicros;
        if (withLastThird(stoodMicros(nowMicros)) > allowedMicros
                && (allowedMicros <= overloadedUpToMicros ? neededMicros(kept) : leastWaitMicros(kept, isRateKnown))
                        > Math.max(0, deadlineMicros - nowMicros)) {
            onRefused(allowedMicros, nowMicros);
            return retryAfterMicros(kept);
        }
        kept++;
        return 0;
    }

    /** Returns when a call that is refused behind so many others should be tried again: once a third of them have been served. */
    public long retryAfterMicros(int ahead) {
        return Math.max(LEAST_RETRY_MICROS, Math.min(rate.microsToServe(ahead / 3), slowSpellMicros));
    }

    /**
     * A few calls may by chance be served much sooner than the rate says, unless that has been measured for a whole deadline. A key's line may
     * also have formed in a slow spell, and never have seen its usual rate.
     */
    private long leastWaitMicros(int ahead, boolean isRateKnown) {
        int byChance = isRateKnown ? 0 : (int) (2 * Math.sqrt(ahead));
        int speedUp = isRateKnown || holders == 0 ? 1 : SPEED_UP_OF_A_YOUNG_LINE;
        return ahead < ALWAYS_KEPT ? 0 : rate.microsToServe(ahead - byChance) / speedUp;
    }

    private long neededMicros(int ahead) {
        return ahead < ALWAYS_KEPT ? 0 : withLastThird(rate.microsToServe(ahead));
    }

    static long withLastThird(long micros) {
        return micros / 2 * 3;
    }
}
