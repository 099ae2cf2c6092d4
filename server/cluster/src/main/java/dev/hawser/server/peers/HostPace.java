package dev.hawser.server.peers;

/**
 * How well a store's machine serves it, as averaged from its pings. See {@code journal/decisions/host/quickest-host.md}.
 *
 * @param withheld the part of the processor time that the machine wanted in the last second, and did not get from its host
 * @param usuallyWithheld the same, but it rises within seconds and takes a quarter of a minute to fall
 * @param applyingCores what changing the objects has taken in the last second. That is the same work on all replicas of a group, whichever leads
 * @param usualApplyingCores the same for the last five
 */
public record HostPace(double withheld, double usuallyWithheld, double applyingCores, double usualApplyingCores) {
    static final HostPace UNKNOWN = new HostPace(0, 0, 0, 0);

    private static final int RECENT_PINGS = 4;
    private static final int WORSENING_PINGS = 12;
    private static final int MENDING_PINGS = 75;
    private static final int APPLYING_PINGS = 25;
    private static final double MOST_WITHHELD = 0.9;

    /** Less is mostly the cost of waking, which follows the batches and not the machine. */
    private static final double TELLING_CORES = 0.08;

    HostPace with(ToServer.Ping ping) {
        double part = Math.min(ping.withheldPercent() / 100.0, MOST_WITHHELD);
        double cores = ping.applyingMillicores() / 1e3;
        return new HostPace(
                withheld + (part - withheld) / RECENT_PINGS,
                usuallyWithheld + (part - usuallyWithheld) / (part > usuallyWithheld ? WORSENING_PINGS : MENDING_PINGS),
                applyingCores + (cores - applyingCores) / RECENT_PINGS,
                usualApplyingCores + (cores - usualApplyingCores) / APPLYING_PINGS);
    }

    /** Returns what may be expected of it as a leader. Where hosts are bad in turn, a good moment promises nothing. */
    public HostPace expected() {
        return new HostPace(
                Math.max(withheld, usuallyWithheld),
                usuallyWithheld,
                Math.max(applyingCores, usualApplyingCores),
                usualApplyingCores);
    }

    /** Tells whether it applies enough for that to show its speed. */
    public boolean isApplying() {
        return applyingCores >= TELLING_CORES;
    }

    /**
     * Returns how many times as long a leader's work takes here as there. Withheld time counts twice, since it both stretches the work and
     * delays each waking.
     */
    public double timesAsSlowAs(HostPace other, boolean haveSameWork) {
        double given = (1 - other.withheld) / (1 - withheld);
        boolean speedsCompare = haveSameWork && isApplying() && other.isApplying();
        return given * given * (speedsCompare ? applyingCores / other.applyingCores : 1);
    }
}
