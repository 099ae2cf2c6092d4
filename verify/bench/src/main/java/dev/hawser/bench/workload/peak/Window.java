package dev.hawser.bench.workload.peak;

import dev.hawser.bench.workload.SimulatedProcess;
import dev.hawser.bench.workload.peak.Port.Station;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The part of the yard that a process works on. A console's shifts one share along and later back, so that the yard stays
 * evenly watched. Only the thread that starts jobs may use it.
 */
final class Window {
    private static final int SECONDS_PER_SHIFT = 60;

    private final Port port;
    private final SimulatedProcess process;
    private final List<Integer> home;
    private final List<Integer> away;
    private boolean isAway;
    private @Nullable CompletableFuture<?> opening;
    private boolean mustClose;

    Window(Port port, Station station, SimulatedProcess process) {
        this.port = port;
        this.process = process;
        this.home = port.adjacentYards(station.firstYard(), station.yards());
        this.away = port.adjacentYards(station.firstYard() + 1, station.yards());
    }

    /** Picks different shares, by weight. */
    int[] pick(RandomGenerator random, int count) {
        List<Integer> left = new ArrayList<>(isAway ? away : home);
        int[] picked = new int[count];
        for (int i = 0; i < count; i++) {
            int totalWeight = 0;
            for (int yard : left) {
                totalWeight += port.weightOf(yard);
            }
            int index = -1;
            for (int draw = random.nextInt(totalWeight); draw >= 0; draw -= port.weightOf(left.get(index))) {
                index++;
            }
            picked[i] = left.remove(index);
        }
        return picked;
    }

    /** Takes a shift one step further: open the new share, start using it, close the old one. */
    void sometimesShift(RandomGenerator random) {
        if (opening != null) {
            if (opening.isDone()) {
                if (!opening.isCompletedExceptionally()) {
                    isAway = !isAway;
                    mustClose = true;
                }
                opening = null;
            }
        } else if (!mustClose && random.nextInt(SECONDS_PER_SHIFT) == 0) {
            opening = process.open(shareOutside());
        }
        if (mustClose) {
            mustClose = !process.closeIfIdle(shareOutside());
        }
    }

    private int shareOutside() {
        return isAway ? home.get(0) : away.get(away.size() - 1);
    }
}
