package dev.hawser.server.host.security;

import com.nimbusds.jwt.SignedJWT;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocation.Kind;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.gateway.access.Credential;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a session remembers of its token, in order to notice that it has been withdrawn.
 *
 * @param names its subject, and the other names that it gives its bearer
 * @param id empty if the token has none
 * @param issuedAt in seconds since 1970, and 0 if the token does not say
 * @param checkedAtMicros the time of day at which it was shown
 */
public record CheckedToken(
        List<String> names,
        String id,
        String fingerprint,
        long issuedAt,
        long checkedAtMicros,
        Instant expiry,
        Supplier<@Nullable Problem> keyWithdrawal)
        implements Credential {
    private static final Problem REVOKED = new Problem(Problem.Code.UNAUTHENTICATED, "the token has been revoked");
    private static final Problem TOO_OLD = new Problem(
            Problem.Code.UNAUTHENTICATED,
            "the token has been revoked with all others of its age, as after a restore; get a new one, whose 'iat' says when it was issued");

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
    public long issuedByMicros() {
        // Its own time is rounded down.
        return issuedAt == 0 ? checkedAtMicros : Math.min(TimeUnit.SECONDS.toMicros(issuedAt + 1), checkedAtMicros);
    }

    @Override
    public @Nullable Problem withdrawal(Revocations revocations) {
        List<Revocation> against = revokedBy(revocations);
        if (!against.isEmpty()) {
            return against.get(0).namesAll() ? TOO_OLD : REVOKED;
        }
        // The session counts the token's life down by itself, but does not see the time of day step ahead.
        if (!Instant.now().isBefore(expiry)) {
            return EXPIRED;
        }
        return keyWithdrawal.get();
    }

    @Override
    public List<Revocation> revokedBy(Revocations revocations) {
        if (revocations.all().isEmpty()) {
            return List.of();
        }
        List<Revocation> found = new ArrayList<>(0);
        for (String name : names) {
            addIfAny(revocations.covering(Kind.SUBJECT, name, issuedAt), found);
        }
        addIfAny(revocations.covering(Kind.TOKEN_ID, id, issuedAt), found);
        addIfAny(revocations.covering(Kind.FINGERPRINT, fingerprint, issuedAt), found);
        addIfAny(revocations.coveringAll(fingerprint, issuedAt), found);
        return found;
    }

    private static void addIfAny(@Nullable Revocation revocation, List<Revocation> found) {
        if (revocation != null) {
            found.add(revocation);
        }
    }
}
