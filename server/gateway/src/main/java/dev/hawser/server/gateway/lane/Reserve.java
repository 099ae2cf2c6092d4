package dev.hawser.server.gateway.lane;

/**
 * The rule that keeps a few identities from using up a gateway: the last quarter of anything that is limited goes only to
 * those that have very little of it. It takes hundreds of identities to fill that.
 */
public final class Reserve {
    private static final int LITTLE_IS_ONE_IN = 2_000;

    private Reserve() {}

    /** Tells whether an identity that has {@code own} gets no more, while all together have {@code taken}. */
    public static boolean isClosedTo(long own, long taken, long limit) {
        return taken >= limit - limit / 4 && own >= Math.max(1, limit / LITTLE_IS_ONE_IN);
    }
}
