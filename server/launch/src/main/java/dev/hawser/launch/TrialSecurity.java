package dev.hawser.launch;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.hawser.kernel.bytes.SavedText;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.host.security.TokenClaims;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder of certificates and keys for trying security out: an authority, a servers' certificate, a token signer. */
public record TrialSecurity(Path folder) {
    /** The grant that allows everything. */
    public static final String ADMIN = "admin:*";

    private static final Duration ADMIN_TOKEN_LIFE = Duration.ofDays(30);

    /** Fills a folder, with a certificate that is good for loopback and for the given host names and addresses. */
    public static TrialSecurity create(Path folder, List<String> hosts) {
        return create(folder, hosts, drawAudience());
    }

    /** Returns an audience that no other cluster has, so that none takes this one's tokens though it has the key. */
    public static String drawAudience() {
        return "hawser-%016x".formatted(new SecureRandom().nextLong());
    }

    /** Does the same for a cluster that has an audience. */
    public static TrialSecurity create(Path folder, List<String> hosts, String audience) {
        if (audience.isBlank() || !audience.equals(audience.strip())) {
            throw new IllegalArgumentException("An audience cannot be empty, or begin or end with a space.");
        }
        var trial = new TrialSecurity(folder.toAbsolutePath());
        if (Files.exists(trial.authority())) {
            throw new IllegalArgumentException(
                    folder + " already holds certificates. Use them, or name another folder.");
        }
        try {
            Files.createDirectories(folder);
            var authority = new TrialAuthority();
            authority.writeCertificate(trial.authority());
            authority.issue("server", hosts, true, folder);
            ECKey signer =
                    new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
            TrialAuthority.writeSecret(trial.signerFile(), signer.toJSONString());
            Files.writeString(trial.tokenKeys(), new JWKSet(signer.toPublicJWK()).toString());
            Files.writeString(trial.audienceFile(), audience);
            TrialAuthority.writeSecret(trial.adminTokenFile(), trial.token("admin", ADMIN_TOKEN_LIFE, ADMIN));
            return trial;
        } catch (IOException | GeneralSecurityException | JOSEException failure) {
            throw new IllegalStateException("Cannot make certificates in " + folder + ": " + failure, failure);
        }
    }

    /** Returns the PEM file that clients trust. */
    public Path authority() {
        return folder.resolve("authority.pem");
    }

    /** Returns the JWKS file with which servers check tokens. */
    public Path tokenKeys() {
        return folder.resolve("token-keys.json");
    }

    public Path adminTokenFile() {
        return folder.resolve("admin.token");
    }

    /** Returns the settings that secure a server with these files. */
    public Map<String, String> serverSettings() {
        return new TreeMap<>(Map.of(
                "security.certificate", folder.resolve("server.pem").toString(),
                "security.key", folder.resolve("server.key").toString(),
                "security.authority", authority().toString(),
                "security.token-key", tokenKeys().toString(),
                "security.token-audience", audience()));
    }

    /** Returns what its tokens' {@code aud} holds. The folders of releases up to 0.5.0 have no file for that. */
    public String audience() {
        try {
            return Files.exists(audienceFile())
                    ? SavedText.decode(Files.readAllBytes(audienceFile())).strip()
                    : "hawser";
        } catch (IOException failure) {
            throw new UncheckedIOException("Cannot read " + audienceFile() + ": " + failure, failure);
        }
    }

    /** Signs a token. A grant is a right and a pattern of share names, such as {@code write:yard/*}. */
    public String token(String subject, Duration life, String... grants) {
        return tokenFrom(null, subject, life, grants);
    }

    /** Does the same for servers that have a {@code token-issuer}. */
    public String tokenFrom(@Nullable String issuer, String subject, Duration life, String... grants) {
        Stream.of(grants).forEach(Grant::parse);
        try {
            ECKey signer = ECKey.parse(Files.readString(signerFile()));
            var claims = new JWTClaimsSet.Builder()
                    .issuer(issuer)
                    .subject(subject)
                    .audience(audience())
                    .issueTime(Date.from(Instant.now()))
                    .jwtID(UUID.randomUUID().toString())
                    .expirationTime(Date.from(Instant.now().plus(life)))
                    .claim(TokenClaims.GRANTS, List.of(grants))
                    .build();
            var token = new SignedJWT(
                    new JWSHeader.Builder(JWSAlgorithm.ES256)
                            .keyID(signer.getKeyID())
                            .build(),
                    claims);
            token.sign(new ECDSASigner(signer));
            return token.serialize();
        } catch (IOException | ParseException | JOSEException failure) {
            throw new IllegalStateException(
                    "Cannot sign with " + signerFile() + ", which 'hawser security init' makes: " + failure, failure);
        }
    }

    private Path audienceFile() {
        return folder.resolve("token-audience");
    }

    private Path signerFile() {
        return folder.resolve("token-signer.json");
    }
}
