package dev.hawser.server.gateway.affinity;

import java.util.List;

/**
 * Decides whether this gateway is <em>slow</em>: whether it stands still for so much more of the time than the others that its processes
 * are better off there. It goes by stalls and not by work, and by the median of its kind, so a cluster that is busy or slow everywhere
 * moves nobody. See {@code journal/decisions/gateway/slow-gateways.md}.
 */
final class Slowness {
    private static final int LEAST_STALLED_PERCENT = 25;
    private static final double TIMES_THE_MEDIAN = 1.5;

    /** The others can carry half as much again. */
    private static final int ONE_IN = 3;

    private static final int MOST_DOUBLINGS = 4;

    private final int self;
    private final long steadyMicros;
    private boolean isSlow;
    private int doublings = -1;
    private long stalledAtMicros;

    Slowness(int self, long steadyMicros) {
        this.self = self;
        this.steadyMicros = steadyMicros;
    }

    boolean isSlow() {
        return isSlow;
    }

    /** Takes the latest news of all gateways. */
    void review(List<GatewayLoad> gateways, long nowMicros) {
        GatewayLoad own = gateways.stream()
                .filter(gateway -> gateway.server() == self && gateway.isUp())
                .findAny()
                .orElse(null);
        // Fan-out on a store slows every commit, so stores are no refuge, and no measure.
        List<GatewayLoad> others = gateways.stream()
                .filter(gateway ->
                        own != null && gateway.server() != self && gateway.isUp() && gateway.isStore() == own.isStore())
                .toList();
        long ready = others.stream().filter(GatewayLoad::isReady).count();
        long calmMicros = nowMicros - stalledAtMicros;
        if (own == null || ready == 0 || steadyMicros == Long.MAX_VALUE) {
            isSlow = false;
        } else if (!standsOut(own, others)) {
            // Stalls that come from its own load, as under a quota, end when the processes leave. So each relapse keeps
            // them away for longer.
            isSlow = isSlow && calmMicros >> doublings < steadyMicros;
        } else if (isSlow) {
            stalledAtMicros = nowMicros;
        } else if (others.size() - ready < Math.max(1, (others.size() + 1) / ONE_IN)) {
            boolean isRelapse = calmMicros >> (MOST_DOUBLINGS + 2) < steadyMicros;
            doublings = isRelapse ? Math.min(doublings + 1, MOST_DOUBLINGS) : 0;
            stalledAtMicros = nowMicros;
            isSlow = true;
        }
    }

    private static boolean standsOut(GatewayLoad own, List<GatewayLoad> others) {
        int[] percents =
                others.stream().mapToInt(GatewayLoad::stalledPercent).sorted().toArray();
        return own.stalledPercent() >= LEAST_STALLED_PERCENT + TIMES_THE_MEDIAN * percents[percents.length / 2];
    }
}
