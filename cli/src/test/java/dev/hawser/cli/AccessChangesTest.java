package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jwt.SignedJWT;
import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.net.Tls;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tokens, signing keys and certificates change while a server runs. */
@Timeout(120)
class AccessChangesTest {
    private final TestCluster cluster = TestCluster.start(ClusterPlan.servers(1).secured());
    private final TrialSecurity security = cluster.folder().security().orElseThrow();
    private Path authority = security.authority();
    private String addresses = cluster.addresses();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aRevokedSubjectStaysOutUntilItsLaterTokensAreLetIn() {
        String old = tokenOf("ann");
        try (Hawser ann = connect(old);
                Hawser bob = connect(tokenOf("bob"))) {
            Ran misspelt = operator("revoke", "--subject", "anne");
            assertThat(misspelt.exitStatus()).isEqualTo(3);
            assertThat(misspelt.output()).contains("has ended no session").doesNotContain("Revoked");
            assertThat(operator("revoke", "--subject", "ann").succeeded()).contains("Sessions ended: 1, ", "'ann'");
            await(() -> ann.state() != ConnectionState.CONNECTED);
            bob.create("yard");
        }
        cluster.restartServer(1);
        cluster.awaitReady();
        assertThatThrownBy(() -> connect(tokenOf("ann"))).hasMessageContaining("revoked");

        operator("revoke", "--subject", "ann", "--issued-before", "now").succeeded();
        operator("revoke", "--subject", "ann", "--issued-before", "2020-01-01T00:00:00Z")
                .succeeded();
        long revokedAt = Instant.now().getEpochSecond();
        await(() -> Instant.now().getEpochSecond() > revokedAt);
        connect(tokenOf("ann")).close();
        assertThatThrownBy(() -> connect(old)).hasMessageContaining("revoked");
        assertThat(operator("revoke", "--list").succeeded())
                .contains("subject 'ann', if issued until")
                .hasLineCount(2);
    }

    @Test
    void aRevokedTokenLeavesItsSubjectsOthersAlone(@TempDir Path folder) throws IOException {
        String stolen = tokenOf("ann");
        try (Hawser thief = connect(stolen);
                Hawser ann = connect(tokenOf("ann"))) {
            Path file = Files.writeString(folder.resolve("token"), stolen + "\r\n", StandardCharsets.UTF_16);
            operator("revoke", "--token", file).succeeded();

            await(() -> thief.state() != ConnectionState.CONNECTED);
            assertThatThrownBy(() -> connect(stolen)).hasMessageContaining("revoked");
            ann.create("yard");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreRefusesATokenThatWasRevokedAfterTheBackup(boolean keepsTokens, @TempDir Path folder)
            throws IOException {
        String stolen = tokenOf("ann");
        long issuedAt = Instant.now().getEpochSecond();
        try (Hawser ann = connect(stolen)) {
            ann.create("yard");
        }
        operator("backup", folder.resolve("backup")).succeeded();
        operator("revoke", "--token", Files.writeString(folder.resolve("token"), stolen))
                .succeeded();
        await(() -> Instant.now().getEpochSecond() > issuedAt);
        ClusterPlan plan = ClusterPlan.servers(1).forRestore();
        for (var setting : security.serverSettings().entrySet()) {
            plan = plan.setting(setting.getKey(), setting.getValue());
        }

        try (TestCluster restored = TestCluster.start(plan)) {
            addresses = restored.addresses();
            operator("restore", folder.resolve("backup"), "--keep-tokens=" + keepsTokens)
                    .succeeded();

            connect(tokenOf("ann")).close();
            if (!keepsTokens) {
                assertThatThrownBy(() -> connect(stolen)).hasMessageContaining("as after a restore");
                operator("revoke", "--all", "--issued-before", "never").succeeded();
            }
            connect(stolen).close();
        }
    }

    @Test
    void aRestoreThatWouldLockItsOperatorOutIsRefusedAndLeftToAnother(@TempDir Path folder) throws IOException {
        assertThat(operator("revoke", "--subject", "ann").exitStatus()).isEqualTo(3);
        Path backup = folder.resolve("backup");
        operator("backup", backup).succeeded();
        Path ann = Files.writeString(folder.resolve("token"), security.token("ann", Duration.ofHours(1), "admin:*"));
        ClusterPlan plan = ClusterPlan.servers(1).forRestore();
        for (var setting : security.serverSettings().entrySet()) {
            plan = plan.setting(setting.getKey(), setting.getValue());
        }

        try (TestCluster restored = TestCluster.start(plan)) {
            addresses = restored.addresses();
            assertThat(hawser("restore", backup, "-c", addresses, "--trust", authority, "--token-file", ann)
                            .failed())
                    .contains("The backup revokes your token");

            operator("restore", backup, "--keep-tokens").succeeded();
            assertThatThrownBy(() -> connect(tokenOf("ann"))).hasMessageContaining("revoked");
        }
    }

    @Test
    void revokingAllTokensSparesTheOperatorsAndCannotReachIntoTheFuture() {
        try (Hawser ann = connect(tokenOf("ann"))) {
            assertThat(operator("revoke", "--all", "--issued-before", "2999-01-01T00:00:00Z")
                            .failed())
                    .contains("future");
            ann.create("yard");

            assertThat(operator("revoke", "--all").succeeded()).contains("Sessions ended: 1, ", "'ann'");
            assertThat(operator("revoke", "--list").succeeded()).contains("all tokens but");
        }
    }

    @Test
    void revokingAllTokensOfAnEarlierTimeLetsNoneBackIn() {
        String stolen = tokenOf("ann");
        operator("revoke", "--all").succeeded();

        operator("revoke", "--all", "--issued-before", "2020-01-01T00:00:00Z").succeeded();

        assertThatThrownBy(() -> connect(stolen)).hasMessageContaining("revoked");
    }

    @Test
    void norDoesItLockOutTheOperatorWhomTheLastOrderSpared(@TempDir Path folder) throws IOException {
        operator("revoke", "--all").succeeded();
        long revokedAt = Instant.now().getEpochSecond();
        await(() -> Instant.now().getEpochSecond() > revokedAt);
        Path other = Files.writeString(folder.resolve("token"), security.token("job", Duration.ofHours(1), "admin:*"));

        Ran earlier = hawser(
                "revoke",
                "--all",
                "--issued-before",
                "2020-01-01T00:00:00Z",
                "-c",
                addresses,
                "--trust",
                authority,
                "--token-file",
                other);

        assertThat(earlier.failed()).contains("nothing was changed");
        operator("revoke", "--list").succeeded();
    }

    @Test
    void aSubjectThatIsRevokedAgainBeforeTheRestoreIsNeverServed(@TempDir Path folder) {
        try (TestCluster restored = loseTheSiteAfterRevokingAnn(folder)) {
            addresses = restored.addresses();
            assertThat(operator("revoke", "--subject", "ann").exitStatus()).isEqualTo(3);
            operator("restore", folder.resolve("backup")).succeeded();

            assertThatThrownBy(() -> connect(tokenOf("ann"))).hasMessageContaining("revoked");
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-restore-serves-tokens-revoked-after-the-backup.md",
            withExceptions = AssertionError.class)
    void aSubjectThatWasRevokedAfterTheBackupGetsNoNewTokenIn(@TempDir Path folder) {
        try (TestCluster restored = loseTheSiteAfterRevokingAnn(folder)) {
            addresses = restored.addresses();
            operator("restore", folder.resolve("backup")).succeeded();

            assertThatThrownBy(() -> connect(tokenOf("ann"))).hasMessageContaining("revoked");
        }
    }

    private TestCluster loseTheSiteAfterRevokingAnn(Path folder) {
        operator("backup", folder.resolve("backup")).succeeded();
        assertThat(operator("revoke", "--subject", "ann").output()).contains("is recorded");
        ClusterPlan plan = ClusterPlan.servers(1).forRestore();
        security.serverSettings().forEach(plan::setting);
        return TestCluster.start(plan);
    }

    @Test
    void anOperatorWhoRevokesTheirOwnTokenIsToldWhatHasHappened(@TempDir Path folder) throws IOException {
        String token = security.token("ann", Duration.ofHours(1), "admin:*");
        Path own = Files.writeString(folder.resolve("token"), token);

        assertThat(hawser("revoke", "--token", own, "-c", addresses, "--trust", authority, "--token-file", own)
                        .failed())
                .contains("has taken effect", "another admin's token");

        assertThatThrownBy(() -> connect(token)).hasMessageContaining("revoked");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeptConnectionOfHttpIsRefusedAsSoonAsItsTokenHasEnded(boolean isRevoked) throws Exception {
        HttpClient http = HttpClient.newBuilder()
                .sslContext(Tls.trusting(authority))
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        cluster.connect().create("yard");
        Duration life = isRevoked ? Duration.ofHours(1) : Duration.ofSeconds(3);
        String token = security.token("ann", life, "read:*");
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("https://" + addresses + "/v1/entries?share=yard&collection=slots"))
                .header("Authorization", "Bearer " + token)
                .build();
        // On a starved machine the short token may have expired already.
        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                .isIn(200, isRevoked ? 200 : 401);

        if (isRevoked) {
            operator("revoke", "--subject", "ann").succeeded();
        } else {
            Instant expiry =
                    SignedJWT.parse(token).getJWTClaimsSet().getExpirationTime().toInstant();
            await(() -> Instant.now().isAfter(expiry));
        }

        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                .isEqualTo(401);
    }

    @Test
    void aTokenOfAnotherTrialIsRefusedThoughItsKeyIsShared(@TempDir Path folder) throws IOException {
        hawser("security", "init", "--folder", folder).succeeded();
        var other = new TrialSecurity(folder);
        Files.copy(
                security.folder().resolve("token-signer.json"),
                folder.resolve("token-signer.json"),
                StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> connect(other.token("ann", Duration.ofHours(1), "read:*")))
                .hasMessageContaining("token-audience");
    }

    @Test
    void aTrialsTokenCanNameAnIssuer() {
        String token = hawser("security", "token", "--folder", security.folder(), "--issuer", "port", "ann", "read:*")
                .succeeded()
                .strip();

        assertThatThrownBy(() -> connect(token)).hasMessageContaining("token-issuer");
    }

    @Test
    void withdrawingAKeyEndsTheSessionsThatItSignedFor(@TempDir Path folder) throws IOException {
        var next = TrialSecurity.create(folder, List.of(), security.audience());
        try (Hawser ann = connect(tokenOf("ann"))) {
            replace("token-keys.json", next);

            await(() -> ann.state() != ConnectionState.CONNECTED);
            assertThatThrownBy(() -> connect(tokenOf("ann"))).hasMessageContaining("signature");
            connect(next.token("ann", Duration.ofHours(1), "read:*")).close();
        }
    }

    @Test
    void aCertificateIsTakenOnceAllItsFilesFit(@TempDir Path folder) throws IOException {
        var next = TrialSecurity.create(folder.resolve("next"), List.of());
        authority = Files.copy(authority, folder.resolve("old.pem"));
        try (Hawser ann = connect(tokenOf("ann"))) {
            replace("authority.pem", next);
            replace("server.pem", next);
            await(() -> operator("status").output().contains("the key does not match the certificate"));

            replace("server.key", next);
            authority = next.authority();
            await(() -> operator("status", "--timeout", 1).exitStatus() == 0);
            assertThat(ann.create("yard").name()).isEqualTo("yard");
        }
    }

    private void replace(String file, TrialSecurity from) throws IOException {
        Files.copy(from.folder().resolve(file), security.folder().resolve(file), StandardCopyOption.REPLACE_EXISTING);
    }

    private String tokenOf(String subject) {
        return security.token(subject, Duration.ofHours(1), "write:*");
    }

    private Hawser connect(String token) {
        return Hawser.builder(addresses).trust(authority).token(() -> token).connect();
    }

    private Ran operator(Object... arguments) {
        Stream<Object> access =
                Stream.of("-c", addresses, "--trust", authority, "--token-file", security.adminTokenFile());
        return hawser(Stream.concat(Stream.of(arguments), access).toArray());
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("the test's time is up").isFalse();
            LockSupport.parkNanos(20_000_000);
        }
    }
}
