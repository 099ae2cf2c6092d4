package dev.hawser.kernel.runtime;

/**
 * The one rule by which a queue refuses work, in a process and in a gateway: <b>a call is refused if its predicted wait passes
 * its deadline.</b>
 *
 * <p>The wait is predicted from two things. The first is the queue's <i>capacity</i>: the best rate at which it was served in
 * any recent period. A stall or a slow spell, as under a new leader, is therefore believed only once it has outlasted that
 * memory. The second is the <i>excess</i>: how much more has arrived than that capacity serves, since the work in hand began to
 * grow. An overload is expected to last as long again, so the excess is added to the queue. Once it has outlasted the memory, it is
 * expected to last many times as long. Only a short queue is then kept, and all is normal soon after it ends.
 *
 * <p>Nothing is refused while the work in hand does not grow. So a burst, or a caller that keeps a fixed number of calls in
 * progress, only waits, and refusals stop when the overload does. Refused calls count as growth, or refusing would hide its own cause.
 *
 * <p>Callers that try again after a refusal then look like an overload that never ends. So now and then in a long
 * overload, refusals <i>pause</i> for long enough to tell a trend. Such callers all get into the queue, and it stops growing.
 * They also pause when the growth suddenly halves or doubles, as it does when only such callers are left. A pause goes on for as long as
 * the growth keeps falling, since each such caller that gets in stops arriving.
 */
public final class WaitForecast {
    /** The memory is cut into so many periods. */
    private static final int PERIODS = 13;

    /** A burst can span two periods. */
    private static final int PERIODS_OF_A_TREND = 3;

    /** Calls arrive at random, so a change of fewer standard deviations than this may be chance. */
    private static final int DEVIATIONS_OF_A_CHANGE = 3;

    /** So many fewer calls in hand may be chance, if the period before brought twice as many more. */
    private static final int SLIGHT_DIP = 4;

    /** In a pause, an overload adds as much to the queue as was being refused. Callers that come and go add less than this part of it. */
    private static final double SLIGHT_GROWTH = 0.25;

    private final long periodMicros;
    private final double[] servedInPeriods = new double[PERIODS];
    private int oldestPeriod;
    private double mostServed;

    private long periodStartMicros;
    private int inHandAtStart;
    private int served;
    private int refused;
    private int lastGrown;

    /** The growth of the last few periods outside pauses. */
    private double usualGrowth;

    /** The growing period with which the latest pause began, or 0. */
    private long pausedAtPeriod;

    /** The growth when the latest pause began, or began anew. */
    private double growthAtPause;

    private long growingPeriods;
    private long servedInGrowingPeriods;
    private long growthInGrowingPeriods;

    // These take in the present period, as far as it had got at the last advance.
    private long growingMicros;
    private long servedWhileGrowing;
    private long growth;
    private int inHand;

    /** Starts on a queue that has so much work in hand. */
    public WaitForecast(long memoryMicros, long nowMicros, int inHand) {

        periodMicros = Math.max(1, memoryMicros / PERIODS);
        periodStartMicros = nowMicros;
        inHandAtStart = inHand;
    }

    public void onServed() {
        served++;
    }

    public void onRefused(int calls) {
        refused += calls;
    }

    /** Brings the forecast up to date. Its owner calls this several times a period while there is work, and before work resumes. */
    public void advance(long nowMicros, int inHand) {
        long periods = (nowMicros - periodStartMicros) / periodMicros;
        if (periods > 0) {
            endPeriods(periods, inHand);
        }

        growingMicros = growingPeriods * periodMicros + nowMicros - periodStartMicros;
        servedWhileGrowing = servedInGrowingPeriods + served;
        growth = growthInGrowingPeriods + refused + inHand - inHandAtStart;
        this.inHand = inHand;
    }

    private void endPeriods(long periods, int inHand) {
        for (int i = 0; i < Math.min(periods, PERIODS); i++) {
            servedInPeriods[oldestPeriod] = (double) served / periods;
            oldestPeriod = (oldestPeriod + 1) % PERIODS;
        }
        mostServed = 0;
        for (double inPeriod : servedInPeriods) {
            mostServed = Math.max(mostServed, inPeriod);
        }
        int grown = inHand - inHandAtStart + refused;
        // Where calls are few, an overload has periods with no change or a slight dip, which say nothing either way.
        boolean hasShrunk = -grown > Math.min(SLIGHT_DIP, Math.max(0, lastGrown / 2));
        lastGrown = grown;
        boolean wasPaused = pausesRefusals();
        if (grown > (wasPaused ? SLIGHT_GROWTH * usualGrowth : 0)) {
            // Several periods end at once only if the owner was idle or paused, and a trend takes more than one look.
            growingPeriods++;
            if (!wasPaused) {
                pauseIfDue(grown);
            } else if (grown < growthAtPause && isBeyondChance(grown, growthAtPause)) {
                pause(grown);
            }
            servedInGrowingPeriods += served;
            growthInGrowingPeriods += grown;
        } else if (hasShrunk || inHand == 0 || wasPaused) {
            growingPeriods = 0;
            pausedAtPeriod = 0;
            servedInGrowingPeriods = 0;
            growthInGrowingPeriods = 0;
        }
        periodStartMicros += periods * periodMicros;
        inHandAtStart = inHand;
        served = 0;
        refused = 0;
    }

    /** Returns how many calls the queue's capacity serves in so long. */
    public int servedIn(long micros) {
        return (int) (capacityPerMicro() * micros);
    }

    /**
     * Returns the wait that is predicted for a call behind so many others, or 0 if the queue is not overloaded.
     *
     * @param hopedPerMicro the capacity to assume at least, until the queue has grown for as long as the memory reaches. A queue
     *     that has had little to do has not shown what it can.
     */
    public long predictedWaitMicros(int waiting, double hopedPerMicro) {
        if (!mayRefuse()) {
            return 0;
        }
        boolean isLasting = growingPeriods >= PERIODS;
        double perMicro = Math.max(capacityPerMicro(), isLasting ? 0 : hopedPerMicro);
        double excess = excessOver(perMicro);
        return perMicro == 0 ? Long.MAX_VALUE : (long) ((waiting + excess * (isLasting ? PERIODS : 1)) / perMicro);
    }

    /**
     * Returns the wait that is predicted in one of several lines among which the work in hand is spread, or 0 if they are not
     * overloaded. Such a line is too short and too brief to have a rate of its own, so it is judged by how long its first call has
     * waited, times the periods since the growth became a trend. That counts only as far as the work in hand is excess, which it is not
     * in a slow spell, or for a caller that keeps a fixed number of calls in progress.
     */
    public long predictedWaitBehindMicros(long firstWaitedMicros) {
        boolean isLasting = growingPeriods >= PERIODS;
        if (!mayRefuse() || (mostServed == 0 && !isLasting)) {
            return 0;
        }
        double excess = isLasting ? growth : excessOver(capacityPerMicro());
        long periods = Math.min(growingPeriods - PERIODS_OF_A_TREND, PERIODS);
        return (long) (firstWaitedMicros * periods * Math.min(1, excess / Math.max(1, inHand)));
    }

    /** Returns when a call that is refused from such a line should be tried again. */
    public long retryAfterBehindMicros(long firstWaitedMicros) {
        return Math.max(periodMicros, Math.min(firstWaitedMicros, PERIODS * periodMicros));
    }

    /** Returns when a call that is refused now should be tried again: once those that wait are served, and the forecast is new. */
    public long retryAfterMicros(int waiting) {
        return retryAfterBehindMicros((long) (waiting / Math.max(capacityPerMicro(), Double.MIN_NORMAL)));
    }

    private double excessOver(double perMicro) {
        return Math.max(0, servedWhileGrowing + growth - perMicro * growingMicros);
    }

    private boolean mayRefuse() {
        return growingPeriods >= PERIODS_OF_A_TREND && !pausesRefusals();
    }

    private boolean pausesRefusals() {
        return pausedAtPeriod > 0 && growingPeriods - pausedAtPeriod < PERIODS_OF_A_TREND;
    }

    /** Each pause gives a true overload a queue, so they are not frequent. A queue that serves nothing has nothing to learn from one. */
    private void pauseIfDue(int grown) {
        boolean hasChanged = (grown > 2 * usualGrowth || 2 * grown < usualGrowth) && isBeyondChance(grown, usualGrowth);
        usualGrowth += (grown - usualGrowth) / PERIODS_OF_A_TREND;
        long dueAtPeriod = hasChanged
                ? Math.max(PERIODS, pausedAtPeriod + 2 * PERIODS_OF_A_TREND)
                : Math.max(PERIODS - PERIODS_OF_A_TREND, pausedAtPeriod) + PERIODS;
        if (growingPeriods >= dueAtPeriod && mostServed > 0) {
            pause(usualGrowth);
        }
    }

    private void pause(double atGrowth) {
        pausedAtPeriod = growingPeriods;
        growthAtPause = atGrowth;
    }

    private boolean isBeyondChance(int grown, double expected) {
        return Math.abs(grown - expected) > DEVIATIONS_OF_A_CHANGE * Math.sqrt(served + expected);
    }

    private double capacityPerMicro() {
        return Math.max(mostServed, served) / periodMicros;
    }
}
