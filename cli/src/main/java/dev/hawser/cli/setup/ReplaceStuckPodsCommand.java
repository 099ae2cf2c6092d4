package dev.hawser.cli.setup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.setup.ServerPods.Pod;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A rollout waits for each pod to be ready, which none can be while the cluster is down. This replaces the others.
 *
 * <p>A pod that is not ready may be a healthy one that lacks a majority, and whose memory holds the restart token of the server that the
 * rollout has just stopped. Stopping it then would leave both without a vote. So a server that runs is replaced only if all restarts have
 * long been over and the cluster is still down.
 */
@Command(
        name = "replace-stuck-pods",
        hidden = true,
        header = "Replace the outdated pods that a rollout would never reach. The Helm chart runs this.")
public final class ReplaceStuckPodsCommand extends PrintingCommand {
    /** That is a minute, of which a pod's readiness probe waits the first half. */
    private static final int CALM_LOOKS = 30;

    @Mixin
    private final ServerPods servers = new ServerPods();

    @Option(names = "--look-millis", paramLabel = "N", description = "The time between two looks at the pods.")
    private int lookMillis = 2_000;

    @Override
    public Integer call() throws IOException, InterruptedException {
        for (int calmLooks = 0; ; Thread.sleep(lookMillis)) {
            JsonNode set = servers.statefulSet();
            if (set.at("/status/observedGeneration").asLong(-1)
                    < set.at("/metadata/generation").asLong()) {
                continue;
            }
            List<Pod> pods = servers.of(set);
            List<Pod> stuck = pods.stream()
                    .filter(pod -> pod.isOutdated() && !pod.isEnding() && !pod.isReady())
                    .toList();
            for (Pod pod : stuck) {
                if (!pod.runs()) {
                    replace(pod, "its server does not run");
                }
            }
            List<Pod> running = stuck.stream().filter(Pod::runs).toList();
            if (running.isEmpty() || pods.stream().anyMatch(Pod::isReady)) {
                out().println("The rollout does the rest.");
                return 0;
            }
            calmLooks = pods.stream().anyMatch(Pod::isRestarting) ? 0 : calmLooks + 1;
            if (calmLooks > CALM_LOOKS) {
                replace(running.get(0), "the cluster stays down");
                calmLooks = 0;
            }
        }
    }

    private void replace(Pod pod, String reason) throws IOException, InterruptedException {
        servers.delete(pod);
        out().println("Replacing " + pod.name() + ", as " + reason + ".");
    }
}
