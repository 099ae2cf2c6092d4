package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Link;

/** Makes a link's large packets rare. One holds up the whole lane, but cannot be refused, as a bulk load sends such. */
final class Throttle {
    /** A session that sends more items than this in a tick is not read for a microsecond each. */
    private static final int FREE_ITEMS_PER_TICK = 100_000;

    /** How many costly messages may be taken during one rest, for want of room in which they could wait. */
    private static final int MAX_OVERDRAFTS = 256;

    private final Link link;
    private long owedMicros;
    private boolean resting;
    private int overdrafts;

    Throttle(Link link) {
        this.link = link;
    }

    /** Tells whether the link is not being read, so that its silence is not the process's fault. */
    boolean isResting() {
        return resting;
    }

    void charge(long items) {
        owedMicros += items;
        if (owedMicros > FREE_ITEMS_PER_TICK && !resting) {
            resting = true;
            link.setReading(false);
        }
    }

    /** Tells whether one more costly message may be taken although the link rests. */
    boolean tryOverdraw() {
        return ++overdrafts <= MAX_OVERDRAFTS;
    }

    void tick(long tickMicros) {
        owedMicros = resting ? Math.max(0, owedMicros - tickMicros) : 0;
        if (resting && owedMicros == 0) {
            resting = false;
            overdrafts = 0;
            link.setReading(true);
        }
    }
}
