package dev.hawser.cli.admin;

import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.ClusterStatus;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that gives the cluster an order, and waits until it has been carried out. */
abstract class ChangeCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description =
                    "How long to wait for the change to finish; 0 for not at all. The cluster carries it out either way.")
    private int waitSeconds = 1_800;

    /** Gives the order, and returns the cluster's answer. */
    abstract String order(Operator operator);

    abstract boolean isFinished(ClusterStatus status);

    abstract String conclusion(ClusterStatus status);

    /** Throws if the change has ended in another way than was ordered. */
    void confirm(Operator operator) {}

    @Override
    public final Integer call() {
        try (var operator = new Operator(cluster)) {
            out().println("Ordered: " + order(operator) + ".");
            if (waitSeconds > 0) {
                ClusterStatus status = operator.await(
                        this::isFinished, Duration.ofSeconds(waitSeconds), doing -> out().println("Waiting: " + doing));
                confirm(operator);
                out().println(conclusion(status));
            }
        }
        return 0;
    }

    static Optional<ClusterStatus.ServerStatus> server(ClusterStatus status, int id) {
        return status.servers().stream().filter(server -> server.id() == id).findAny();
    }
}
