package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The manual's steps for the loss of a site, with a consumer that is behind the backup and one that is ahead of it. */
@Timeout(180)
class LostSiteTest {
    private static final Pattern POSITION = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{64}");

    private final Path folder;

    LostSiteTest(@TempDir Path temporary) {
        folder = temporary.resolve("port");
    }

    @Test
    void billingGetsEachCommitThatIsRestoredOnceAndThenGoesOnWithTheNewCluster() throws Exception {
        List<String> all;
        String quiet;
        String ahead;
        String keysHistory;
        try (var cluster = TestCluster.start(ClusterPlan.servers(1).groups(2))) {
            String address = cluster.addresses();
            Hawser hawser = cluster.connect();
            hawser.createFeed("billing", "yard/*");
            var backup = new Thread(() -> hawser("backup", "--follow", "-c", address, folder));
            backup.start();
            awaitBackup();
            List<Share> shares = hawser.create(List.of("yard/A", "yard/B", "payroll"));
            move(hawser, shares, 1, 10);
            move(hawser, shares, 2, 10);
            hawser.run(tx -> shares.get(2).counter("hours").add(tx, 1));
            var feed = hawser.feed("billing", "yard/*");
            while (!feed.next().isCaughtUp()) {}
            quiet = feed.next().position();
            // This commit takes several of the backup's increments.
            move(hawser, shares, 3, 3_000);
            hawser.delete("yard/B", hawser.locate("yard/B").id());
            awaitBackup();
            backup.interrupt();
            backup.join();
            all = changes("-c", address, "--consumer", "billing", "--until-now");
            keysHistory =
                    hawser("history", "-c", address, "yard/*", "slots", "S0").succeeded();
            move(hawser, shares.subList(0, 1), 4, 1);
            ahead = positionIn(changes("-c", address, "--consumer", "billing", "--until-now")
                    .get(0));
        }

        assertThat(all).hasSize(4);
        assertThat(changes("--from", folder)).isEqualTo(all);
        assertThat(changes("--from", folder, "--after", positionIn(all.get(0)))).isEqualTo(all.subList(1, 4));
        assertThat(changes("--from", folder, "--after", quiet)).isEqualTo(all.subList(2, 4));
        assertThat(changes("--from", folder, "--after", positionIn(all.get(3)))).isEmpty();
        assertThat(hawser("changes", "yard/*", "--from", folder, "--after", ahead)
                        .failed())
                .contains("a restore does not bring back");
        assertThat(hawser("history", "--from", folder, "yard/*", "slots", "S0").succeeded())
                .hasLineCount(7)
                .isEqualTo(keysHistory);
        assertThat(hawser(
                                "history",
                                "--from",
                                folder,
                                "yard/A",
                                "slots",
                                "S0",
                                "--since",
                                positionIn(all.get(0)),
                                "--until",
                                positionIn(all.get(1)))
                        .succeeded())
                .hasLineCount(1)
                .contains("\"2x");
        assertThat(hawser("history", "--from", folder, "yard/A", "--since", "1h ago")
                        .failed())
                .contains("does not reach back");

        try (var restored = TestCluster.start(ClusterPlan.servers(1).forRestore())) {
            String address = restored.addresses();
            hawser("restore", "-c", address, folder).succeeded();
            Hawser hawser = restored.connect();
            move(hawser, List.of(hawser.open("yard/A")), 5, 1);

            String gap = hawser("changes", "yard/*", "-c", address, "--consumer", "billing", "--until-now")
                    .failed();
            assertThat(hawser("changes", "yard/*", "-c", address, "--consumer", "billing", "--after", ahead)
                            .failed())
                    .as("one that stores its position is told the same")
                    .isEqualTo(gap);
            assertThat(changes("-c", address, "--consumer", "billing", "--until-now", "--after", positionIn(gap)))
                    .singleElement()
                    .asString()
                    .contains("\"before\":\"3x", "\"after\":\"5x");
        }
        damageTheLog();
        assertThat(hawser("changes", "yard/*", "--from", folder).failed()).contains("lacks the commits after");
    }

    private static void move(Hawser hawser, List<Share> shares, int round, int slots) throws OutcomeUnknownException {
        hawser.run(tx -> {
            for (Share share : shares) {
                SharedMap<String, String> map = share.map("slots", String.class);
                for (int slot = 0; slot < slots; slot++) {
                    map.put(tx, "S" + slot, round + "x".repeat(400));
                }
            }
        });
    }

    private static List<String> changes(Object... arguments) {
        return hawser(Stream.concat(Stream.of("changes", "yard/*"), Stream.of(arguments))
                        .toArray())
                .succeeded()
                .lines()
                .toList();
    }

    private static String positionIn(String text) {
        return POSITION.matcher(text).results().findFirst().orElseThrow().group();
    }

    private void awaitBackup() {
        while (hawser("restore", "--check", folder).exitStatus() != 0) {
            LockSupport.parkNanos(50_000_000);
        }
        Instant now = Instant.now();
        while (hawser("restore", "--check", "--at", now, folder).exitStatus() != 0) {
            LockSupport.parkNanos(50_000_000);
        }
    }

    private void damageTheLog() throws IOException {
        Path log = folder.resolve("00000001.log");
        byte[] bytes = Files.readAllBytes(log);
        bytes[bytes.length / 2] ^= 1;
        Files.write(log, bytes);
    }
}
