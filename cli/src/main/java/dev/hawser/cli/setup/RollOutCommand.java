package dev.hawser.cli.setup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.cli.setup.ServerPods.Pod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Gives the servers' pods the present template. Kubernetes' own rollout ignores the disruption budget, and would stop a server while a drain
 * or a fault has taken another. This evicts them instead, so one budget counts all planned stops.
 *
 * <p>While the cluster is down, no eviction is allowed. A pod that is not ready may then be a healthy one that lacks a majority, and whose
 * memory holds the restart token of a server that has just stopped. Stopping it would leave both without a vote. So a server that runs is
 * replaced only if all restarts have long been over and the cluster is still down.
 */
@Command(
        name = "roll-out",
        hidden = true,
        header = "Replace the outdated pods, and never one that the cluster needs. The Helm chart runs this.")
public final class RollOutCommand extends PrintingCommand {
    /** That is a minute, of which a pod's readiness probe waits the first half. */
    private static final int CALM_LOOKS = 30;

    @Mixin
    private final ServerPods servers = new ServerPods();

    @Option(names = "--look-millis", paramLabel = "N", description = "The time between two looks at the pods.")
    private int lookMillis = 2_000;

    private String lastTold = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        for (int calmLooks = 0; ; Thread.sleep(lookMillis)) {
            JsonNode set = servers.statefulSet();
            if (set.at("/status/observedGeneration").asLong(-1)
                    < set.at("/metadata/generation").asLong()) {
                continue;
            }
            List<Pod> pods = servers.of(set);
            if (pods.stream().noneMatch(Pod::isOutdated)) {
                out().println("No pod is outdated.");
                return 0;
            }
            List<Pod> outdated = pods.stream()
                    .filter(pod -> pod.isOutdated() && !pod.isEnding())
                    .toList();
            for (Pod pod : outdated) {
                if (!pod.runs()) {
                    replace(pod, "its server does not run");
                }
            }
            List<Pod> running = outdated.stream().filter(Pod::runs).toList();
            boolean isDown = pods.stream().noneMatch(Pod::isReady);
            calmLooks = isDown && pods.stream().noneMatch(Pod::isRestarting) ? calmLooks + 1 : 0;
            if (calmLooks > CALM_LOOKS && !running.isEmpty()) {
                replace(running.get(0), "the cluster stays down");
                calmLooks = 0;
            } else {
                evictOne(
                        running,
                        pods,
                        Duration.ofSeconds(set.at("/spec/minReadySeconds").asLong()));
            }
        }
    }

    /** The rest leaves time for leaderships and clients to return to a server before the next one stops. */
    private void evictOne(List<Pod> candidates, List<Pod> all, Duration rest) throws IOException, InterruptedException {
        List<Pod> unsteady =
                all.stream().filter(pod -> !pod.hasBeenReadyFor(rest)).toList();
        for (Pod pod : candidates) {
            if (List.of(pod).containsAll(unsteady)) {
                tell(servers.evict(pod) ? "Replacing " + pod.name() + "." : "Waiting for the disruption budget.");
                return;
            }
        }
        tell("Waiting for " + unsteady.stream().map(Pod::name).toList() + ".");
    }

    private void replace(Pod pod, String reason) throws IOException, InterruptedException {
        servers.delete(pod);
        tell("Replacing " + pod.name() + ", as " + reason + ".");
    }

    private void tell(String news) {
        if (!news.equals(lastTold)) {
            out().println(news);
        }
        lastTold = news;
    }
}
