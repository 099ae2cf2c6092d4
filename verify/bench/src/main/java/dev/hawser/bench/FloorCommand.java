package dev.hawser.bench;

import dev.hawser.bench.floor.FloorResponder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Answers the floor's probes on a store's machine. */
@Command(
        name = "floor",
        description = {
            "Run beside a store, so that runs with --floor-port can time bare packets and fsyncs to its machine.",
            "It answers anybody until it is stopped, so use it only on a network that you trust."
        })
final class FloorCommand implements Callable<Integer> {
    @Option(names = "--port", required = true, paramLabel = "N", description = "The same on every store's machine.")
    private int port;

    @Option(names = "--folder", paramLabel = "FOLDER", description = "On the store's disk, outside its data folder.")
    private Path folder = Path.of(".");

    @Override
    public Integer call() throws IOException {
        try (var responder = new FloorResponder(new InetSocketAddress(port), folder)) {
            responder.serve();
        }
        return 0;
    }
}
