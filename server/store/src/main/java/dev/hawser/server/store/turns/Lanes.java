package dev.hawser.server.store.turns;

import dev.hawser.replication.world.Mailbox;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The lanes that have lately asked for turns. A lane keeps all its tickets with one message, so a call that waits costs the leader nothing.
 * If they lapse, the lane gets a new epoch, by which it knows to ask for them again.
 */
final class Lanes {
    private final Map<Mailbox, Lane> byMailbox = new HashMap<>();
    private final LongSupplier newEpoch;

    /** One lane, until it has been silent for too long. */
    static final class Lane {
        final Mailbox mailbox;
        final long epoch;
        private long heardAtMicros;
        private boolean hasLapsed;

        Lane(Mailbox mailbox, long epoch) {
            this.mailbox = mailbox;
            this.epoch = epoch;
        }

        boolean hasLapsed() {
            return hasLapsed;
        }
    }

    Lanes(LongSupplier newEpoch) {
        this.newEpoch = newEpoch;
    }

    Lane heardFrom(Mailbox mailbox, long nowMicros) {
        Lane lane = byMailbox.computeIfAbsent(mailbox, unused -> new Lane(mailbox, newEpoch.getAsLong()));
        lane.heardAtMicros = nowMicros;
        return lane;
    }

    /** Lets the lanes lapse that have been silent since the time, and tells whether there were any. */
    boolean lapseSilentSince(long micros) {
        return byMailbox.values().removeIf(lane -> {
            lane.hasLapsed = lane.heardAtMicros < micros;
            return lane.hasLapsed;
        });
    }
}
