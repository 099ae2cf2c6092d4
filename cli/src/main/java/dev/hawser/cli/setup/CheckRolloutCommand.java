package dev.hawser.cli.setup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.setup.ServerPods.Pod;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tells an operator at once of an upgrade that {@link RollOutCommand} would have to put off. */
@Command(
        name = "check-rollout",
        hidden = true,
        header =
                "Fail if a rollout would have to wait for a pod that is down. The Helm chart runs this before an upgrade.")
public final class CheckRolloutCommand extends PrintingCommand {
    @Mixin
    private final ServerPods servers = new ServerPods();

    @Option(names = "--checksum", required = true, paramLabel = "TEXT", description = "That of the new pods' template.")
    private String checksum = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        JsonNode set = servers.statefulSet();
        if (set.at("/metadata/annotations").path("checksum/pods").asText().equals(checksum)) {
            out().println("This upgrade restarts no server.");
            return 0;
        }
        // The rollout replaces the pods before the first ready one, and waits for each, before it stops that.
        List<String> down = servers.of(set).stream()
                .dropWhile(pod -> !pod.isReady())
                .filter(pod -> !pod.isReady())
                .map(Pod::name)
                .toList();
        if (!down.isEmpty()) {
            throw new IllegalStateException(
                    ("The cluster serves, but these pods are not ready: %s. Restarting another could stop it, so nothing has been"
                                    + " changed. Bring them back first. With --no-hooks, the restarts wait for them.")
                            .formatted(String.join(", ", down)));
        }
        out().println("The rollout will stop a ready server only while all others are ready.");
        return 0;
    }
}
