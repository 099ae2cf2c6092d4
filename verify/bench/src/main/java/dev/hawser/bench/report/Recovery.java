package dev.hawser.bench.report;

import dev.hawser.bench.measure.Bucket;
import java.util.Arrays;
import java.util.List;

/** Finds when service was normal again after a fault. */
final class Recovery {
    private static final int STEADY_SECONDS = 3;

    /** What became of the calls that were started in one second. */
    record Second(double p99Millis, long failed) {
        static Second of(Bucket calls) {
            return new Second(Math.max(calls.confirm.millisAt(99), calls.visible.millisAt(99)), calls.unfinished.get());
        }
    }

    private Recovery() {}

    /**
     * Returns the time from one moment until service was normal. From then on no new call fails, and for three seconds
     * in a row the p99 is within twice the calm one, which is the median of the seconds before the fault.
     */
    static double seconds(List<Second> seconds, double faultSecond, double fromSecond) {
        double[] before = seconds.stream()
                .limit(Math.max(1, (int) faultSecond))
                .mapToDouble(Second::p99Millis)
                .toArray();
        Arrays.sort(before);
        double normalMillis = 2 * before[before.length / 2];

        int first = (int) Math.min(fromSecond, seconds.size());
        for (int second = first; second < seconds.size(); second++) {
            if (seconds.get(second).failed > 0) {
                first = second + 1;
            }
        }
        int streak = 0;
        for (int second = first; second < seconds.size(); second++) {
            double p99Millis = seconds.get(second).p99Millis;
            streak = Double.isFinite(p99Millis) && p99Millis <= normalMillis ? streak + 1 : 0;
            if (streak == STEADY_SECONDS) {
                return Math.max(0, second + 1 - STEADY_SECONDS - fromSecond);
            }
        }
        return Double.POSITIVE_INFINITY;
    }
}
