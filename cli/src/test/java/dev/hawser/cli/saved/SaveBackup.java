package dev.hawser.cli.saved;

import dev.hawser.Hawser;
import dev.hawser.Transaction;
import dev.hawser.cli.HawserCommand;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import dev.hawser.server.admin.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Saves a backup of the {@link Sample}, and beside it what must be found in it. */
final class SaveBackup {
    static final String SAMPLE = "sample";

    /** It is saved as JSON. */
    record Contents(Map<String, List<String>> shares) {}

    private SaveBackup() {}

    /** Takes the file to write. */
    public static void main(String[] arguments) throws Exception {
        try (var cluster = LocalCluster.start(ClusterPlan.servers(1));
                Hawser hawser = Hawser.connect(cluster.addresses())) {
            hawser.create("empty");
            for (Consumer<Transaction> write : new Sample(hawser, SAMPLE).writes()) {
                hawser.run(write);
            }
            Files.writeString(
                    contentsOf(Path.of(arguments[0])),
                    Json.write(new Contents(Sample.contents(hawser, hawser.list("")))));
            if (ChildJvm.of(HawserCommand.class, "backup", "-c", cluster.addresses(), arguments[0])
                            .start()
                            .waitFor()
                    != 0) {
                throw new IllegalStateException("The backup has failed");
            }
        }
    }

    static Path contentsOf(Path backup) {
        return Path.of(backup + ".json");
    }
}
