package dev.hawser.server.placement;

/**
 * Running totals of processor time, of which each is 0 where it cannot be read.
 *
 * @param workedMicros what the whole machine has used
 * @param withheldMicros what a virtual machine has wanted beyond that, while its host ran others
 * @param applyingMicros what the threads that change the objects have used
 */
public record HostTimes(long workedMicros, long withheldMicros, long applyingMicros) {
    public static final HostTimes NONE = new HostTimes(0, 0, 0);

    /** A nearly idle machine mostly waits to be woken, which says little of how it would lead. So it counts as having used a core. */
    int withheldPercentSince(HostTimes before, long elapsedMicros) {
        long withheld = Math.max(0, withheldMicros - before.withheldMicros);
        return (int) (100 * withheld / (withheld + Math.max(elapsedMicros, workedMicros - before.workedMicros)));
    }

    int applyingMillicoresSince(HostTimes before, long elapsedMicros) {
        return (int) (1_000 * Math.max(0, applyingMicros - before.applyingMicros) / elapsedMicros);
    }
}
