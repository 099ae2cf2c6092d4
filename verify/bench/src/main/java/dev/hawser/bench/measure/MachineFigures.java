package dev.hawser.bench.measure;

import java.util.List;
import java.util.Map;

/**
 * How one machine of a crowd fared in the measured time. It tells a slow machine from a slow cluster.
 *
 * @param busy the part of its processor time that anything on it used
 * @param startedEpochMillis when its measured time began, by its own time of day
 * @param confirmP99Ms of each class that it sent
 */
public record MachineFigures(
        String name,
        int cores,
        List<Integer> processes,
        double busy,
        double driverCores,
        long startedEpochMillis,
        double generatorLateP99Ms,
        Map<String, Double> confirmP99Ms) {}
