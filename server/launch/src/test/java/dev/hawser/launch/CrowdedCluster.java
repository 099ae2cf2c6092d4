package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.Transaction;
import dev.hawser.kernel.history.ConsumerEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.launch.LargestRequests.Asking;
import dev.hawser.launch.LargestRequests.HttpRow;
import dev.hawser.launch.LargestRequests.Row;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Servers with heaps of 256 MB, which exit when those run out, and the data that the {@link LargestRequests} need. */
final class CrowdedCluster implements AutoCloseable {
    private final AtomicLong origins = new AtomicLong();

    private final LocalCluster cluster;
    final ExecutorService threads;
    final Hawser service;
    private final Share cranes;
    private final int share;
    private final List<Integer> shares;
    private final long consumer;
    private final String position;

    record Slot(String vessel, String papers) {}

    CrowdedCluster(Path folder, ClusterPlan plan) throws Exception {
        threads = Executors.newCachedThreadPool();
        cluster = LocalCluster.start(folder, plan.jvmOptions("-Xmx256m", "-XX:+ExitOnOutOfMemoryError"));
        service = Hawser.builder(cluster.addresses())
                .deadline(Duration.ofMinutes(1))
                .connect();

        service.create("posts").close();
        service.create(LargestRequests.NAMES).forEach(Share::close);
        cranes = service.create("cranes");
        int first = service.locate(LargestRequests.NAMES.get(0)).id();
        shares = IntStream.range(first, first + LargestRequests.NAMES.size())
                .boxed()
                .toList();
        service.admin("create-index", """
                {"name": "vessels", "pattern": "plans", "map": "slots", "field": "vessel", "unique": false}""");
        position = service.createFeed("audit", LargestRequests.SHARE).position();
        consumer = new RawSession(ToProcess.Consumers.class, 1)
                        .say(
                                RawLink.Tcp::new,
                                cluster.addresses(),
                                LargestRequests.hello(List.of()),
                                welcome -> Stream.of(new ToGateway.ListConsumers(1)))
                        .stream()
                        .filter(ConsumerEntry.class::isInstance)
                        .map(ConsumerEntry.class::cast)
                        .findAny()
                        .orElseThrow()
                        .serial();
        try (Share plans = service.create(LargestRequests.SHARE)) {
            share = service.locate(plans.name()).id();
            commit(tx -> {
                plans.map("a", String.class).put(tx, "plan", "p".repeat(1_000_000));
                IntStream.range(0, 1_000)
                        .forEach(i -> plans.map("slots", Slot.class)
                                .put(tx, "slot" + i, new Slot("Emma", "p".repeat(1_000))));
            });
        }
    }

    /** Sends the row's requests in a new session, and returns what that has heard. */
    Set<Object> ask(Row row, RawLink.Dialer dialer) throws IOException, InterruptedException {
        ToGateway.Hello hello = LargestRequests.hello(row.opensShare() ? List.of(share) : List.of());
        long origin = origins.addAndGet(1 << 20);
        return new RawSession(row.answer(), row.awaitsAnswers() ? row.each() : 0)
                .say(
                        dialer,
                        cluster.addresses(),
                        hello,
                        welcome -> IntStream.rangeClosed(1, row.each())
                                .mapToObj(i -> new Asking(
                                        i,
                                        new TxId(welcome.owner(), origin, welcome.time() - row.each() + i),
                                        share,
                                        shares,
                                        consumer))
                                .map(row.request()));
    }

    /** Returns the status of the answer. */
    Set<Object> ask(HttpRow row) throws IOException {
        String path = row.route().substring(row.route().indexOf('/'));
        boolean posts = row.route().startsWith("POST");
        byte[] body = row.arguments()
                .replace("ID", service.newTransactionId().toString())
                .replace("POSITION", position)
                .getBytes(StandardCharsets.UTF_8);
        HttpURLConnection http = dial(posts ? path : path + "?" + row.arguments());
        try {
            if (posts) {
                http.setDoOutput(true);
                http.setFixedLengthStreamingMode(body.length);
                http.getOutputStream().write(body);
            }
            return Set.of(http.getResponseCode());

        } finally {
            http.disconnect();
        }
    }

    HttpURLConnection dial(String target) throws IOException {
        return (HttpURLConnection)
                URI.create("http://" + cluster.addresses() + target).toURL().openConnection(Proxy.NO_PROXY);
    }

    void assertAllRun() {
        assertThat(cluster.servers())
                .filteredOn(server -> !server.isAlive())
                .map(ServerProcess::logTail)
                .isEmpty();
    }

    boolean tryToCommitALittle() {
        return service.runAsync(tx -> cranes.counter("moves").add(tx, 1)).join() instanceof Outcome.Committed;
    }

    void commitALittle() {
        commit(tx -> cranes.counter("moves").add(tx, 1));
    }

    void commit(Consumer<Transaction> body) {
        assertThat(service.runAsync(body).join()).isInstanceOf(Outcome.Committed.class);
    }

    @Override
    public void close() {
        service.close();
        cluster.close();
        threads.shutdownNow();
    }
}
