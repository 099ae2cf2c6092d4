package dev.hawser.server.host.security;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.host.config.Roles;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a token's claims mean to Hawser. */
public final class TokenClaims {
    /** The claim that lists the grants, each a right and a pattern, such as {@code write:yard/*}. */
    public static final String GRANTS = "hawser";

    /**
     * The claims by which a revocation finds a token. Most providers' {@code sub} is an opaque id, and operators know people by these others.
     * Some of those can be chosen by their bearers, so they serve only to refuse.
     */
    public static final List<String> NAMES =
            List.of("sub", "preferred_username", "email", "upn", "username", "cognito:username");

    private TokenClaims() {}

    /** Reads the claims of a token whose signature, audience and issuer have been checked. */
    static Identity identity(SignedJWT token, Supplier<@Nullable Problem> keyWithdrawal, Roles roles, Secret secret)
            throws ParseException {
        JWTClaimsSet claims = token.getJWTClaimsSet();
        Instant expiry = claims.getExpirationTime().toInstant();
        long validForMicros = Micros.of(Duration.between(Instant.now(), expiry));
        if (validForMicros <= 0) {
            throw new IllegalArgumentException("Expired JWT");
        }
        String subject = claims.getSubject();
        if (subject == null) {
            throw new IllegalArgumentException("it needs the claim 'sub'");
        }
        List<String> own =
                claims.getClaim(GRANTS) instanceof String one ? List.of(one) : claims.getStringListClaim(GRANTS);
        List<Grant> ofRoles = roles.grantsOf(claims.getClaims());
        if (own == null && ofRoles.isEmpty()) {
            throw new IllegalArgumentException(
                    "it needs the claim '%s', or in '%s' a role that the servers' [security.roles] names"
                            .formatted(GRANTS, String.join("' or '", roles.claims())));
        }
        Stream<Grant> direct = Stream.ofNullable(own).flatMap(List::stream).map(Grant::parse);
        return new Identity(
                subject,
                secret.ownerOf(subject),
                validForMicros,
                Stream.concat(direct, ofRoles.stream()).distinct().toList(),
                credentialOf(token, expiry, keyWithdrawal));
    }

    /** Tells whether a cluster with these revocations would refuse the token. It checks nothing else. */
    public static boolean isRevoked(SignedJWT token, Revocations revocations) throws ParseException {
        return !credentialOf(token, Instant.MAX, () -> null)
                .revokedBy(revocations)
                .isEmpty();
    }

    private static CheckedToken credentialOf(SignedJWT token, Instant expiry, Supplier<@Nullable Problem> keyWithdrawal)
            throws ParseException {
        JWTClaimsSet claims = token.getJWTClaimsSet();
        return new CheckedToken(
                NAMES.stream()
                        .map(claims::getClaim)
                        .filter(String.class::isInstance)
                        .map(String.class::cast)
                        .distinct()
                        .toList(),
                Objects.toString(claims.getJWTID(), ""),
                CheckedToken.fingerprintOf(token),
                claims.getIssueTime() == null
                        ? 0
                        : claims.getIssueTime().toInstant().getEpochSecond(),
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                expiry,
                keyWithdrawal);
    }
}
