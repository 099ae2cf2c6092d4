package dev.hawser.client.transaction;

import dev.hawser.client.view.ShareHandle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * For each share, the part of the process's latest first attempts that were denied there and then took a turn. Asking for the turn along
 * with the attempt saves a loser a round trip, but makes the attempt dearer for the leader. So it is done only where losing is usual.
 */
final class LossRates {

    private static final int MAX_SHARES = 64;
    private static final double SMOOTHING = 1.0 / 32;

    /** It takes six losses close together to reach this. */
    private static final double USUAL = 0.15;

    private static final double NEGLIGIBLE = 0.01;

    private final Map<Integer, Double> rates = new LinkedHashMap<>();

    /** Counts a first attempt, and tells whether losing is usual in one of its shares. */
    boolean onAttempt(List<ShareHandle> shares) {
        boolean isUsual = false;
        for (int i = 0; i < shares.size() && !rates.isEmpty(); i++) {
            Double rate = rates.computeIfPresent(
                    shares.get(i).id(), (share, last) -> last < NEGLIGIBLE ? null : last * (1 - SMOOTHING));
            isUsual |= rate != null && rate > USUAL;
        }
        return isUsual;
    }

    void onLoss(int share) {
        rates.merge(share, SMOOTHING, Double::sum);
        if (rates.size() > MAX_SHARES) {
            rates.remove(rates.keySet().iterator().next());
        }
    }
}
