package dev.hawser.server.host.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.access.Credential;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import dev.hawser.server.gateway.access.SharedKeys;
import dev.hawser.server.host.config.Roles;
import dev.hawser.server.host.config.SecurityConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class JwtAuthenticatorTest {
    private final ECKey key = newKey();
    private final Path keyFile;
    private Path dataFolder;
    private Roles roles = Roles.NONE;
    private Duration outage = Duration.ofHours(1);
    private @Nullable String issuer = "port";
    private volatile @Nullable Secret secret = new Secret(1, 2);
    private JwtAuthenticator authenticator;

    JwtAuthenticatorTest(@TempDir Path folder) throws IOException, JOSEException {
        dataFolder = folder;
        keyFile = Files.writeString(folder.resolve("keys"), new JWKSet(key).toString());
        authenticator = authenticator(keyFile.toUri());
    }

    @AfterEach
    void close() {
        authenticator.close();
    }

    @Test
    void aGoodTokenGivesItsGrantsUntilItExpires() throws Exception {
        Identity crane = (Identity) check(sign(claims(), key));

        assertThat(crane.may(Right.WRITE, "yard/A")).isTrue();
        assertThat(crane.may(Right.READ, "berth/1")).isFalse();
        assertThat(crane.validForMicros()).isBetween(Micros.ofSeconds(500), Micros.ofSeconds(600));
        assertThat(((Identity) check(sign(claims().jwtID("again"), key))).owner())
                .isEqualTo(crane.owner());
        assertThat(((Identity) check(sign(claims().subject("truck"), key))).owner())
                .isNotEqualTo(crane.owner());
    }

    @Test
    void rolesGiveTheRightsThatTheTableNames() throws Exception {
        var table = Map.of("Planners", List.of(Grant.parse("write:yard/*")), "staff", List.of(Grant.parse("read:*")));
        roles = new Roles(List.of("groups", "scope", "realm_access.roles", "https://port.example/roles"), table);
        authenticator = authenticator(keyFile.toUri());
        Map<String, Object> planners = Map.of(
                "groups",
                List.of("canteen", 7, "Planners"),
                "scope",
                "openid Planners",
                "realm_access",
                Map.of("roles", List.of("Planners")),
                "https://port.example/roles",
                "Planners");

        for (var claim : planners.entrySet()) {
            var token = claims().claim("hawser", null).claim(claim.getKey(), claim.getValue());
            assertThat(((Identity) check(sign(token, key))).grants()).isEqualTo(table.get("Planners"));
        }
        assertThat(((Identity) check(sign(claims().claim("groups", "staff"), key))).grants())
                .containsExactly(Grant.parse("write:yard/*"), Grant.parse("read:*"));
        assertThat(check(sign(claims().claim("hawser", null).claim("groups", "Former Planners"), key)))
                .isEqualTo(Problem.Code.UNAUTHENTICATED);
    }

    @Test
    void anOwnerCannotBeWorkedOutFromTheSubjectAlone() throws Exception {
        String token = sign(claims(), key);
        long owner = ((Identity) check(token)).owner();

        secret = new Secret(1, 3);
        assertThat(((Identity) check(token)).owner()).isNotEqualTo(owner);
        secret = null;
        assertThat(check(token)).isEqualTo(Problem.Code.TRY_ELSEWHERE);
    }

    @Test
    void everyFlawIsRefused() throws Exception {
        Map<String, String> flawed = new LinkedHashMap<>();
        flawed.put("missing", "");
        flawed.put("garbage", "a.b.c");
        flawed.put("unsigned", new PlainJWT(claims().build()).serialize());
        flawed.put("another signer", sign(claims(), newKey()));
        flawed.put(
                "public key as secret",
                sign(
                        claims(),
                        JWSAlgorithm.HS256,
                        new MACSigner(key.toPublicKey().getEncoded())));
        flawed.put("just expired", sign(claims().expirationTime(inSeconds(-1)), key));
        flawed.put("never expires", sign(claims().expirationTime(null), key));
        flawed.put("not yet valid", sign(claims().notBeforeTime(inSeconds(300)), key));
        flawed.put("another audience", sign(claims().audience("mail"), key));
        flawed.put("another issuer", sign(claims().issuer("elsewhere"), key));
        flawed.put("no issuer", sign(claims().issuer(null), key));
        flawed.put("no audience", sign(claims().audience(List.of()), key));
        flawed.put("nobody's", sign(claims().subject(null), key));
        flawed.put("no grants", sign(claims().claim("hawser", null), key));
        flawed.put("wrong grant", sign(claims().claim("hawser", List.of("own:*")), key));

        flawed.forEach((flaw, token) -> assertThat(check(token)).as(flaw).isEqualTo(Problem.Code.UNAUTHENTICATED));
    }

    @Test
    void withoutAnIssuerInTheSettingsATokenMayNameNone() throws Exception {
        issuer = null;
        restartWith(keyFile.toUri());

        assertThat(check(sign(claims().issuer(null), key))).isInstanceOf(Identity.class);
        assertThat(check(sign(claims().issuer("another tenant"), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"preferred_username", "email", "upn", "username", "cognito:username"})
    void aRevocationFindsABearerWhoseSubjectIsOpaque(String claim) throws Exception {
        Identity ann = (Identity) check(sign(claims().subject("69bb0e14").claim(claim, "ann"), key));

        assertThat(ann.name()).isEqualTo("69bb0e14");
        assertThat(ann.credential().withdrawal(ofSubject("ann"))).isNotNull();
        assertThat(ann.credential().withdrawal(ofSubject("69bb0e14"))).isNotNull();
        assertThat(ann.credential().withdrawal(ofSubject("bob"))).isNull();
    }

    @Test
    void claimsAreTakenAsKeycloakWritesThem() throws Exception {
        List<Grant> reading = List.of(Grant.parse("read:*"));
        roles = new Roles(List.of("resource_access.hawser.port.example.roles"), Map.of("staff", reading));
        restartWith(keyFile.toUri());
        var byClient = Map.of("hawser", Map.of(), "hawser.port.example", Map.of("roles", List.of("staff")));

        assertThat(((Identity) check(sign(claims().claim("hawser", "read:*"), key))).grants())
                .isEqualTo(reading);
        assertThat(((Identity) check(sign(claims().claim("hawser", null).claim("resource_access", byClient), key)))
                        .grants())
                .isEqualTo(reading);
    }

    @Test
    void sessionsEndOnceTheSourceOfKeysHasFailedForTooLong() throws Exception {
        outage = Duration.ofSeconds(5);
        restartWith(keyFile.toUri());
        Identity crane = (Identity) check(sign(claims(), key));

        Files.delete(keyFile);
        while (authenticator.canAcceptAnyToken()) {
            Thread.sleep(50);
        }

        assertThat(crane.credential().withdrawal(Revocations.NONE)).isEqualTo(TokenKeys.NO_KEYS);
        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.TRY_ELSEWHERE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"60", "Fri, 31 Dec 2100 23:59:59 GMT", "soon"})
    void aProviderThatLimitsItsRateIsLeftAlone(String retryAfter) throws Exception {
        try (var provider = new StandInProvider(key.toPublicJWK())) {
            var keys = new FetchedKeys(provider.address(), dataFolder, () -> false);
            provider.limit(retryAfter);

            assertThatThrownBy(keys::read).hasMessageContaining("429");
            assertThatThrownBy(keys::read).hasMessageContaining("wait");
            assertThat(provider.requestCount()).isEqualTo(1);
        }
    }

    private static Revocations ofSubject(String name) {
        return new Revocations(
                List.of(new Revocation(Revocation.Kind.SUBJECT, name, Revocation.FOREVER, Revocation.FOREVER)));
    }

    @Test
    void aTokenThatCouldNotBeInAHelloIsNotEvenParsed() throws Exception {
        assertThat(check(sign(claims().claim("padding", "x".repeat(11_000)), key)))
                .isInstanceOf(Identity.class);
        assertThat(check(sign(claims().claim("padding", "x".repeat(13_000)), key)))
                .isEqualTo(Problem.Code.UNAUTHENTICATED);
    }

    @Test
    void aFullQueueOfRenewalsHoldsUpNoHello() throws Exception {
        String token = sign(claims(), key);
        var mayGoOn = new CompletableFuture<Void>();
        var refused = new CompletableFuture<Problem>();
        var stalling = new Authenticator.Answer() {
            @Override
            public void accept(Identity identity) {
                mayGoOn.join();
            }

            @Override
            public void reject(Problem problem) {
                refused.complete(problem);
            }
        };
        try {
            while (!refused.isDone()) {
                authenticator.renew(token, stalling);
            }

            assertThat(refused.join().code()).isEqualTo(Problem.Code.TRY_ELSEWHERE);
            assertThat(check(token)).isInstanceOf(Identity.class);
        } finally {
            authenticator.close();
            mayGoOn.complete(null);
        }
    }

    /** Some JDKs overflow their stack on the second token's certificate. */
    @Test
    void aKeyInsideATokenIsNotEvenParsed() throws Exception {
        var header = new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID());
        var token = new SignedJWT(header.jwk(key.toPublicJWK()).build(), claims().build());
        token.sign(new ECDSASigner(key));
        assertThat(check(token.serialize())).isEqualTo(Problem.Code.UNAUTHENTICATED);

        byte[] nested = HexFormat.of().parseHex("3080".repeat(4_400));
        String hostile = """
                {"alg":"ES256","jwk":{"kty":"oct","k":"AA","x5c":["%s"]}}""".formatted(Base64.getEncoder().encodeToString(nested));
        assertThat(check(Base64URL.encode(hostile) + ".e30.AAAA")).isEqualTo(Problem.Code.UNAUTHENTICATED);
    }

    @Test
    void aKeyThatIsReplacedInItsFileStopsCountingWhateverItsForm() throws Exception {
        writePem(key);
        authenticator = authenticator(keyFile.toUri());
        assertThat(check(sign(claims(), key))).isInstanceOf(Identity.class);

        ECKey second = newKey();
        Files.writeString(keyFile, new JWKSet(second).toString());
        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
        assertThat(check(sign(claims(), second))).isInstanceOf(Identity.class);

        ECKey third = newKey();
        writePem(third);
        assertThat(check(sign(claims(), second))).isEqualTo(Problem.Code.UNAUTHENTICATED);
        Files.writeString(keyFile, "{ half written");
        assertThat(check(sign(claims(), third))).isInstanceOf(Identity.class);
    }

    @Test
    void aPublicKeyInPemServesToo() throws Exception {
        var rsa = new RSAKeyGenerator(2048).generate();
        String encoded =
                Base64.getMimeEncoder().encodeToString(rsa.toPublicKey().getEncoded());
        Files.writeString(keyFile, "-----BEGIN PUBLIC KEY-----\n" + encoded + "\n-----END PUBLIC KEY-----\n");
        authenticator = authenticator(keyFile.toUri());

        assertThat(check(sign(claims(), JWSAlgorithm.RS256, new RSASSASigner(rsa))))
                .isInstanceOf(Identity.class);
        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
    }

    @Test
    void aNewKeyAtTheAddressIsPickedUpAndOutlastsAnOutage() throws Exception {
        var http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        http.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            Files.copy(keyFile, exchange.getResponseBody());
            exchange.close();
        });
        http.start();
        URI address = URI.create("http://127.0.0.1:" + http.getAddress().getPort() + "/keys");
        authenticator = authenticator(address);
        Identity early = (Identity) check(sign(claims(), key));
        assertThat(early.credential().withdrawal(Revocations.NONE)).isNull();

        ECKey next = newKey();
        Files.writeString(keyFile, new JWKSet(next).toString());
        assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
        assertThat(early.credential().withdrawal(Revocations.NONE)).isNotNull();

        http.stop(0);
        assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);

        // A restart keeps the last keys, but only for the address that gave them.
        authenticator = authenticator(address);
        assertThat(check(sign(claims(), next))).isEqualTo(Problem.Code.TRY_ELSEWHERE);
        Objects.requireNonNull(authenticator.sharedKeys()).onOthersHeard();
        assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
        authenticator = authenticator(address.resolve("other"));
        Objects.requireNonNull(authenticator.sharedKeys()).onOthersHeard();
        assertThat(check(sign(claims(), next))).isEqualTo(Problem.Code.TRY_ELSEWHERE);

        dataFolder = Files.createDirectory(dataFolder.resolve("empty"));
        authenticator = authenticator(address);
        SharedKeys shared = Objects.requireNonNull(authenticator.sharedKeys());
        shared.onOthersHeard();
        for (int attempt = 0; attempt < 4; attempt++) {
            assertThat(check(sign(claims(), next))).isEqualTo(Problem.Code.TRY_ELSEWHERE);
        }

        // Another gateway's keys count if they are from the same address, and newer.
        String older = new JWKSet(key).toString();
        shared.offer(new SharedKeys.Fetched(address.toString(), new JWKSet(next).toString(), 600_000_000, false));
        shared.offer(new SharedKeys.Fetched(address.toString(), older, 1_200_000_000, false));
        shared.offer(new SharedKeys.Fetched(address.resolve("other").toString(), older, 0, false));
        assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"kty\":\"EC\",\"crv\":\"BP-256\",\"use\":\"enc\",\"x\":\"AA\",\"y\":\"AA\"}",
                "{\"kty\":\"RSA\",\"use\":\"sig\",\"key_ops\":[\"encrypt\"],\"n\":\"AQAB\",\"e\":\"AQAB\"}",
                "{\"kty\":\"RSA\"}",
                "7",
                "null"
            })
    void aKeyThatCannotBeUsedIsSkipped(String odd) throws Exception {
        ECKey next = newKey();
        Files.writeString(keyFile, "{\"keys\":[" + odd + "," + next.toPublicJWK() + "]}");
        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
        assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);

        try (var provider = new StandInProvider(odd, next.toPublicJWK())) {
            restartWith(provider.address());
            assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
        }
    }

    @Test
    void aGatewayWithoutClientsHearsOfAWithdrawnKey() throws Exception {
        ECKey next = newKey();
        try (var provider = new StandInProvider(key.toPublicJWK())) {
            restartWith(provider.address());
            assertThat(check(sign(claims(), key))).isInstanceOf(Identity.class);
            restartWith(provider.address());

            provider.publish(next.toPublicJWK());
            assertThat(provider.isFetched()).isTrue();
        }

        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
        assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
    }

    @Test
    void tokensOfUnknownKeysHoldUpNoOthersWhileTheProviderIsSilent() throws Exception {
        try (var provider = new StandInProvider(key.toPublicJWK())) {
            restartWith(provider.address());
            String good = sign(claims(), key);
            String unknown = sign(claims(), newKey());
            assertThat(check(good)).isInstanceOf(Identity.class);

            provider.fallSilent();
            List<CompletableFuture<Object>> waiting =
                    Stream.generate(() -> begin(unknown)).limit(8).toList();

            assertThat(check(good)).isInstanceOf(Identity.class);
            // If the two threads waited for fetches, all but one of those would have had to end first.
            assertThat(waiting).filteredOn(answer -> !answer.isDone()).hasSizeGreaterThan(1);
        }
    }

    @Test
    void onceAFetchHasTimedOutNoTokenWaitsForTheNext() throws Exception {
        JWSHeader unknown =
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID("unknown").build();
        try (var provider = new StandInProvider(key.toPublicJWK());
                var keys = new TokenKeys(provider.address(), outage, dataFolder, () -> false)) {
            provider.fallSilent();
            while (!keys.problem().contains("timed out")) {
                Thread.sleep(50);
            }
            keys.nextFetch().join();
            assertThat(keys.needsFetch(unknown)).isFalse();

            provider.publish(key.toPublicJWK());
            while (!keys.needsFetch(unknown)) {
                Thread.sleep(50);
            }
        }
    }

    @Test
    void anAnswerThatWasLongOnItsWayRevivesNoKeyThatAnotherGatewaySawGoMeanwhile() throws Exception {
        ECKey next = newKey();
        try (var provider = new StandInProvider(key.toPublicJWK(), next.toPublicJWK())) {
            restartWith(provider.address());
            assertThat(check(sign(claims(), key))).isInstanceOf(Identity.class);
            SharedKeys shared = Objects.requireNonNull(authenticator.sharedKeys());
            var newer = new SharedKeys.Fetched(provider.address().toString(), new JWKSet(next).toString(), 0, false);
            var answers = new Semaphore(0);

            provider.beforeEachAnswer(() -> {
                if (answers.availablePermits() == 0) {
                    shared.offer(newer);
                } else {
                    provider.limit("60");
                }
                answers.release();
            });
            answers.acquire(2);

            assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
            assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
        }
    }

    @Test
    void aGatewayWithoutKeysSaysSo() throws Exception {
        assertThat(authenticator.canAcceptAnyToken()).isTrue();

        Files.writeString(keyFile, "{\"keys\":[7]}");

        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
        assertThat(authenticator.canAcceptAnyToken()).isFalse();
        assertThat(authenticator.problem()).contains("no usable key");
    }

    @Test
    void aTokenExpiresByTheTimeOfDayAfterItsCheckToo() throws Exception {
        Instant expiry = Instant.now().plusSeconds(600).truncatedTo(ChronoUnit.SECONDS);
        var crane =
                (CheckedToken) ((Identity) check(sign(claims().expirationTime(Date.from(expiry)), key))).credential();
        var later = new CheckedToken(
                crane.names(),
                crane.id(),
                crane.fingerprint(),
                crane.issuedAt(),
                crane.checkedAtMicros(),
                expiry.minusSeconds(600),
                crane.keyWithdrawal());

        assertThat(crane.expiry()).isEqualTo(expiry);
        assertThat(crane.withdrawal(Revocations.NONE)).isNull();
        assertThat(later.withdrawal(Revocations.NONE)).isEqualTo(Credential.EXPIRED);
    }

    @Test
    void headersAreTakenAsProvidersWriteThem() throws Exception {
        var header = new JWSHeader.Builder(JWSAlgorithm.ES256)
                .keyID(key.getKeyID())
                .type(new JOSEObjectType("application/jwt"))
                .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]));
        var token = new SignedJWT(header.build(), claims().build());
        token.sign(new ECDSASigner(key));

        assertThat(check(token.serialize())).isInstanceOf(Identity.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 7_200, 1_000_000_000})
    void keysThatSeemSavedInTheFutureLoseToAWithdrawal(int seconds) throws Exception {
        assertThatAWithdrawalHoldsWithKeysSavedAt(Instant.now().plusSeconds(seconds));
    }

    @Test
    void soDoThoseThatOnlySeemYoungerThanTheyAre() throws Exception {
        assertThatAWithdrawalHoldsWithKeysSavedAt(Instant.now());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWithdrawalOutlastsARestartAndBeatsKeysThatSeemYounger(boolean areSaved) throws Exception {
        ECKey next = newKey();
        URI address;
        try (var provider = new StandInProvider(key.toPublicJWK())) {
            address = provider.address();
            restartWith(address);
            assertThat(check(sign(claims(), key))).isInstanceOf(Identity.class);
            provider.publish(next.toPublicJWK());
            assertThat(provider.isFetched()).isTrue();
        }
        restartWith(address);
        SharedKeys shared = Objects.requireNonNull(authenticator.sharedKeys());

        shared.offer(new SharedKeys.Fetched(
                address.toString(), new JWKSet(key).toString(), areSaved ? 0 : 600_000_000, areSaved));
        shared.onOthersHeard();

        assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
        assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
    }

    /** The key was withdrawn after it was saved, and another gateway saw that ten minutes ago. */
    private void assertThatAWithdrawalHoldsWithKeysSavedAt(Instant time) throws Exception {
        var http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        http.start();
        try {
            String address = "http://127.0.0.1:" + http.getAddress().getPort() + "/missing";
            Files.write(
                    dataFolder.resolve("fetched-token-keys"),
                    List.of(address, time.toString(), new JWKSet(key).toString()));
            restartWith(URI.create(address));
            SharedKeys shared = Objects.requireNonNull(authenticator.sharedKeys());
            SharedKeys.Fetched passedOn = shared.latest();
            ECKey next = newKey();

            shared.offer(new SharedKeys.Fetched(address, new JWKSet(next).toString(), 600_000_000, false));
            shared.onOthersHeard();

            assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
            assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);

            dataFolder = Files.createDirectory(dataFolder.resolve("other"));
            restartWith(URI.create(address));
            SharedKeys other = Objects.requireNonNull(authenticator.sharedKeys());
            other.offer(new SharedKeys.Fetched(address, new JWKSet(next).toString(), 600_000_000, false));
            other.offer(Objects.requireNonNull(passedOn));
            other.onOthersHeard();

            assertThat(check(sign(claims(), key))).isEqualTo(Problem.Code.UNAUTHENTICATED);
            assertThat(check(sign(claims(), next))).isInstanceOf(Identity.class);
        } finally {
            http.stop(0);
        }
    }

    private void restartWith(URI keys) {
        authenticator.close();
        authenticator = authenticator(keys);
    }

    private void writePem(ECKey signer) throws IOException, JOSEException {
        String encoded =
                Base64.getMimeEncoder().encodeToString(signer.toPublicKey().getEncoded());
        Files.writeString(keyFile, "-----BEGIN PUBLIC KEY-----\n" + encoded + "\n-----END PUBLIC KEY-----\n");
    }

    private Object check(String token) {
        return begin(token).join();
    }

    private CompletableFuture<Object> begin(String token) {
        var result = new CompletableFuture<Object>();
        authenticator.authenticate(token, new Authenticator.Answer() {
            @Override
            public void accept(Identity identity) {
                result.complete(identity);
            }

            @Override
            public void reject(Problem problem) {
                result.complete(problem.code());
            }
        });
        return result;
    }

    private JwtAuthenticator authenticator(URI keys) {
        Path unused = Path.of("");
        return new JwtAuthenticator(
                new SecurityConfig(unused, unused, unused, keys, outage, issuer, "hawser", roles),
                dataFolder,
                () -> secret);
    }

    private static JWTClaimsSet.Builder claims() {
        return new JWTClaimsSet.Builder()
                .subject("crane")
                .issuer("port")
                .audience("hawser")
                .expirationTime(inSeconds(600))
                .claim("hawser", List.of("write:yard/*"));
    }

    private static Date inSeconds(int seconds) {
        return Date.from(Instant.now().plusSeconds(seconds));
    }

    private static ECKey newKey() throws JOSEException {
        return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
    }

    private static String sign(JWTClaimsSet.Builder claims, ECKey signer) throws JOSEException {
        var header = new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(signer.getKeyID());
        var token = new SignedJWT(header.build(), claims.build());
        token.sign(new ECDSASigner(signer));
        return token.serialize();
    }

    private static String sign(JWTClaimsSet.Builder claims, JWSAlgorithm algorithm, JWSSigner signer)
            throws JOSEException {
        var token = new SignedJWT(new JWSHeader(algorithm), claims.build());
        token.sign(signer);
        return token.serialize();
    }
}
