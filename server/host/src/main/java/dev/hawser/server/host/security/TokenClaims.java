package dev.hawser.server.host.security;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.host.config.Roles;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** What a token's claims mean to Hawser. */
public final class TokenClaims {
    /** The claim that lists the grants, each a right and a pattern, such as {@code write:yard/*}. */
    public static final String GRANTS = "hawser";

    private TokenClaims() {}

    /** Reads the claims of a token whose signature, audience and issuer have been checked. */
    static Identity identity(SignedJWT token, BooleanSupplier keyCounts, Roles roles, Secret secret)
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
        List<String> own = claims.getStringListClaim(GRANTS);
        List<Grant> ofRoles = roles.grantsOf(claims.getClaims());
        if (own == null && ofRoles.isEmpty()) {
            throw new IllegalArgumentException(
                    "it needs the claim '%s', or in '%s' a role that the servers' [security.roles] names"
                            .formatted(GRANTS, String.join("' or '", roles.claims())));
        }
        var credential = new CheckedToken(
                subject,
                Objects.toString(claims.getJWTID(), ""),
                CheckedToken.fingerprintOf(token),
                claims.getIssueTime() == null
                        ? 0
                        : claims.getIssueTime().toInstant().getEpochSecond(),
                expiry,
                keyCounts);
        Stream<Grant> direct = Stream.ofNullable(own).flatMap(List::stream).map(Grant::parse);
        return new Identity(
                subject,
                secret.ownerOf(subject),
                validForMicros,
                Stream.concat(direct, ofRoles.stream()).distinct().toList(),
                credential);
    }
}
