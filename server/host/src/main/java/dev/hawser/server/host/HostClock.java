package dev.hawser.server.host;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.placement.HostTimes;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Reads the {@link HostTimes}. Only Linux tells of the machine's. */
final class HostClock {
    private static final long MICROS_PER_JIFFY = 10_000;

    // The columns of the first line, after its name.
    private static final int USER = 1;
    private static final int NICE = 2;
    private static final int SYSTEM = 3;
    private static final int INTERRUPTS = 6;
    private static final int SOFT_INTERRUPTS = 7;
    private static final int STOLEN = 8;

    private final Path stat;
    private final List<Thread> applying = new CopyOnWriteArrayList<>();

    /** Takes the path of {@code /proc/stat}. */
    HostClock(Path stat) {
        this.stat = stat;
    }

    void countAsApplying(Loop loop) {
        loop.execute(() -> applying.add(Thread.currentThread()));
    }

    HostTimes read() {
        long applyingMicros = TimeUnit.NANOSECONDS.toMicros(applying.stream()
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
                .sum());
        try (BufferedReader lines = Files.newBufferedReader(stat)) {
            List<String> columns = List.of(String.valueOf(lines.readLine()).split(" +"));
            return new HostTimes(
                    microsIn(columns, USER, NICE, SYSTEM, INTERRUPTS, SOFT_INTERRUPTS),
                    microsIn(columns, STOLEN),
                    applyingMicros);
        } catch (IOException | NumberFormatException unknown) {
            return new HostTimes(0, 0, applyingMicros);
        }
    }

    private static long microsIn(List<String> columns, int... which) {
        return IntStream.of(which)
                .filter(column -> column < columns.size())
                .mapToLong(column -> MICROS_PER_JIFFY * Long.parseLong(columns.get(column)))
                .sum();
    }
}
