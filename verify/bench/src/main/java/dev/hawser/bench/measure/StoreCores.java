package dev.hawser.bench.measure;

import java.util.List;
import java.util.Map;

/**
 * What the stores' processes used over a part of the measured time.
 *
 * @param coresByStore of those that ran for all of it
 * @param hotLeader the store that led the hot share at its end, or 0
 */
public record StoreCores(double fromSecond, double untilSecond, Map<Integer, Double> coresByStore, int hotLeader) {
    /** Returns how far the furthest store is from the mean, as a fraction. */
    public double unevenness() {
        double mean = coresByStore.values().stream()
                .mapToDouble(Double::doubleValue)
                .average()
                .orElse(0);
        return coresByStore.values().stream()
                .mapToDouble(cores -> Math.abs(cores / mean - 1))
                .max()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Returns the second from which all the stores of the last span were within the limit, or infinity. */
    public static double evenFromSecond(List<StoreCores> spans, double limit) {
        int stores = spans.get(spans.size() - 1).coresByStore.size();
        double second = Double.POSITIVE_INFINITY;
        for (int i = spans.size() - 1; i >= 0; i--) {
            if (spans.get(i).coresByStore.size() < stores || spans.get(i).unevenness() > limit) {
                break;
            }
            second = spans.get(i).fromSecond;
        }
        return second;
    }
}
