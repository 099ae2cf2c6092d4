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
 */
public final class WaitForecast {
    /** The memory is cut into so many periods. */
    private static final int PERIODS = 13;

    /** A burst can span two periods. */
    private static final int PERIODS_OF_A_TREND = 3;

    private final long periodMicros;
    private final double[] servedInPeriods = new double[PERIODS];
    private int oldestPeriod;
    private double mostServed;

    private long periodStartMicros;
    private int inHandAtStart;
    private int served;
    private int refused;

    private long growingPeriods;
    private long arrivedInGrowingPeriods;

    // These two take in the present period, as far as it had got at the last advance.
    private long growingMicros;
    private long arrivedWhileGrowing;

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
        arrivedWhileGrowing = arrivedInGrowingPeriods + served + refused + inHand - inHandAtStart;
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
        int growth = inHand - inHandAtStart + refused;
        // Where calls are few, many a period of an overload brings no change, and such a period says nothing either
        // way.
        if (growth > 0) {
            growingPeriods += periods;
            arrivedInGrowingPeriods += served + growth;
        } else if (growth < 0 || inHand == 0) {
            growingPeriods = 0;
            arrivedInGrowingPeriods = 0;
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
        if (growingPeriods < PERIODS_OF_A_TREND) {
            return 0;
        }
        boolean isLasting = growingPeriods >= PERIODS;
        double perMicro = Math.max(capacityPerMicro(), isLasting ? 0 : hopedPerMicro);
        double excess = Math.max(0, arrivedWhileGrowing - perMicro * growingMicros);
        return perMicro == 0 ? Long.MAX_VALUE : (long) ((waiting + excess * (isLasting ? PERIODS : 1)) / perMicro);
    }

    /** Returns when a call that is refused now should be tried again: once those that wait are served, and the forecast is new. */
    public long retryAfterMicros(int waiting) {
        return Math.max(periodMicros, (long)
                Math.min(waiting / Math.max(capacityPerMicro(), Double.MIN_NORMAL), (double) PERIODS * periodMicros));
    }

    private double capacityPerMicro() {
        return Math.max(mostServed, served) / periodMicros;
    }
}
