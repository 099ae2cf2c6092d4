package dev.hawser.server.host.security;

import com.nimbusds.jwt.JWTClaimsSet;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** What a token's claims mean to Hawser. */
public final class TokenClaims {
    /** The claim that lists the grants, each a right and a pattern, such as {@code write:yard/*}. */
    public static final String GRANTS = "hawser";

    private TokenClaims() {}

    /** Parses a grant, or throws {@link IllegalArgumentException}. */
    public static Grant parseGrant(String text) {
        if (text == null || !text.matches("(read|write|admin):.+")) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not a grant: write read:, write: or admin: and a pattern, as in write:yard/*");
        }
        int colon = text.indexOf(':');
        return new Grant(Right.valueOf(text.substring(0, colon).toUpperCase(Locale.ROOT)), text.substring(colon + 1));
    }

    /** Reads the claims of a token whose signature, audience and issuer have been checked. */
    static Identity identity(JWTClaimsSet claims, Instant now, Secret secret) throws ParseException {
        long validForMicros =
                Micros.of(Duration.between(now, claims.getExpirationTime().toInstant()));
        if (validForMicros <= 0) {
            throw new IllegalArgumentException("Expired JWT");
        }
        String subject = claims.getSubject();
        List<String> grants = claims.getStringListClaim(GRANTS);
        if (subject == null || grants == null) {
            throw new IllegalArgumentException("it needs the claims 'sub' and '" + GRANTS + "'");
        }
        return new Identity(
                subject,
                secret.ownerOf(subject),
                validForMicros,
                grants.stream().map(TokenClaims::parseGrant).toList());
    }
}
