package dev.hawser.demo.harbour;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.bench.plan.Access;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Keeps the port working on a cluster, and its console served, until the process is stopped. */
public final class Harbour {
    private static final int ROUND_SECONDS = 5;

    private final LocalCluster cluster;
    private final Consumer<String> news;
    private final Set<Integer> seenDown = new HashSet<>();

    public Harbour(LocalCluster cluster, Consumer<String> news) {
        this.cluster = cluster;
        this.news = news;
    }

    /** Returns only if a container is lost or doubled, and then says how. */
    public String serve(Path consoleFiles, int port) throws IOException, InterruptedException, OutcomeUnknownException {
        Access access = Access.to(cluster);
        try (Hawser hawser = access.builder().connect();
                var traffic = new Traffic();
                var console = new ConsoleServer(consoleFiles, port, cluster.addresses())) {
            List<Area> areas = Area.openAll(hawser);
            hawser.admin("create-index", """
                    {"name": "number", "pattern": "port/*", "map": "slots", "field": "number", "unique": false}""");
            Set<String> numbers = hawser.transact(tx -> Stock.load(tx, areas));
            var auditor = new Auditor(areas, numbers);
            hawser.watch(ForkJoinPool.commonPool(), (snapshot, changes) -> auditor.check(snapshot));
            traffic.start(access, failure -> news.accept("A simulated job failed: " + failure));

            news.accept(
                    "Cranes and carriers are moving " + numbers.size() + " containers in " + areas.size() + " shares");
            news.accept("To see a failover, kill -9 one of the servers: " + processIds());
            news.accept("The planner console is at " + console.address() + " - open it twice. Ctrl-C ends the demo");
            return audit(auditor, traffic, console.address());
        }
    }

    private String audit(Auditor auditor, Traffic traffic, String address) throws InterruptedException {
        while (true) {
            TimeUnit.SECONDS.sleep(ROUND_SECONDS);
            Optional<String> violation = auditor.violation();
            if (violation.isPresent()) {
                return violation.get();
            }
            news.accept(String.format(
                    Locale.ROOT,
                    "%s  %,d commits; every container was in exactly one slot in %,d views",
                    address,
                    traffic.commits(),
                    auditor.views()));
            cluster.servers().forEach(this::reviveIfLongDown);
        }
    }

    /** A server stays down for a whole round, so that consoles have time to show it. */
    private void reviveIfLongDown(ServerProcess server) {
        if (!server.isAlive() && !seenDown.add(server.id())) {
            seenDown.remove(server.id());
            server.start();
            news.accept("Started server " + server.id() + " again, as process " + server.pid());
        }
    }

    private String processIds() {
        return cluster.servers().stream()
                .map(server -> Long.toString(server.pid()))
                .collect(Collectors.joining(", "));
    }
}
