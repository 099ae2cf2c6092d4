package dev.hawser.bench;

import dev.hawser.bench.plan.Access;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to reach a cluster that is already running, and this machine's part in the run. */
final class RemoteOptions {
    @Option(names = "--connect", paramLabel = "ADDRESSES", description = "Its gateways, as host:port,host:port.")
    @Nullable
    String addresses;

    @Option(names = "--part", paramLabel = "I/N", description = "Run part I of N, counting from 0. Needs --run.")
    private String part = "0/1";

    @Option(names = "--run", paramLabel = "NAME", description = "A new name for the run, the same on all parts.")
    @Nullable
    String run;

    @Option(names = "--result", paramLabel = "FILE", description = "This part's result. Default: NAME-I.part.json.")
    @Nullable
    Path result;

    @Option(
            names = "--floor-port",
            paramLabel = "N",
            description = "Measure the floor, through the 'bench floor' that has this port on each store's machine.")
    @Nullable
    Integer floorPort;

    @Option(
            names = "--monitors",
            paramLabel = "ADDRESS",
            split = ",",
            description = "Report the servers' stages, which are read from their monitor.listen addresses.")
    private List<String> monitors = new ArrayList<>();

    @Option(
            names = "--assembly",
            paramLabel = "ADDRESSES",
            description = "A small cluster apart, on which the machines of a crowd meet. It takes the same token.")
    @Nullable
    String assembly;

    @Option(names = "--load-only", description = "Load the data for later runs, and stop.")
    boolean loadOnly;

    // Off by default, as it needs a cluster with certificates. It gains privacy and lets a token be sent; that gain was
    // not measured. Turn it on for a secured cluster whose authority the JVM trusts. Its cost is in
    // journal/runs/0.2.0/cost-of-tls.md.
    @Option(names = "--tls", description = "Use TLS, and trust what the JVM trusts.")
    private boolean tls;

    @Option(names = "--trust", paramLabel = "PEM", description = "Use TLS, and trust this authority.")
    private @Nullable String trustFile;

    @Option(names = "--token-file", paramLabel = "FILE", description = "A token that may create and write bench/*.")
    private @Nullable String tokenFile;

    Access access() {
        return new Access(Objects.requireNonNull(addresses), tls, trustFile, tokenFile, true);
    }

    List<URI> monitors() {
        return monitors.stream().map(address -> URI.create("http://" + address)).toList();
    }

    boolean hasValidPart() {
        return part.matches("\\d{1,6}/\\d{1,6}") && index() < parts();
    }

    int index() {
        return Integer.parseInt(part.substring(0, part.indexOf('/')));
    }

    int parts() {
        return Integer.parseInt(part.substring(part.indexOf('/') + 1));
    }
}
