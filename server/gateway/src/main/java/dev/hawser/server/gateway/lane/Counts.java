package dev.hawser.server.gateway.lane;

import dev.hawser.server.gateway.GatewayReport;
import dev.hawser.server.gateway.activity.Activity;

/** What one lane has done since it started. */
public final class Counts {
    public final Activity activity = new Activity();
    public long committed;
    public long denied;
    public long refused;
    public long turnsGranted;
    public long frames;
    public long netChanges;
    public long freshCopies;
    public long bytesSent;
    public long sessionsDropped;

    public GatewayReport.Totals totals() {
        return new GatewayReport.Totals(
                committed, denied, refused, turnsGranted, frames, netChanges, freshCopies, bytesSent, sessionsDropped);
    }
}
