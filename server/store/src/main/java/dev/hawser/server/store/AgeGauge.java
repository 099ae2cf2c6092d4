package dev.hawser.server.store;

import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.store.ledger.Ages;

/**
 * Measures, on this server's own clock, which of the group's times have grown older than the retentions. Time in which no id can be
 * resolved does not count, or a long outage would use up the time in which to ask about its unknown outcomes.
 *
 * <p>Its own ages end with the server's run. So it also goes by those in the group's state, which run a little slow: they advance only by
 * the time that a majority has measured since it saw their last advance.
 */
final class AgeGauge {
    private final StoreSettings settings;
    private final Ages own = new Ages();
    private long sampledAtMicros;
    private boolean couldResolve;
    private long loggedClockMicros = -1;
    private long sinceLoggedMicros;

    AgeGauge(StoreSettings settings) {
        this.settings = settings;
    }

    ToGroup.Aged sample(long localMicros, long settled, Ages logged, boolean canResolve) {
        // A longer gap is a pause of this server, and perhaps of all.
        long passedMicros = couldResolve && canResolve
                ? Math.min(localMicros - sampledAtMicros, 2 * settings.agingPeriodMicros())
                : 0;
        sampledAtMicros = localMicros;
        couldResolve = canResolve;
        own.advance(passedMicros, settled);
        sinceLoggedMicros = logged.clockMicros() == loggedClockMicros ? sinceLoggedMicros + passedMicros : 0;
        loggedClockMicros = logged.clockMicros();

        long pastLong = settledAgo(settings.longRetentionMicros(), logged);
        own.forgetBefore(pastLong);
        return new ToGroup.Aged(
                settledAgo(settings.shortRetentionMicros(), logged), pastLong, loggedClockMicros, sinceLoggedMicros);
    }

    private long settledAgo(long micros, Ages logged) {
        return Math.max(own.settledAgo(micros), logged.settledAgo(micros - sinceLoggedMicros));
    }
}
