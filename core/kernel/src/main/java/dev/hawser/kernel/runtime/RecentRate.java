package dev.hawser.kernel.runtime;

import java.util.Arrays;

/**
 * Measures how fast a queue can be served: its best rate within a <i>memory</i> of some seconds. A stall or a slow spell, as under a new
 * leader, is therefore believed only once it has outlasted that memory.
 */
public final class RecentRate {
    /** The memory is cut into so many periods. */
    private static final int PERIODS = 13;

    /** Fewer calls say little about a rate, so a period with fewer counts together with those before it. */
    private static final int ENOUGH_CALLS = 8;

    private final long periodMicros;

    /** The latest is first. */
    private final double[] servedInPeriods = new double[PERIODS];

    private int periodsEnded;
    private double mostInAPeriod;
    private long periodStartMicros;
    private int served;

    public RecentRate(long memoryMicros, long nowMicros) {
        periodMicros = Math.max(1, memoryMicros / PERIODS);
        periodStartMicros = nowMicros;
    }

    public void onServed() {
        served++;
    }

    /** Brings it up to date. Its owner calls this several times a period while there is work, and before work resumes. */
    public void advance(long nowMicros) {
        if (nowMicros - periodStartMicros < periodMicros) {
            return;
        }
        long periods = (nowMicros - periodStartMicros) / periodMicros;
        int ended = (int) Math.min(periods, PERIODS);
        System.arraycopy(servedInPeriods, 0, servedInPeriods, ended, PERIODS - ended);
        Arrays.fill(servedInPeriods, 0, ended, (double) served / periods);
        periodsEnded = Math.min(PERIODS, periodsEnded + ended);
        periodStartMicros += periods * periodMicros;
        served = 0;

        mostInAPeriod = 0;
        for (int latest = 0; latest < periodsEnded; latest++) {
            double calls = 0;
            int end = latest;
            while (end < periodsEnded && calls < ENOUGH_CALLS) {
                calls += servedInPeriods[end++];
            }
            if (latest == 0 || calls >= ENOUGH_CALLS) {
                mostInAPeriod = Math.max(mostInAPeriod, calls / (end - latest));
            }
        }
    }

    /** Returns how many calls are served in so long. */
    public int servedIn(long micros) {
        return (int) (perMicro() * micros);
    }

    /** Returns how long it takes to serve so many calls. A queue that has served none is taken to serve one in each memory. */
    public long microsToServe(int calls) {
        return (long) (calls / Math.max(perMicro(), 1.0 / (PERIODS * periodMicros)));
    }

    private double perMicro() {
        return Math.max(mostInAPeriod, served >= ENOUGH_CALLS ? served : 0) / periodMicros;
    }
}
