package dev.hawser.cli.saved;

import dev.hawser.Hawser;
import dev.hawser.Transaction;
import dev.hawser.cli.HawserCommand;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Saves a backup and a continuous one of the {@link Sample}, and beside them what must be found in each. */
final class SaveBackup {
    static final String SAMPLE = "sample";
    static final String CONTINUOUS = ".continuous";
    static final IndexDefinition INDEX = new IndexDefinition("numbers", SAMPLE + "/*", "boxes", "number", true);

    /** It is saved as JSON. */
    record Contents(
            Map<String, List<String>> shares, @Nullable List<IndexDefinition> indexes) {}

    private SaveBackup() {}

    /** Takes the file to write. */
    public static void main(String[] arguments) throws Exception {
        try (var cluster = LocalCluster.start(ClusterPlan.servers(1));
                Hawser hawser = Hawser.connect(cluster.addresses())) {
            String folder = arguments[0].replace(".backup", CONTINUOUS);
            hawser.create("empty");
            Process follower = follow(cluster, folder);
            hawser.admin("create-index", Json.write(INDEX));
            for (Consumer<Transaction> write : new Sample(hawser, SAMPLE).writes()) {
                hawser.run(write);
            }
            awaitPresent(follower, folder);
            follower.destroyForcibly().waitFor();
            Files.delete(Path.of(folder, "lock"));
            Files.writeString(
                    contentsOf(Path.of(arguments[0])),
                    Json.write(new Contents(Sample.contents(hawser, hawser.list("")), List.of(INDEX))));
            if (ChildJvm.of(HawserCommand.class, "backup", "-c", cluster.addresses(), arguments[0])
                            .start()
                            .waitFor()
                    != 0) {
                throw new IllegalStateException("The backup has failed");
            }
        }
    }

    /** Starts a continuous backup, and waits for its base. */
    private static Process follow(LocalCluster cluster, String folder) throws Exception {
        Process follower = ChildJvm.of(HawserCommand.class, "backup", "--follow", "-c", cluster.addresses(), folder)
                .start();
        awaitPresent(follower, folder);
        return follower;
    }

    private static void awaitPresent(Process follower, String folder) throws Exception {
        while (!Files.exists(Path.of(folder, "00000001.log")) && follower.isAlive()) {
            Thread.sleep(100);
        }
        String now = Instant.now().toString();
        while (ChildJvm.of(HawserCommand.class, "restore", "--check", "--at", now, folder)
                        .start()
                        .waitFor()
                != 0) {
            if (!follower.isAlive()) {
                throw new IllegalStateException("The continuous backup has failed");
            }
        }
    }

    static Path contentsOf(Path backup) {
        return backup.resolveSibling("sample.backup.json");
    }
}
