package dev.hawser.checker;

import java.util.List;

/**
 * The verdict on a history.
 *
 * @param anomalies the first few of each kind
 * @param anomalyCount how many were found in all
 * @param committed how many transactions are known to have committed
 * @param unresolved how many transactions tried to append, and have no known outcome
 * @param snapshots how many attempts, views and deliveries were checked
 */
public record Report(
        List<Anomaly> anomalies,
        long anomalyCount,
        long transactions,
        long committed,
        long unresolved,
        long snapshots) {
    public boolean isClean() {
        return anomalyCount == 0;
    }

    @Override
    public String toString() {
        var text = new StringBuilder("%,d transactions (%,d committed, %,d unresolved), %,d snapshots: %,d anomalies"
                .formatted(transactions, committed, unresolved, snapshots, anomalyCount));
        anomalies.forEach(anomaly -> text.append('\n').append(anomaly));
        return text.toString();
    }
}
