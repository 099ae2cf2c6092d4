package dev.hawser.kernel.runtime;

import java.util.Arrays;

/**
 * Tells an overload from a burst, a stall and callers that try again: <b>only an overload keeps a queue growing.</b> Such a queue is
 * <i>cut</i> short at one stroke, and takes every call between the strokes (journal/decisions/client/cutting-a-growing-queue.md).
 *
 * <p>In a <i>surge</i>, far more calls come than have been served at any time in the last minute. The first cut then needs growth throughout
 * three seconds or more. For a slow spell after it, any growth that is beyond chance will do. In each case the queue must be at its longest,
 * and on course for a wait that no call can afford. Callers that try again stop coming once they are let in, so their growth fades, and is not.
 *
 * <p>Without a surge it is the service that has fallen, and that may be back at any moment. So no course is drawn. The queue must have grown
 * throughout a slow spell, and its wait must be too long already.
 */
public final class Growth {
    /** A slow spell has so many periods. */
    private static final int PERIODS = 26;

    private static final int SURGE_PERIODS = 12;

    /** How far ahead the course is drawn. */
    private static final int HORIZON_PERIODS = 2 * PERIODS;

    /** Callers that try again after a pause show only if the queue takes all for longer than that. So a first cut has to be earned anew. */
    private static final int LAPSE_PERIODS = 4 * PERIODS;

    /** A busy host withholds its cores for up to a minute. The best rate is remembered for between one and two such spans. */
    private static final int USUAL_PERIODS = 10 * PERIODS;

    /** Growth that is over so many times that of the time before it is a burst. */
    private static final int EVENNESS = 3;

    private static final double SURGE_FACTOR = 1.2;
    private static final double PICKING_UP_FACTOR = 1.5;

    private final long periodMicros;
    private final long deadlineMicros;

    /** At the ends of the periods, the latest first: the queue's length, and how many calls it had served in all. */
    private final int[] lengths = new int[PERIODS + 1];

    private final long[] servedBy = new long[PERIODS + 1];

    /** Its greatest length within each period, beginning with the present one. */
    private final int[] longest = new int[PERIODS + 1];

    /** How many periods have ended since the start or the last cut, or -1 before the first length. */
    private int periods = -1;

    private long periodStartMicros;
    private long served;
    private int length;
    private long overloadedUntilMicros = Long.MIN_VALUE;
    private long lapsesAtMicros;
    private boolean hasJudgedPeriod;
    private boolean wasSurge;

    /** The most that has been served in a surge's time: within the span that has this number, and within the one before. */
    private long usualSpan;

    private int mostServed;
    private int mostServedBefore;

    /** Starts on a queue that may be slow for so long without that being believed, and whose calls usually have this deadline. */
    public Growth(long slowSpellMicros, long deadlineMicros) {
        periodMicros = Math.max(1, slowSpellMicros / PERIODS);
        this.deadlineMicros = deadlineMicros;
    }

    /** Returns how much of its work a cut leaves in a queue. */
    public static long keptMicros(long slowSpellMicros) {
        return slowSpellMicros / PERIODS;
    }

    public void onServed() {
        served++;
    }

    /** Takes the queue's length. Its owner calls this at least once in a period while there is work. */
    public void advance(long nowMicros, int lengthNow) {
        if (periods < 0 || nowMicros - periodStartMicros > PERIODS * periodMicros) {
            periods = -1;
            periodStartMicros = nowMicros;
            Arrays.fill(longest, 0);
            endPeriod(lengthNow);
        }
        while (nowMicros - periodStartMicros >= periodMicros) {
            periodStartMicros += periodMicros;
            endPeriod(nowMicros - periodStartMicros < periodMicros ? lengthNow : length);
        }
        length = lengthNow;
        longest[0] = Math.max(longest[0], lengthNow);
    }

    private void endPeriod(int lengthThen) {
        System.arraycopy(lengths, 0, lengths, 1, PERIODS);
        System.arraycopy(servedBy, 0, servedBy, 1, PERIODS);
        lengths[0] = lengthThen;
        servedBy[0] = served;
        periods = Math.min(periods + 1, PERIODS);
        System.arraycopy(longest, 0, longest, 1, PERIODS);
        longest[0] = 0;
        hasJudgedPeriod = false;
    }

    /** Tells whether it has lately been cut in a surge, so that little growth is enough for the next cut. */
    public boolean isOverloaded(long nowMicros) {
        return nowMicros < overloadedUntilMicros;
    }

    /** Tells whether calls have for three seconds been coming clearly faster than the forecast's queue has served them at its best. */
    public boolean outruns(WaitForecast forecast) {
        long span = Math.floorDiv(periodStartMicros, USUAL_PERIODS * periodMicros);
        if (span != usualSpan) {
            mostServedBefore = span == usualSpan + 1 ? mostServed : 0;
            mostServed = 0;
            usualSpan = span;
        }
        mostServed = Math.max(mostServed, forecast.servedIn(SURGE_PERIODS * periodMicros));
        if (periods < SURGE_PERIODS) {
            return false;
        }
        long came = Math.max(0, grew(SURGE_PERIODS, 0) + served(SURGE_PERIODS, 0));
        return came - 2 * Math.sqrt((double) came) > SURGE_FACTOR * Math.max(mostServed, mostServedBefore);
    }

    /** Returns the wait for which the queue is on course if it is to be cut now, and else 0. Calls that can wait for so long should stay. */
    public long waitMicrosIfToBeCut(long nowMicros, boolean isSurge) {
        if (hasJudgedPeriod || length == 0 || !isAtItsLongest()) {
            return 0;
        }
        wasSurge = isSurge;
        long waitMicros = 0;
        if (isOverloaded(nowMicros)) {
            for (int span = 2; span <= periods; span += 2) {
                waitMicros = Math.max(waitMicros, WaitForecast.withLastThird(courseMicrosIfGrowing(span)));
            }
        } else if (isSurge) {
            waitMicros = Math.max(
                    courseMicrosIfThroughout(SURGE_PERIODS, 2, HORIZON_PERIODS),
                    courseMicrosIfThroughout(PERIODS, 3, HORIZON_PERIODS));
        } else {
            waitMicros = courseMicrosIfThroughout(PERIODS, 3, 0);
        }
        return waitMicros > deadlineMicros ? waitMicros : 0;
    }

    private boolean isAtItsLongest() {
        for (int back = 0; back <= Math.min(periods, SURGE_PERIODS); back++) {
            if (longest[back] > length || (back > 1 && longest[back] == length)) {
                return false;
            }
        }
        return true;
    }

    /** Hears that the calls have been looked through for a cut. If all could wait, they are left alone for the rest of the period. */
    public void onCut(long nowMicros, boolean hasRefusedAny) {
        hasJudgedPeriod = true;
        periods = hasRefusedAny ? -1 : periods;
        if (hasRefusedAny && (wasSurge || isOverloaded(nowMicros))) {
            lapsesAtMicros = isOverloaded(nowMicros) ? lapsesAtMicros : nowMicros + LAPSE_PERIODS * periodMicros;
            overloadedUntilMicros = Math.min(lapsesAtMicros, nowMicros + PERIODS * periodMicros);
        }
    }

    /**
     * Returns the course if it has grown throughout so many periods, and the service is not picking up. Shorter trouble leaves one end of them
     * calm, so both ends must have grown by so many deviations, and the course goes by the better one.
     */
    private long courseMicrosIfThroughout(int span, int deviations, int horizonPeriods) {
        int half = span / 2;
        int end = span / 5;
        if (periods < span
                || 2L * span * grew(span, span - 1) < grew(span, 0)
                || !isBeyondChance(span, 0, 4)
                || !isBeyondChance(span, span - end, deviations)
                || !isBeyondChance(end, 0, deviations)
                || Math.min(grew(span, half), grew(half, 0)) <= 0
                || served(half, 0) == 0
                || served(half, 0) > PICKING_UP_FACTOR * served(span, half)) {
            return 0;
        }
        long toCome = Math.min(grew(span, span - end), grew(end, 0)) * horizonPeriods / end;
        long servedAtAnEnd = Math.max(1, Math.max(served(span, span - end), served(end, 0)));
        return Math.min(courseMicros(span), (length + toCome) * end * periodMicros / servedAtAnEnd);
    }

    private long courseMicrosIfGrowing(int span) {
        return isBeyondChance(span, 0, 2)
                        && isBeyondChance(span, span / 2, 1)
                        && isBeyondChance(span / 2, 0, 1)
                        && EVENNESS * grew(span, span / 2) >= grew(span / 2, 0)
                        && served(span, 0) > 0
                ? courseMicros(span)
                : 0;
    }

    /** Growth that has faded from one half of the periods to the other is taken to go on fading. */
    private long courseMicros(int span) {
        int half = span / 2;
        double fading = Math.min(1, (double) grew(half, 0) / grew(span, half));
        double toCome = 0;
        for (int ahead = 0; ahead < HORIZON_PERIODS / half; ahead++) {
            toCome = fading * (grew(half, 0) + toCome);
        }
        return (long) ((length + toCome) * span * periodMicros / served(span, 0));
    }

    /** Tells whether it has grown by so many standard deviations of its comings and goings, between two times that count periods back. */
    private boolean isBeyondChance(int from, int to, int deviations) {
        long grew = grew(from, to);
        // Keys that are served in step leave gaps, in which any queue grows.
        long served = Math.max(served(from, to), served(SURGE_PERIODS, 0) * (from - to) / SURGE_PERIODS);
        return grew > 0 && grew * grew > (long) deviations * deviations * (grew + 2 * served);
    }

    private long grew(int from, int to) {
        return (long) lengths[to] - lengths[from];
    }

    private long served(int from, int to) {
        return servedBy[to] - servedBy[from];
    }
}
