package dev.hawser.server.gateway.affinity;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this gateway is <em>slow</em>: whether it stands still for far more of the time than the others of its kind have done even
 * at their worst. It goes by stalls and not by work, so a busy cluster moves nobody. Nor does one whose hosts all stall, at once or in turn,
 * since its processes would find no better place, and would be scattered. See {@code journal/decisions/gateway/slow-gateways.md}.
 */
final class Slowness {
    private static final Logger LOG = LoggerFactory.getLogger(Slowness.class);

    private static final int LEAST_STALLED_PERCENT = 25;
    private static final double TIMES_THE_OTHERS = 2.5;

    /** The worst fifth of the others is no measure, as it may share this one's trouble. */
    private static final double QUANTILE = 0.8;

    /** A gateway's worst moment fades with a time constant of so many steady times, which is five minutes. */
    private static final double MEMORY = 20;

    /** Each gateway that is out pushes its neighbours' processes away from their shares. */
    private static final int ONE_IN = 10;

    private static final int MOST_DOUBLINGS = 4;

    private final int self;
    private final long steadyMicros;
    private final Map<Integer, Double> worstPercents = new HashMap<>();
    private long reviewedAtMicros;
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
        remember(gateways, nowMicros);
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
        } else if (own.isReady() && others.size() - ready < Math.max(1, (others.size() + 1) / ONE_IN)) {
            boolean isRelapse = calmMicros >> (MOST_DOUBLINGS + 2) < steadyMicros;
            doublings = isRelapse ? Math.min(doublings + 1, MOST_DOUBLINGS) : 0;
            stalledAtMicros = nowMicros;
            isSlow = true;
            LOG.warn(
                    "This gateway stands still for {}% of the time, far more than the others, and refers its clients to them."
                            + " Its host or its quota may be withholding processor time",
                    own.stalledPercent());
        }
    }

    /** A server's start says nothing of its host, so it counts only once it has been ready. */
    private void remember(List<GatewayLoad> gateways, long nowMicros) {
        double kept = StrictMath.exp(-Math.max(0, nowMicros - reviewedAtMicros) / (MEMORY * Math.max(1, steadyMicros)));
        reviewedAtMicros = nowMicros;
        Map<Integer, Double> before = new HashMap<>(worstPercents);
        worstPercents.clear();
        for (GatewayLoad gateway : gateways) {
            if (gateway.isUp() && (gateway.isReady() || before.containsKey(gateway.server()))) {
                double faded = kept * before.getOrDefault(gateway.server(), 0.0);
                worstPercents.put(gateway.server(), Math.max(gateway.stalledPercent(), faded));
            }
        }
    }

    private boolean standsOut(GatewayLoad own, List<GatewayLoad> others) {
        double[] worst = others.stream()
                .mapToDouble(gateway -> worstPercents.getOrDefault(gateway.server(), 0.0))
                .sorted()
                .toArray();
        double usual = worst[(int) (QUANTILE * worst.length)];
        return own.stalledPercent() >= Math.max(LEAST_STALLED_PERCENT, TIMES_THE_OTHERS * usual);
    }
}
