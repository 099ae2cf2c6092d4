package dev.hawser.bench.report;

import java.util.Arrays;

/** Finds when latency was normal again after a fault. */
final class Recovery {
    private static final double TARGET_MILLIS = 100;
    private static final int STEADY_SECONDS = 3;

    private Recovery() {}

    /**
     * Returns the time from a moment until the first of three normal seconds in a row. A second is normal if its p99 is
     * on target, or at most twice the median of those before the fault.
     */
    static double seconds(double[] p99Millis, double faultSecond, double fromSecond) {
        double[] before = Arrays.copyOf(p99Millis, Math.min(p99Millis.length, Math.max(1, (int) faultSecond)));
        Arrays.sort(before);
        double median = before[before.length / 2];
        double normal = Double.isFinite(median) ? Math.max(TARGET_MILLIS, 2 * median) : TARGET_MILLIS;
        int streak = 0;
        for (int second = (int) fromSecond; second < p99Millis.length; second++) {
            streak = p99Millis[second] <= normal ? streak + 1 : 0;
            if (streak == STEADY_SECONDS) {
                return Math.max(0, second + 1 - STEADY_SECONDS - fromSecond);
            }
        }
        return Double.POSITIVE_INFINITY;
    }
}
