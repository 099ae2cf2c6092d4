package dev.hawser.server.host.security;

import com.nimbusds.jwt.SignedJWT;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Revocation.Kind;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.gateway.access.Credential;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a session remembers of its token, in order to notice that it has been withdrawn.
 *
 * @param id empty if the token has none
 * @param issuedAt in seconds since 1970, and 0 if the token does not say
 */
public record CheckedToken(
        String subject, String id, String fingerprint, long issuedAt, Instant expiry, BooleanSupplier keyCounts)
        implements Credential {
    private static final Problem REVOKED = new Problem(Problem.Code.UNAUTHENTICATED, "the token has been revoked");
    private static final Problem KEY_WITHDRAWN =
            new Problem(Problem.Code.UNAUTHENTICATED, "the key that signed the token has been withdrawn");

    /** Leaves the signature out, as a bearer can turn one valid signature into another. */
    public static String fingerprintOf(SignedJWT token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getSigningInput()), 0, 16);
        } catch (NoSuchAlgorithmException impossible) {
            throw new AssertionError(impossible);
        }
    }

    @Override
    public @Nullable Problem withdrawal(Revocations revocations) {
        if (revocations.cover(Kind.SUBJECT, subject, issuedAt)
                || revocations.cover(Kind.TOKEN_ID, id, issuedAt)
                || revocations.cover(Kind.FINGERPRINT, fingerprint, issuedAt)) {
            return REVOKED;
        }
        // The session counts the token's life down by itself, but does not see the time of day step ahead.
        if (!Instant.now().isBefore(expiry)) {
            return EXPIRED;
        }
        return keyCounts.getAsBoolean() ? null : KEY_WITHDRAWN;
    }
}
