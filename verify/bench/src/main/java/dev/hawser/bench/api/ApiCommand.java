package dev.hawser.bench.api;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "api",
        description =
                "Time each collection's calls, opens, indexes, live queries and the command line, on few objects and on many."
                        + " Only the rows that say 'all' should grow with the objects.")
public final class ApiCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--sizes", paramLabel = "N", split = ",", description = "The numbers of objects.")
    private List<Integer> sizes = List.of(1_000, 100_000, 1_000_000);

    @Option(
            names = "--connect",
            paramLabel = "ADDRESSES",
            description = "A cluster without security, in place of a local one.")
    private @Nullable String addresses;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the microseconds there, by call and size.")
    private @Nullable Path json;

    @Override
    public Integer call() throws IOException {
        if (sizes.stream().anyMatch(size -> size < Timings.MOST_REPEATS)) {
            throw new IllegalArgumentException("A size is at least " + Timings.MOST_REPEATS + ".");
        }
        if (addresses != null) {
            timeAll(addresses);
        } else {
            try (var cluster = LocalCluster.start(ClusterPlan.servers(3).warmedUp())) {
                timeAll(cluster.addresses());
            }
        }
        return 0;
    }

    private void timeAll(String gateways) throws IOException {
        var timings = new Timings();
        try (Hawser hawser =
                Hawser.builder(gateways).deadline(Duration.ofMinutes(5)).connect()) {
            for (int size : sizes) {
                String name = "bench-api/" + UUID.randomUUID();
                var calls = new LibraryCalls(hawser, timings, size);
                calls.timeMap(name);
                timings.time(
                        "hawser get: one",
                        size,
                        3,
                        turn -> command("get", "-c", gateways, name, "boxes", LibraryCalls.key(1)));
                timings.time("hawser get: all", size, 3, turn -> command("get", "-c", gateways, name));
                hawser.delete(name, hawser.locate(name).id());
                for (Consumer<Share> collection :
                        List.<Consumer<Share>>of(calls::timeSet, calls::timeQueue, calls::timeList)) {
                    collection.accept(hawser.create(name));
                    hawser.delete(name, hawser.locate(name).id());
                }
            }
        }
        spec.commandLine().getOut().println(timings.table(sizes));
        if (json != null) {
            new ObjectMapper().writeValue(json.toFile(), timings.micros);
        }
    }

    private long command(String... arguments) {
        Process process =
                ChildJvm.of(spec.root().userObject().getClass(), arguments).start();
        try {
            long bytes = process.getInputStream().transferTo(OutputStream.nullOutputStream());
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("'hawser " + String.join(" ", arguments) + "' failed.");
            }
            return bytes;
        } catch (IOException broken) {
            throw new UncheckedIOException(broken);
        }
    }
}
