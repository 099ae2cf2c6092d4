package dev.hawser.server.host.config;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;

/**
 * The size of a server's heap. A running JVM cannot change it, so it is read by whoever starts the server.
 *
 * @param given whether the configuration names it
 */
public record Memory(long mib, boolean given) {
    private static final String KEY = "memory";
    private static final long LEAST_MIB = 256;
    private static final long MOST_QUARTER_MIB = 8192;
    private static final long MOST_HALF_MIB = 12_288;

    /** A half leaves at least this much to the rest of the process and to the system. */
    private static final long LEFT_MIB = 2048;

    /** The JVM's own memory and the sockets' buffers lie outside the heap. */
    private static final int MOST_PERCENT_OF_MACHINE = 85;

    /** Returns the memory of this machine, or of the container if there is one. */
    public static long machineMib() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    /** Takes whether other machines can reach the server, which is then likely to have its machine to itself. */
    static Memory from(Settings settings, long machineMib, boolean isAlone) {
        Optional<Long> given = settings.mebibytes(KEY);
        if (given.isEmpty()) {
            // With a quarter, a trial's three servers fit on one machine.
            long quarterMib = Math.max(LEAST_MIB, Math.min(MOST_QUARTER_MIB, machineMib / 4));
            long halfMib = Math.min(MOST_HALF_MIB, Math.min(machineMib / 2, machineMib - LEFT_MIB));
            return new Memory(isAlone ? Math.max(quarterMib, halfMib) : quarterMib, false);
        }
        long mostMib = machineMib * MOST_PERCENT_OF_MACHINE / 100;
        if (given.get() < LEAST_MIB || given.get() > mostMib) {
            settings.reject(
                    KEY, "must be from %dm to %dm, as this machine has %dm".formatted(LEAST_MIB, mostMib, machineMib));
        }
        return new Memory(given.get(), true);
    }
}
