package dev.hawser.server.admin;

import dev.hawser.server.directory.Revocation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of the command {@code revoke}: those of a {@link Revocation}, and one more.
 *
 * @param givenAt the giver's time of day in seconds since 1970, or 0 for the gateway's. A paused gateway may read an order long after that
 */
public record RevokeOrder(Revocation.Kind kind, String value, long issuedThrough, long expiry, long givenAt) {
    public static RevokeOrder of(Revocation revocation, long givenAt) {
        return new RevokeOrder(
                revocation.kind(), revocation.value(), revocation.issuedThrough(), revocation.expiry(), givenAt);
    }

    Revocation revocation() {
        return new Revocation(kind, value, issuedThrough, expiry);
    }

    /**
     * The command's result: that of every order, and more.
     *
     * @param sessions how many the revocation has ended, or null if some server is of a release that does not count them
     * @param identities those of a few of them
     */
    public record Done(
            String message, long directoryVersion, @Nullable Integer sessions, List<String> identities) {}
}
