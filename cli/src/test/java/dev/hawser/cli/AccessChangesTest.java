package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.ConnectionState;
import dev.hawser.Hawser;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.TrialSecurity;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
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

/** Tokens, signing keys and certificates change while a server runs. */
@Timeout(120)
class AccessChangesTest {
    private final TestCluster cluster = TestCluster.start(ClusterPlan.servers(1).secured());
    private final TrialSecurity security = cluster.folder().security().orElseThrow();
    private Path authority = security.authority();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aRevokedSubjectStaysOutUntilItsLaterTokensAreLetIn() {
        String old = tokenOf("ann");
        try (Hawser ann = connect(old);
                Hawser bob = connect(tokenOf("bob"))) {
            operator("revoke", "--subject", "ann").succeeded();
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
                .hasLineCount(1);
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

    @Test
    void withdrawingAKeyEndsTheSessionsThatItSignedFor(@TempDir Path folder) throws IOException {
        var next = TrialSecurity.create(folder, List.of());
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
        return Hawser.builder(cluster.addresses())
                .trust(authority)
                .token(() -> token)
                .connect();
    }

    private Ran operator(Object... arguments) {
        Stream<Object> access =
                Stream.of("-c", cluster.addresses(), "--trust", authority, "--token-file", security.adminTokenFile());
        return hawser(Stream.concat(Stream.of(arguments), access).toArray());
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("the test's time is up").isFalse();
            LockSupport.parkNanos(20_000_000);
        }
    }
}
