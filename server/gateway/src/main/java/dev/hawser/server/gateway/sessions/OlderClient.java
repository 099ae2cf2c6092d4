package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToGateway.Hello;
import dev.hawser.kernel.wire.Versions;

/** What a gateway does for the clients of release 0.5.0, which cannot be mended themselves. */
final class OlderClient {
    /**
     * All that its TypeScript client offers in every session but the main one, though it speaks its newest version there too. A client of 0.4.0
     * offers the same in its main session, and must be refused. That shows by its shares, or else by what it sends.
     */
    static final Versions UNDERSTATED = new Versions(8, 8);

    private static final int VERSION = 10;

    private OlderClient() {}

    static boolean hasSent(Hello hello) {
        return hello.newestVersion() <= VERSION;
    }

    static Hello asMeant(Hello hello) {
        return onlyAsks(hello) || (isUnderstated(hello) && hello.isSecondSession())
                ? hello.speakingUpTo(VERSION)
                : hello;
    }

    /** Tells whether the session may only find out whether the gateway answers, and keep leases. */
    static boolean onlyAsks(Hello hello) {
        return isUnderstated(hello)
                && hello.role() == Hello.Role.ORDINARY
                && hello.shares().isEmpty();
    }

    static boolean isSentWhenOnlyAsking(ToGateway message) {
        return message instanceof ToGateway.Probe
                || message instanceof ToGateway.Receipt
                || message instanceof ToGateway.KeepLease
                || message instanceof ToGateway.Renew;
    }

    private static boolean isUnderstated(Hello hello) {
        return UNDERSTATED.equals(new Versions(hello.version(), hello.newestVersion()));
    }
}
